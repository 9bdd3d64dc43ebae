// Measures what fetchmesh costs one Chromium tab while native peers leave and join. The tab watches 20 feeds, and is a leaf or, with
// --router, a router with about 46 links. Linux only. Usage: npm run bench -- [--minutes 30] [--router] [--no-transfer] [--dist DIRECTORY]
import { readdirSync, readFileSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { parseArgs } from 'node:util';
import { brotliCompressSync } from 'node:zlib';
import { createPage, launchChromium } from '../../e2e/harness/browser.ts';
import { CLI_PATH, REPOSITORY_ROOT, startTracker } from '../../e2e/harness/commands.ts';
import { serveDirectories } from '../../e2e/harness/http.ts';
import { startProcess } from '../../e2e/harness/process.ts';
import { createTemporaryDirectory } from '../../e2e/harness/scope.ts';
import type { MeshStats } from '../src/index.ts';
import { MeshForLeaf, MeshForRouter } from './native-mesh.ts';

const CHURN_INTERVAL_MS = 10_000;
const WARMUP_MS = 60_000;
const CLOCK_TICKS_PER_SECOND = 100;

const { values: flags } = parseArgs({
  options: {
    minutes: { type: 'string', default: '30' },
    router: { type: 'boolean', default: false },
    'no-transfer': { type: 'boolean', default: false },
    dist: { type: 'string', default: join(REPOSITORY_ROOT, 'dist') },
  },
});
const releases: (() => unknown)[] = [];
const scope = { after: (release: () => unknown) => releases.push(release) };
const directory = createTemporaryDirectory();

/** Returns the CPU time and the anonymous and shared memory of a process group, each page counted once. */
function readProcessGroup(group: number): { cpuSeconds: number; megabytes: number } {
  const total = { cpuSeconds: 0, megabytes: 0 };
  for (const pid of readdirSync('/proc').filter((name) => /^\d+$/.test(name))) {
    try {
      const fields = readFileSync(`/proc/${pid}/stat`, 'utf8').replace(/^.*\) /s, '').split(' ').map(Number);
      if (fields[2] !== group) continue;
      // User and system time of the process, and of its children that have exited.
      total.cpuSeconds += fields.slice(11, 15).reduce((sum, ticks) => sum + ticks) / CLOCK_TICKS_PER_SECOND;
      const sizes = readFileSync(`/proc/${pid}/smaps_rollup`, 'utf8').matchAll(/^Pss_(?:Anon|Shmem): +(\d+)/gm);
      for (const [, kibibytes] of sizes) total.megabytes += (Number(kibibytes) * 1024) / 1e6;
    } catch {
      // The process has exited.
    }
  }
  return total;
}

async function startProvider(feedCount: number): Promise<object[]> {
  const scenarioPath = join(directory, 'scenario.yaml');
  writeFileSync(scenarioPath, JSON.stringify({ duration: '24h', feeds: { groups: [{ name: 'prices', count: feedCount }] } }));
  const [url] = await startProcess(scope, CLI_PATH, ['provider', scenarioPath, '--listen', '127.0.0.1:0']).waitForOutput(/^http:\S+/);
  const catalog = (await (await fetch(`${url}/catalog`)).json()) as { public_key: string; feeds: { name: string; period_ms: number; jitter_ms: number }[] };
  return catalog.feeds.map(({ name, period_ms: periodMs, jitter_ms: jitterMs }) => ({
    key: 'prices',
    feed: name,
    provider: 'mock',
    scope: 'public',
    trust: { publicKey: catalog.public_key },
    url: `${url}/feeds/${name}`,
    response: 'envelope',
    timing: { mode: 'declared', periodMs, jitterMs },
  }));
}

const Mesh = flags.router ? MeshForRouter : MeshForLeaf;
const sources = await startProvider(Mesh.feedCount);
const options = { namespace: 'browser-cost', trackers: [(await startTracker(scope)).url] };
const nativeMesh = new Mesh(scope, options, sources);

writeFileSync(join(directory, 'index.html'), '<!doctype html><link rel="icon" href="data:,">');
const browser = await launchChromium(scope, { isNetworkInspected: false });
const group = browser.process()?.pid ?? 0;
const page = await createPage(browser);
await page.goto((await serveDirectories(scope, { '/dist/': flags.dist, '/': directory })).url);
const session = await page.createCDPSession();
// Thread time does not count the time for which other processes hold the cores.
await session.send('Performance.enable', { timeDomain: 'threadTicks' });

