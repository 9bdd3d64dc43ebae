// Measures what a visitor waits for and pays, in Chromium with 20 feeds, beside a page that polls them. Every host is 80 ms (one way) from every other.
// Usage: npm run bench -- [--runs 5] [--minutes 30] [--dist DIRECTORY]...   It needs Linux, root, nftables, `make build` and `npm ci` in e2e/.
// --runs 0 omits the waiting times, and --minutes 0 the steady state. Several builds are compared in one run if they have the protocol of bin/fetchmesh.
import { basename, join, resolve } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { parseArgs } from 'node:util';
import type { Browser, Page } from '../../e2e/harness/browser.ts';
import { REPOSITORY_ROOT } from '../../e2e/harness/commands.ts';
import { createTemporaryDirectory } from '../../e2e/harness/scope.ts';
import { addCpuTime, readProcessGroup, sumValues } from './process-cost.ts';
import { startTestbed } from './testbed.ts';
import { publishApplication, TAB_FEED_COUNT, waitForAllLive } from './visitor-page.ts';

/** The start-up does not count toward the steady state. */
const WARMUP_MS = 30_000;
const SAMPLE_INTERVAL_MS = 15_000;
/** Memory is the mean of this many last samples, because garbage collection makes it vary. */
const MEMORY_SAMPLE_COUNT = 8;
/** Chromium runs a hidden page's timers only once a minute after 5 minutes, and a page that polls then misses most updates. */
const UNTHROTTLED_SAMPLE_COUNT = 12;
/** Longer than any lease, and than the join of a new peer. */
const OUTAGE_MS = 10_000;

const { values: flags } = parseArgs({
  options: {
    runs: { type: 'string', default: '5' },
    minutes: { type: 'string', default: '30' },
    dist: { type: 'string', multiple: true, default: [join(REPOSITORY_ROOT, 'dist')] },
  },
});
const releases: (() => unknown)[] = [];
// The hosts before this one serve the series of the steady state.
const firewallHostIndex = 3 * flags.dist.length + 2;
const testbed = await startTestbed({ after: (release) => releases.push(release) }, firewallHostIndex + 1);
testbed.blockUdp(firewallHostIndex);
const builds = flags.dist.map((directory) => ({ name: basename(directory), directory: resolve(directory) }));
const applications = [{ name: 'polling', directory: undefined }, ...builds].map((build) => ({ ...build, url: publishApplication(testbed, build.name, build.directory) }));

/** The samples of each row, by application. */
type Table = Map<string, Map<string, number[]>>;
const [results, breakdown]: [Table, Table] = [new Map(), new Map()];

function addSample(table: Table, row: string, application: string, value: number): void {
  const cells = table.get(row) ?? new Map<string, number[]>();
  table.set(row, cells.set(application, [...(cells.get(application) ?? []), value]));
}

function printTable(table: Table): void {
  const formatNumber = (value: number): string => value.toFixed(Math.abs(value) < 100 ? 2 : 0);
  const printRow = (name: string, cells: string[]): void => console.log(name.padEnd(56) + cells.map((cell) => cell.padEnd(36)).join('').trimEnd());
  printRow('\nmedian (range), and its ratio to polling', applications.map(({ name }) => ` ${name}`));
  for (const [row, cells] of table) {
    const columns = applications.map(({ name }) => (cells.get(name) ?? []).toSorted((a, b) => a - b));
    const medians = columns.map((values) => values[values.length >> 1]);
    const describeCell = (values: number[], index: number): string => {
      const [median, baseline] = [medians[index], index > 0 ? medians[0] : undefined];
      const range = values.length > 1 ? ` (${formatNumber(Math.min(...values))} to ${formatNumber(Math.max(...values))})` : '';
      return median === undefined ? '' : `${formatNumber(median)}${range}${baseline ? `, ${(median / baseline).toFixed(2)}x` : ''}`;
    };
    printRow(row, columns.map(describeCell));
  }
}

async function openPage(browser: Browser, url: string): Promise<{ page: Page; marks: Record<string, number> }> {
  const page = await browser.newPage();
  // The start of the process must not delay the navigation.
  await sleep(1500);
  await page.goto(url);
  return { page, marks: await waitForAllLive(page) };
}

/** Returns the mean time for which a feed of `page` is stale after `causeOutage`. */
async function measureStaleTime(page: Page, causeOutage: () => Promise<unknown>): Promise<number> {
  const previousMs = await page.evaluate(() => visit.getStaleMs());
  await causeOutage();
  await sleep(OUTAGE_MS);
  return ((await page.evaluate(() => visit.getStaleMs())) - previousMs) / TAB_FEED_COUNT;
}

