// Opens Chromium tabs in the mesh of a `fetchmesh cluster` with several hosts, and writes what they display as
// a trace with the class "browser". docs/scenarios.md describes its use.
import { createHash } from 'node:crypto';
import { createSocket } from 'node:dgram';
import { once } from 'node:events';
import { writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { parseArgs } from 'node:util';
import type * as Library from '../js/src/index.ts';
import { createPage, launchChromium } from './harness/browser.ts';
import { REPOSITORY_ROOT } from './harness/commands.ts';
import { serveDirectories } from './harness/http.ts';
import { drawByRank } from './harness/popularity.ts';
import { createTemporaryDirectory } from './harness/scope.ts';

const USAGE = 'usage: cluster-tabs --provider HOST:PORT --trace FILE --until SECONDS [--from 30] [--tabs 4] [--feeds 20] [--dist DIRECTORY]';
/** workload.Namespace. */
const NAMESPACE = 'scenario';
/** internal/testbed/cluster names a holder that is not one of its tabs by this number plus the last 7 hex digits of its id. */
const EXTERNAL_TAB_BASE = 1_000_000_000;
const PROVIDER_TIMEOUT_MS = 120_000;
const POLL_INTERVAL_MS = 1000;
const CLOCK_SAMPLE_COUNT = 16;

interface Catalog {
  epoch: number;
  public_key?: string;
  feeds: {
    name: string;
    group: string;
    rank: number;
    timing: Library.Timing['mode'];
    period_ms?: number;
    jitter_ms?: number;
    min_interval_ms: number;
    max_interval_ms: number;
    publish_delay_ms?: number;
    has_slot_times?: boolean;
    max_versions_per_second: number;
  }[];
}

/** A line of the trace as the page records it. `time` is Unix milliseconds, and `content` is base64. */
interface PageEvent {
  time: number;
  event: string;
  class?: string;
  feed?: string;
  version?: number;
  epoch?: number;
  stale?: boolean;
  reason?: string;
  content?: string;
}

interface RecordedTab {
  events: PageEvent[];
  /** When `events` was last known to be complete. */
  time: number;
  stats: Library.MeshStats;
  /** The first one. A Worker that is replaced gets another. */
  peerId: string;
}

type Source = Library.HttpSourceOptions<unknown> & { feed: string };

declare global {
  /** Set by `watchFeeds`. */
  var takeEvents: () => Omit<RecordedTab, 'peerId'>;
}

const { values: flags } = parseArgs({
  options: {
    provider: { type: 'string', default: '' },
    trace: { type: 'string', default: '' },
    from: { type: 'string', default: '30' },
    until: { type: 'string' },
    tabs: { type: 'string', default: '4' },
    feeds: { type: 'string', default: '20' },
    dist: { type: 'string', default: join(REPOSITORY_ROOT, 'dist') },
  },
});

function exitWithUsage(problem: string): never {
  console.error(`${problem}\n${USAGE}`);
  process.exit(2);
}

function parseCount(name: 'from' | 'until' | 'tabs' | 'feeds', minimum: number): number {
  const count = Number(flags[name]);
  return Number.isInteger(count) && count >= minimum ? count : exitWithUsage(`--${name} is ${flags[name] ?? 'missing'}, expected an integer of at least ${minimum}`);
}

const [, host = '', port] = /^([^/]+):(\d+)$/.exec(flags.provider) ?? exitWithUsage(`--provider is "${flags.provider}", expected HOST:PORT`);
const fromSeconds = parseCount('from', 0);
const [untilSeconds, tabCount, feedCount] = [parseCount('until', fromSeconds + 1), parseCount('tabs', 1), parseCount('feeds', 1)];
if (!flags.trace) exitWithUsage('--trace is missing');

async function fetchCatalog(): Promise<Catalog> {
  for (const deadline = Date.now() + PROVIDER_TIMEOUT_MS; ; await sleep(POLL_INTERVAL_MS)) {
    try {
      return (await (await fetch(`http://${flags.provider}/catalog`)).json()) as Catalog;
    } catch (cause) {
      if (Date.now() > deadline) throw new Error(`no catalog from --provider ${flags.provider} in ${PROVIDER_TIMEOUT_MS} ms`, { cause });
    }
  }
}

/** Returns time zero of the run on this host's clock, as measureStart in internal/testbed/cluster does. */
async function measureEpoch(): Promise<number> {
  const socket = createSocket(host.startsWith('[') ? 'udp6' : 'udp4');
  let best = { epoch: NaN, roundTripMs: Infinity };
  for (let index = 0; index < CLOCK_SAMPLE_COUNT; index++) {
    const request = Buffer.alloc(8);
    request.writeDoubleBE(performance.now());
    socket.send(request, Number(port), host.replace(/[[\]]/g, ''));
    const [reply] = (await once(socket, 'message', { signal: AbortSignal.timeout(POLL_INTERVAL_MS) }).catch(() => [])) as [Buffer?];
    if (!reply) continue;
    const roundTripMs = performance.now() - reply.readDoubleBE();
    if (roundTripMs < best.roundTripMs) best = { epoch: Date.now() - Number(reply.readBigInt64BE(8)) / 1000 - roundTripMs / 2, roundTripMs };
  }
  socket.close();
  if (Number.isNaN(best.epoch)) throw new Error(`no reply to ${CLOCK_SAMPLE_COUNT} time requests to UDP address ${flags.provider}`);
  return Math.round(best.epoch);
}

/** Draws feeds with probabilities inverse to their ranks, and declares them as mockprovider.DeclareFeed does. */
function drawSources({ feeds, public_key: publicKey }: Catalog): Source[] {
  return drawByRank(feeds, feedCount, ({ rank }) => rank).map((feed) => ({
    key: feed.group,
    feed: feed.name,
    provider: 'mock',
    scope: 'public',
    trust: publicKey ? { publicKey } : 'trustPeers',
    url: `http://${flags.provider}/feeds/{name}`,
    endpointGroup: 'mock',
    response: 'envelope',
    timing: {
      mode: feed.timing,
      periodMs: feed.period_ms ?? 0,
      jitterMs: feed.jitter_ms ?? 0,
      minIntervalMs: feed.min_interval_ms,
      maxIntervalMs: feed.max_interval_ms,
      publishDelayMs: feed.publish_delay_ms ?? 0,
      hasSlotTimes: feed.has_slot_times ?? false,
    },
    maxVersionsPerSecond: feed.max_versions_per_second,
  }));
}

/** Runs in the page. */
async function watchFeeds(libraryUrl: string, options: Library.MeshOptions, sources: Source[]): Promise<void> {
  const events: PageEvent[] = [{ time: Date.now(), event: 'open', class: 'browser' }];
  const { createMesh, httpSource } = (await import(libraryUrl)) as typeof Library;
  const mesh = createMesh({ ...options, onEvent: (event) => event.type === 'error' && reportError(event.error) });
  for (const { feed, ...source } of sources) {
    let displayed: Uint8Array | undefined;
    events.push({ time: Date.now(), event: 'subscribe', feed });
    mesh.subscribe(httpSource({ ...source, feed: '{name}', decode: (content) => content }).withParameters({ name: feed }), (state) => {
      if (!state.content) return;
      const status = { time: Date.now(), event: 'status', feed, stale: state.status !== 'live', reason: state.staleReason };
      const content = state.content === displayed ? undefined : btoa(Array.from(state.content, (byte) => String.fromCharCode(byte)).join(''));
      events.push(content === undefined ? status : { ...status, event: 'display', version: Number(state.version), epoch: state.epoch || undefined, content });
      displayed = state.content;
    });
  }
  globalThis.takeEvents = () => ({ events: events.splice(0), time: Date.now(), stats: mesh.getStats() });
}

function formatTrace(tabs: RecordedTab[], epoch: number): string {
  const lines = tabs.flatMap(({ events, time: closedAt, peerId }, index) => {
    const tab = peerId ? EXTERNAL_TAB_BASE + parseInt(peerId.slice(-7), 16) : `browser ${index}`;
    return [...events, { time: closedAt, event: 'close' }].map(({ time, content, ...keys }: PageEvent) => {
      const hash = content === undefined ? undefined : createHash('sha256').update(content, 'base64').digest('hex');
      return { time_us: (time - epoch) * 1000, tab, ...keys, hash };
    });
  });
  return lines.sort((a, b) => a.time_us - b.time_us).map((line) => `${JSON.stringify(line)}\n`).join('');
}

const releases: (() => unknown)[] = [];
const scope = { after: (release: () => unknown) => releases.push(release) };
const catalog = { ...(await fetchCatalog()), epoch: await measureEpoch() };
const endTime = catalog.epoch + untilSeconds * 1000;
if (Date.now() > endTime) exitWithUsage(`--until is ${untilSeconds}, but the cluster started ${Math.round((Date.now() - catalog.epoch) / 1000)} s ago`);
const tabs: RecordedTab[] = [];
writeFileSync(flags.trace, '');
// An interrupt and a failure also write the trace.
process.on('exit', () => writeFileSync(flags.trace, formatTrace(tabs, catalog.epoch)));

const pageDirectory = createTemporaryDirectory();
writeFileSync(join(pageDirectory, 'index.html'), '<!doctype html><link rel="icon" href="data:,">');
const site = await serveDirectories(scope, { '/dist/': flags.dist, '/': pageDirectory });

/** Each tab has a Chromium process and a profile of its own, so that it is visible and counts as one device. */
async function runTab(index: number): Promise<void> {
  await sleep(catalog.epoch + (fromSeconds + index) * 1000 - Date.now());
  const browser = await launchChromium(scope, { isNetworkInspected: false });
  // With this permission Chromium offers the addresses of all interfaces, not only an mDNS name for that of the default route.
  await browser.defaultBrowserContext().overridePermissions(site.url, ['microphone']);
  const page = await createPage(browser);
  await page.goto(site.url);
  await page.evaluate(watchFeeds, '/dist/index.js', { namespace: NAMESPACE, trackers: [`ws://${host}:${Number(port) + 1}`] }, drawSources(catalog));
  const tab: RecordedTab = { ...(await page.evaluate(() => takeEvents())), peerId: '' };
  tabs.push(tab);
  while (tab.time < endTime) {
    await sleep(POLL_INTERVAL_MS);
    const { events, time, stats } = await page.evaluate(() => takeEvents());
    tab.events.push(...events);
    Object.assign(tab, { time, stats, peerId: tab.peerId || stats.peerId });
  }
}

const results = await Promise.allSettled(Array.from({ length: tabCount }, (_, index) => runTab(index)));
console.table(tabs.map(({ stats }) => stats), ['peerId', 'isRouter', 'linkCount', 'displayCount', 'sharedDisplayCount', 'paidRequestCount', 'sentBytes']);
results.forEach((result, index) => result.status === 'rejected' && console.error(`tab ${index} failed:`, result.reason));
await Promise.all(releases.map((release) => release()));
process.exit(results.some(({ status }) => status === 'rejected') ? 1 : 0);
