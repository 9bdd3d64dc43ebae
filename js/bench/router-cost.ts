// Measures what fetchmesh costs one Chromium tab that is a router with about 46 links and 20 feeds, while native peers leave and join.
// Linux only. Usage: npm run bench:router -- [--minutes 30] [--no-transfer] [--dist DIRECTORY]
import { readFileSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { parseArgs } from 'node:util';
import { brotliCompressSync } from 'node:zlib';
import { createPage, launchChromium } from '../../e2e/harness/browser.ts';
import { REPOSITORY_ROOT, startTracker } from '../../e2e/harness/commands.ts';
import { serveDirectories } from '../../e2e/harness/http.ts';
import { createTemporaryDirectory } from '../../e2e/harness/scope.ts';
import type { MeshStats } from '../src/index.ts';
import { MeshForRouter, startPriceProvider } from './native-mesh.ts';
import { addCpuTime, readProcessGroup, sumValues } from './process-cost.ts';

const CHURN_INTERVAL_MS = 10_000;
const WARMUP_MS = 60_000;
const FEED_COUNT = 20;

const { values: flags } = parseArgs({
  options: {
    minutes: { type: 'string', default: '30' },
    'no-transfer': { type: 'boolean', default: false },
    dist: { type: 'string', default: join(REPOSITORY_ROOT, 'dist') },
  },
});
const releases: (() => unknown)[] = [];
const scope = { after: (release: () => unknown) => releases.push(release) };
const directory = createTemporaryDirectory();

const { sources } = await startPriceProvider(scope, FEED_COUNT);
const options = { namespace: 'router-cost', trackers: [(await startTracker(scope)).url] };
const nativeMesh = new MeshForRouter(scope, options, sources);

writeFileSync(join(directory, 'index.html'), '<!doctype html><link rel="icon" href="data:,">');
const browser = await launchChromium(scope, { isNetworkInspected: false });
const group = browser.process()?.pid ?? 0;
const page = await createPage(browser);
await page.goto((await serveDirectories(scope, { '/dist/': flags.dist, '/': directory })).url);
const session = await page.createCDPSession();
// Thread time does not count the time for which other processes hold the cores.
await session.send('Performance.enable', { timeDomain: 'threadTicks' });

const cpuMs = new Map<string, number>();
let lastCost = readProcessGroup(group);

async function takeSample(): Promise<{ seconds: number; mainThreadSeconds: number; connectionCount: number; cpuSeconds: number; megabytes: number }> {
  const { metrics } = await session.send('Performance.getMetrics');
  const getMetric = (expected: string): number => metrics.find(({ name }) => name === expected)?.value ?? NaN;
  const cost = readProcessGroup(group);
  addCpuTime(cpuMs, lastCost, cost);
  lastCost = cost;
  // The connections include closed ones that await garbage collection.
  return { seconds: performance.now() / 1000, mainThreadSeconds: getMetric('TaskDuration'), connectionCount: getMetric('RTCPeerConnections'), cpuSeconds: sumValues(cpuMs) / 1000, megabytes: sumValues(cost.megabytes) };
}

await nativeMesh.startRouters();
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
    for (const { source, parameters } of ${JSON.stringify(sources)}) {
      mesh.subscribe(httpSource({ ...source, decode: (content) => content }).withParameters(parameters), ({ status }) => status === 'live' && resolve(recordFirst('firstLiveMs')));
    }
  });
  return startup;
})()`);
console.log('startup', startup);
const getStats = (): Promise<MeshStats> => page.evaluate('mesh.getStats()') as Promise<MeshStats>;

async function applyChurn(): Promise<void> {
  const { linkCount, isRouter } = await getStats();
  if (!isRouter) throw new Error("the tab's isRouter is false, expected true");
  linkCounts.push(linkCount);
  nativeMesh.adjustLeafCount(linkCount);
  nativeMesh.replaceRandomPeer();
}

await nativeMesh.addLeaves(async () => (await getStats()).linkCount);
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