/** Each visit is a new browser process, and the repeat visit has the profile of the first. */
async function measureWaitingTimes({ name, url, directory }: (typeof applications)[number]): Promise<void> {
  const addMarks = (row: string, marks: Record<string, number>): void => {
    addSample(results, `${row}, ms`, name, marks.all_live ?? Infinity);
    for (const [step, timeMs] of Object.entries(marks).sort(([, a], [, b]) => a - b)) addSample(breakdown, `${row}: ${step}, ms`, name, timeMs);
  };
  const profileDirectory = createTemporaryDirectory();
  let browser = await testbed.launchBrowser(0, profileDirectory);
  addMarks('first visit', (await openPage(browser, url)).marks);
  await browser.close();

  const snippetProfileDirectory = createTemporaryDirectory();
  for (const row of ['first visit with the snippet', 'repeat visit with the snippet']) {
    browser = await testbed.launchBrowser(0, snippetProfileDirectory);
    addMarks(row, (await openPage(browser, new URL('snippet.html', url).href)).marks);
    await browser.close();
  }

  browser = await testbed.launchBrowser(0);
  addMarks('first visit with one failed dial', (await openPage(browser, `${url}?failed-dial`)).marks);
  await browser.close();

  browser = await testbed.launchBrowser(firewallHostIndex);
  addMarks('first visit with UDP blocked', (await openPage(browser, `${url}?turn`)).marks);
  await browser.close();

  browser = await testbed.launchBrowser(0, profileDirectory);
  const first = await openPage(browser, url);
  addMarks('repeat visit', first.marks);
  const session = await first.page.createCDPSession();
  await session.send('Page.setWebLifecycleState', { state: 'frozen' });
  await sleep(OUTAGE_MS);
  await session.send('Page.setWebLifecycleState', { state: 'active' });
  addMarks('resume', await waitForAllLive(first.page));
  const second = await openPage(browser, url);
  addMarks('a further tab', second.marks);
  if (directory) {
    addSample(results, 'stale time per feed after the first tab closes, ms', name, await measureStaleTime(second.page, () => first.page.close()));
    const third = await openPage(browser, url);
    const hangWorker = async (): Promise<unknown> => second.page.workers()[0]?.evaluate('setTimeout(() => { for (;;); })');
    addSample(results, "the same after the first tab's Worker hangs, ms", name, await measureStaleTime(third.page, hangWorker));
  }
  await browser.close();
}

/** Added memory is the increase over the same number of empty tabs. All tabs but the last are hidden. */
async function measureSteadyState(row: string, name: string, url: string, tabCount: number, hostIndex: number): Promise<void> {
  const browser = await testbed.launchBrowser(hostIndex);
  const group = browser.process()?.pid ?? 0;
  const pages: Page[] = [];
  while (pages.length < tabCount) {
    pages.push(await browser.newPage());
    await pages.at(-1)?.goto(new URL('empty.html', url).href);
  }
  await sleep(SAMPLE_INTERVAL_MS);
  const empty = readProcessGroup(group);
  for (const page of pages) {
    await page.bringToFront();
    await page.goto(url);
    await waitForAllLive(page);
  }
  await sleep(WARMUP_MS);
  const [cpuMs, startedAt, costs] = [new Map<string, number>(), performance.now(), [readProcessGroup(group)]];
  const readPage = (): Promise<{ linkCount?: number; staleMs: number } | undefined> | undefined => pages.at(-1)?.evaluate(() => ({ linkCount: visit.mesh?.getStats().linkCount, staleMs: visit.getStaleMs() }));
  const initialStaleMs = (await readPage())?.staleMs ?? 0;
  const getAddedMegabytes = (read: (megabytes: Map<string, number>) => number): number =>
    costs.slice(-MEMORY_SAMPLE_COUNT).reduce((sum, { megabytes }, _, { length }) => sum + read(megabytes) / length, 0) - read(empty.megabytes);
  const addTotals = (label: string): void => {
    addSample(results, `${label}: CPU, % of a core`, name, (100 * sumValues(cpuMs)) / (performance.now() - startedAt));
    addSample(results, `${label}: added memory, MB`, name, getAddedMegabytes(sumValues));
  };
  while (performance.now() - startedAt < Number(flags.minutes) * 60_000) {
    await sleep(SAMPLE_INTERVAL_MS);
    const [previous = empty, current] = [costs.at(-1), readProcessGroup(group)];
    addCpuTime(cpuMs, previous, current);
    costs.push(current);
    const linkCount = (await readPage())?.linkCount;
    if (linkCount !== undefined) addSample(breakdown, `${row}: links`, name, linkCount);
    if (costs.length === UNTHROTTLED_SAMPLE_COUNT + 1) addTotals(`${row}, first 3 minutes`);
  }
  const durationMs = performance.now() - startedAt;
  addTotals(`${row}, ${flags.minutes} minutes`);
  addSample(breakdown, `${row}: stale time, %`, name, (100 * (((await readPage())?.staleMs ?? 0) - initialStaleMs)) / TAB_FEED_COUNT / durationMs);
  for (const [thread, timeMs] of cpuMs) if (timeMs / durationMs >= 0.0005) addSample(breakdown, `${row}: ${thread}, %`, name, (100 * timeMs) / durationMs);
  for (const type of ['renderer', 'browser', 'network', 'storage']) addSample(breakdown, `${row}: ${type}, MB`, name, getAddedMegabytes((megabytes) => megabytes.get(type) ?? 0));
  await browser.close();
}

// The applications alternate, so that a change of the machine's load affects them alike.
for (let run = 0; run < Number(flags.runs); run++) for (const application of applications) await measureWaitingTimes(application);
if (Number(flags.minutes) > 0) {
  const series = applications.flatMap(({ name, url, directory }) => [
    { row: 'one leaf', name, url, tabCount: 1 },
    { row: 'five tabs', name, url, tabCount: 5 },
    ...(directory ? [{ row: 'receiveOnly', name, url: publishApplication(testbed, `${name}-receive-only`, directory, { receiveOnly: true }), tabCount: 1 }] : []),
  ]);
  await Promise.all(series.map(({ row, name, url, tabCount }, hostIndex) => measureSteadyState(row, name, url, tabCount, hostIndex)));
  for (const [row, cells] of results) if (row.startsWith('receiveOnly')) cells.set('polling', results.get(row.replace('receiveOnly', 'one leaf'))?.get('polling') ?? []);
}
const getGroup = (row: string): string => row.split(':')[0] ?? '';
printTable(new Map([...breakdown].sort(([a], [b]) => getGroup(a).localeCompare(getGroup(b)))));
printTable(results);
await Promise.all(releases.map((release) => release()));
process.exit(0);