async function takeSample(): Promise<{ seconds: number; mainThreadSeconds: number; connectionCount: number; cpuSeconds: number; megabytes: number }> {
  const { metrics } = await session.send('Performance.getMetrics');
  const getMetric = (expected: string): number => metrics.find(({ name }) => name === expected)?.value ?? NaN;
  // The connections include closed ones that await garbage collection.
  return { seconds: performance.now() / 1000, mainThreadSeconds: getMetric('TaskDuration'), connectionCount: getMetric('RTCPeerConnections'), ...readProcessGroup(group) };
}

await nativeMesh.start();
const empty = await takeSample();
// The content is random bytes, and the listener renders nothing, so that only the library is measured.
const startup = await page.evaluate(`(async () => {
  if (${flags['no-transfer']}) {
    const { postMessage } = Worker.prototype;
    Worker.prototype.postMessage = function (message, transfer) {
      if (transfer?.length) throw new DOMException('not transferable', 'DataCloneError');
      postMessage.call(this, message);
    };
  }
  const startedAt = performance.now();
  const { createMesh, httpSource } = await import('/dist/index.js');
  const startup = {};
  const recordFirst = (name) => (startup[name] ??= Math.round(performance.now() - startedAt));
  globalThis.mesh = createMesh({ ...${JSON.stringify(options)}, onEvent: ({ type }) => type === 'joined' && recordFirst('joinedMs') });
  await new Promise((resolve) => {
    for (const source of ${JSON.stringify(nativeMesh.selectTabSources())}) {
      mesh.subscribe(httpSource({ ...source, decode: (content) => content }), ({ status }) => status === 'live' && resolve(recordFirst('firstLiveMs')));
    }
  });
  return startup;
})()`);
console.log('startup', startup);
const getStats = (): Promise<MeshStats> => page.evaluate('mesh.getStats()') as Promise<MeshStats>;

async function applyChurn(): Promise<void> {
  const { linkCount, isRouter } = await getStats();
  if (isRouter !== flags.router) throw new Error(`the tab's isRouter is ${isRouter}, expected ${flags.router}`);
  linkCounts.push(linkCount);
  if (nativeMesh instanceof MeshForRouter) nativeMesh.adjustLeafCount(linkCount);
  nativeMesh.replaceRandomPeer();
}

if (nativeMesh instanceof MeshForRouter) await nativeMesh.addLeaves(async () => (await getStats()).linkCount);
const linkCounts: number[] = [];
const churnTimer = setInterval(() => void applyChurn(), CHURN_INTERVAL_MS);
await sleep(WARMUP_MS);

let previous = { ...(await getStats()), ...(await takeSample()) };
console.log(['minute', 'links', 'connections', 'updates', 'paid', 'main_ms_per_update', 'core_percent', 'added_mb', 'payload_kbps'].join('\t'));
for (let minute = 1; minute <= Number(flags.minutes); minute++) {
  linkCounts.length = 0;
  await sleep(60_000);
  const current = { ...(await getStats()), ...(await takeSample()) };
  const getChange = (name: 'seconds' | 'mainThreadSeconds' | 'cpuSeconds' | 'displayCount' | 'paidRequestCount' | 'sentBytes'): number => current[name] - previous[name];
  const row = [
    minute,
    Math.round(linkCounts.reduce((sum, count) => sum + count) / linkCounts.length),
    current.connectionCount,
    getChange('displayCount'),
    getChange('paidRequestCount'),
    ((1000 * getChange('mainThreadSeconds')) / getChange('displayCount')).toFixed(2),
    ((100 * getChange('cpuSeconds')) / getChange('seconds')).toFixed(1),
    (current.megabytes - empty.megabytes).toFixed(1),
    ((8 * getChange('sentBytes')) / getChange('seconds') / 1000).toFixed(0),
  ];
  console.log(row.join('\t'));
  previous = current;
}
clearInterval(churnTimer);

for (const name of ['index.js', 'react.js', 'worker.js', 'fetchmesh.wasm']) {
  console.log(`${name}: ${brotliCompressSync(readFileSync(join(flags.dist, name))).length} bytes with brotli`);
}
await Promise.all(releases.map((release) => release()));
process.exit(0);
