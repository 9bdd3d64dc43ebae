// The two applications that visitor-cost.ts compares: one polls with fetch(), and the other uses the mesh. Neither renders anything.
import { readFileSync } from 'node:fs';
import { join } from 'node:path';
import { buildSync } from 'esbuild';
import type { Page } from '../../e2e/harness/browser.ts';
import type { Mesh, MeshOptions } from '../src/index.ts';
import type { Testbed } from './testbed.ts';

export const TAB_FEED_COUNT = 20;
const VISIT_TIMEOUT_MS = 40_000;

declare global {
  /** What a page has observed. Times are milliseconds since its navigation, or since its last `resume` event. */
  var visit: {
    /** The time at which each step of the start-up first ended. */
    marks: Record<string, number>;
    /** The sum over all feeds of the time for which they were not live, after `all_live`. */
    getStaleMs(): number;
    mesh?: Mesh;
  };
}

const OBSERVER = `
  let startedAt = 0, staleMs = 0, changedAt = 0;
  const liveFeeds = new Set();
  const getStaleMs = () => staleMs + (visit.marks.all_live ? (performance.now() - changedAt) * (sources.length - liveFeeds.size) : 0);
  globalThis.visit = { marks: { html: performance.getEntriesByType('navigation')[0].responseEnd }, getStaleMs };
  const recordMark = (name) => (visit.marks[name] ??= performance.now() - startedAt);
  const recordStatus = (source, isLive) => {
    [staleMs, changedAt] = [getStaleMs(), performance.now()];
    liveFeeds[isLive ? 'add' : 'delete'](source);
    if (isLive) recordMark('first_live');
    if (liveFeeds.size === sources.length) recordMark('all_live');
  };
  document.addEventListener('resume', () => ([startedAt, visit.marks] = [performance.now(), {}], liveFeeds.clear()));
  recordMark('app_script');`;

const POLLING_APPLICATION = `
  for (const declared of sources) {
    const poll = async () => {
      await (await fetch(declared.source.url.replace('{id}', declared.parameters.id), { cache: 'no-store' })).json();
      recordStatus(declared, true);
    };
    poll();
    setInterval(poll, Math.min(declared.source.timing.periodMs, 4000));
  }`;

const MESH_APPLICATION = `
  const watchConnection = (connection) => {
    connection.addEventListener('icegatheringstatechange', () => connection.iceGatheringState === 'complete' && recordMark('first_offer'));
    connection.addEventListener('signalingstatechange', () => connection.remoteDescription?.type === 'answer' && recordMark('first_answer'));
    connection.addEventListener('iceconnectionstatechange', () => connection.iceConnectionState === 'connected' && recordMark('ice_connected'));
    connection.addEventListener('connectionstatechange', () => connection.connectionState === 'connected' && recordMark('dtls_connected'));
  };
  globalThis.preconnection?.peerConnections.forEach(watchConnection);
  globalThis.RTCPeerConnection = class extends RTCPeerConnection {
    static answerCount = 0;
    constructor(configuration) {
      super(configuration);
      watchConnection(this);
    }
    setRemoteDescription(description) {
      const isLost = description.type === 'answer' && location.search === '?failed-dial' && ++RTCPeerConnection.answerCount === 1;
      return isLost ? Promise.resolve() : super.setRemoteDescription(description);
    }
  };
  const watchSocket = (socket) => (socket.readyState ? recordMark('tracker_open') : socket.addEventListener('open', () => recordMark('tracker_open')));
  if (globalThis.preconnection) watchSocket(preconnection.socket);
  globalThis.WebSocket = class extends WebSocket {
    constructor(url) {
      super(url);
      recordMark('tracker_dial');
      watchSocket(this);
    }
  };
  if (location.search === '?turn') options.iceServers = async () => (await fetch(iceServersUrl)).json();
  visit.mesh = createMesh({ ...options, preconnection: globalThis.preconnection, onEvent: ({ type }) => type === 'joined' && recordMark('joined') });
  for (const declared of sources) {
    const feed = httpSource({ ...declared.source, decode: (content) => content }).withParameters(declared.parameters);
    visit.mesh.subscribe(feed, ({ status }) => recordStatus(declared, status === 'live'));
  }`;

/** Publishes an application as one minified bundle, and returns its page's URL. It polls unless `distDirectory` is set. `empty.html` and `snippet.html` are beside it. */
export function publishApplication(testbed: Testbed, name: string, distDirectory?: string, options: Partial<MeshOptions> = {}): string {
  const declarations = `const sources = ${JSON.stringify(testbed.sources.slice(0, TAB_FEED_COUNT))}, options = ${JSON.stringify({ ...testbed.options, ...options })}, iceServersUrl = '${testbed.iceServersUrl}';`;
  const contents = declarations + OBSERVER + (distDirectory ? `import { createMesh, httpSource } from './index.js';${MESH_APPLICATION}` : POLLING_APPLICATION);
  const { outputFiles } = buildSync({ stdin: { contents, resolveDir: distDirectory }, bundle: true, minify: true, format: 'esm', write: false });
  testbed.publishFile(`/${name}/app.js`, outputFiles[0]?.contents ?? '');
  if (distDirectory) for (const file of ['worker.js', 'fetchmesh.wasm']) testbed.publishFile(`/${name}/${file}`, readFileSync(join(distDirectory, file)));
  const head = '<!doctype html><link rel="icon" href="data:,">';
  testbed.publishFile(`/${name}/empty.html`, head);
  const script = '<script type="module" src="app.js"></script>';
  const snippet = `<script>preconnection = {
    socket: new WebSocket('${testbed.options.trackers[0]}'),
    peerConnections: [1, 2, 3].map(() => new RTCPeerConnection({ iceServers: ${JSON.stringify(testbed.options.iceServers)}, iceCandidatePoolSize: 1 })),
  };</script>${script}<link rel="modulepreload" href="worker.js">`;
  testbed.publishFile(`/${name}/snippet.html`, head + (distDirectory ? snippet : script));
  return testbed.publishFile(`/${name}/index.html`, head + script);
}

/** Waits until all feeds of `page` are live, and returns its marks. `all_live` is Infinity after a timeout. */
export async function waitForAllLive(page: Page): Promise<Record<string, number>> {
  await page.waitForFunction('globalThis.visit?.marks.all_live', { polling: 250, timeout: VISIT_TIMEOUT_MS }).catch(() => undefined);
  return { all_live: Infinity, ...(await page.evaluate(() => visit.marks)) };
}
