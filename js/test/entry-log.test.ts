// @vitest-environment happy-dom
// Pages whose scripted Workers have the real writer, on a file system in memory. Each reload lacks localStorage, as after a crash of the browser.
import { beforeEach, expect, test, vi } from 'vitest';
import { decodeFrames, encodeFrame } from '../src/entry-log.ts';
import type { Row } from '../src/entry.ts';
import type { Feed, Mesh, Mode } from '../src/index.ts';
import { getDefinition } from '../src/sources/feed-definition.ts';
import { ValueStore } from '../src/value-store.ts';
import { EntryLogWriter } from '../src/worker/entry-log-writer.ts';
import { advance, declarePrices, events, FakeWorker, getWorker, openMesh, runTasks, server, watchFeed } from './page.ts';

const files = new Map<string, FakeFile>();
const faults = { isFull: false, failingReadCount: 0 };
const rejectWith = (name: string): Promise<never> => Promise.reject(new DOMException(name, name));

class FakeFile {
  readonly kind = 'file';
  readonly name: string;
  bytes = Buffer.alloc(0);
  isLocked = false;

  constructor(name: string) {
    this.name = name;
  }

  getFile(): Promise<object> {
    if (!files.has(this.name)) return rejectWith('NotFoundError');
    return faults.failingReadCount-- > 0 ? rejectWith('NotReadableError') : Promise.resolve({ arrayBuffer: () => Uint8Array.from(this.bytes).buffer });
  }

  createSyncAccessHandle(): Promise<object> {
    if (this.isLocked) return rejectWith('NoModificationAllowedError');
    this.isLocked = true;
    const write = (data: Uint8Array, { at }: { at: number }): number => {
      const written = faults.isFull ? data.subarray(0, data.length >> 1) : data;
      this.bytes = Buffer.concat([this.bytes.subarray(0, at), written]);
      return written.length;
    };
    return Promise.resolve({ write, getSize: () => this.bytes.length, close: () => (this.isLocked = false) });
  }
}

const directory = {
  values: () => [...files.values()],
  getDirectoryHandle: (): unknown => directory,
  getFileHandle: (name: string, { create = false } = {}) => {
    if (create) files.set(name, new FakeFile(name));
    return files.has(name) ? Promise.resolve(files.get(name)) : rejectWith('NotFoundError');
  },
  removeEntry: (name: string) => (files.get(name)?.isLocked ? rejectWith('NoModificationAllowedError') : Promise.resolve(files.delete(name))),
};

const prices = declarePrices({ pollIntervalMs: 1000 });
const buildRow = (epoch: number, version: number, storedAt: number): Row => {
  const content = new TextEncoder().encode(`${version}\n`);
  return { epoch, version: BigInt(version), revision: 0n, content, record: content, publishedAt: 5, asOf: undefined, storedAt };
};

beforeEach(() => {
  files.clear();
  Object.assign(faults, { isFull: false, failingReadCount: 0 });
  Object.defineProperty(navigator, 'storage', { value: { getDirectory: () => directory }, configurable: true });
  FakeWorker.createLog = () => new EntryLogWriter();
});

async function openPage(feed: Feed<number> = prices, mode: Mode = 'mesh'): Promise<{ mesh: Mesh; states: string[] }> {
  const mesh = openMesh({ mode });
  const states = await watchFeed(mesh, feed);
  await advance(1000);
  return { mesh, states };
}

/** Returns the last state of a new page whose provider lags at version 1. */
async function reloadAfterCrash(): Promise<string | undefined> {
  localStorage.clear();
  const { mesh, states } = await openPage(prices, 'direct');
  const state = states.at(-1);
  mesh.close();
  return state;
}

test('a version is in the log before a listener sees it, and costs no transaction', async () => {
  const { mesh } = await openPage();
  const write = vi.spyOn(ValueStore.prototype, 'write');
  const logged: unknown[] = [];
  mesh.subscribe(prices, ({ status }) => status === 'live' && logged.push([...files.values()].flatMap(({ bytes }) => [...decodeFrames(bytes).values()].flat().map(({ version }) => version))));
  for (const version of [20, 21]) await getWorker().display(version, 100 + version);
  expect([logged, write.mock.calls]).toEqual([[[20n], [21n]], []]);
  expect(await reloadAfterCrash()).toBe('loading cached v21 121');
});

test.for(['its rotation', 'the next Worker'])('%s moves a log to the database', async (mover) => {
  const { mesh } = await openPage();
  await getWorker().display(20, 100);
  const [name] = files.keys();
  if (mover === 'its rotation') await advance(120_000);
  mesh.close();
  await advance(1000);
  if (mover === 'the next Worker') await openPage(declarePrices({ key: 'other' }));
  expect([files.size, files.has(name ?? '')]).toEqual([1, false]);
  expect(await reloadAfterCrash()).toBe('loading cached v20 100');
});

test("a Worker leaves another's open log, and a full one is rotated", async () => {
  await openPage();
  const first = getWorker();
  await openPage();
  expect(files.size).toBe(2);
  for (let version = 2; version < 42; version++) await first.display(version, 'x'.repeat(20_000));
  expect([files.size, Math.max(...[...files.values()].map(({ bytes }) => bytes.length)) <= 512 << 10]).toEqual([2, true]);
  expect(await reloadAfterCrash()).toMatch(/^loading cached v41 x/);
});

test('a log stays while the database fails, and no other is begun', async () => {
  await openPage();
  await getWorker().display(20, 100);
  const mergeRows = vi.spyOn(ValueStore.prototype, 'mergeRows').mockRejectedValue(new Error('the quota is full'));
  await advance(250_000);
  expect([files.size, await reloadAfterCrash()]).toEqual([1, 'loading cached v20 100']);
  mergeRows.mockRestore();
  await advance(120_000);
  expect([[...files.values()].map(({ bytes }) => bytes.length), await reloadAfterCrash()]).toEqual([[1], 'loading cached v20 100']);
});

test.for(['is full', 'hangs', 'crashes'])('the page writes to the database if the log %s', async (fault) => {
  const { states } = await openPage();
  const worker = getWorker();
  await worker.display(20, 100);
  faults.isFull = fault === 'is full';
  if (fault !== 'is full') vi.spyOn(worker, 'postMessage').mockImplementation(() => void (worker.isHung = true));
  await worker.display(21, 101);
  expect(states.at(-1)).toBe(fault === 'is full' ? 'live v21 101' : 'live v20 100');
  if (fault === 'crashes') worker.onmessage?.({ data: [{ type: 'crashed', message: 'out of memory' }] });
  await advance(3500);
  expect([states.at(-1), await reloadAfterCrash()]).toEqual(['live v21 101', 'loading cached v21 101']);
});

test('a read is repeated while the file changes, and a log that stays unreadable is a failed read', async () => {
  await openPage();
  await getWorker().display(20, 100);
  faults.failingReadCount = 19;
  expect([await reloadAfterCrash(), events.filter(({ type }) => type === 'error')]).toEqual(['loading cached v20 100', []]);
  faults.failingReadCount = Infinity;
  expect(await reloadAfterCrash()).toBe('loading');
});

test('nothing is stored in shadow mode, or that a verifier has rejected', async () => {
  server.status = 503;
  for (const [mode, feed] of [['shadow', prices], ['mesh', declarePrices({ validate: () => false })], ['mesh', declarePrices({ trust: { verify: () => false } })]] as const) {
    await openPage(feed, mode);
    await getWorker().display(20, 100);
    expect(await new ValueStore(vi.fn()).read(`"test"${getDefinition(feed).storageId}`)).toBeUndefined();
  }
  await openPage();
  await getWorker().display(20, 100);
  expect(await new ValueStore(vi.fn()).read(`"test"${getDefinition(prices).storageId}`)).toMatchObject({ version: 20n });
});

test('a version that is delivered again after a reload keeps the date of its first receipt, and a later one with the same content does not', async () => {
  const readDate = async (): Promise<number | undefined> => (await new ValueStore(vi.fn()).read(`"test"${getDefinition(prices).storageId}`))?.storedAt;
  const dates = [];
  for (const version of [1, 1, 2]) {
    const { mesh } = await openPage();
    await getWorker().display(version, 100);
    dates.push([await readDate(), Date.now()]);
    mesh.close();
    await advance(10_000);
  }
  expect(dates.map(([storedAt]) => storedAt)).toEqual([dates[0]?.[1], dates[0]?.[1], dates[2]?.[1]]);
});

test("a withdrawn version does not return from a log or from the database, also if the device's clock is set back", async () => {
  const { states } = await openPage();
  await getWorker().display(1000, 1);
  await advance(120_000);
  await getWorker().display(1001, 1);
  vi.setSystemTime(Date.now() - 3_600_000);
  await getWorker().display(20, 100, { epoch: 1 });
  expect([states.at(-1), await reloadAfterCrash()]).toEqual(['live e1 v20 100', 'loading cached v20 100']);
});

test("a log's row does not replace one that a tab in a lower epoch has written later", async () => {
  const [writer, store] = [new EntryLogWriter(), new ValueStore(vi.fn())];
  await writer.rotate();
  writer.append('feed', buildRow(1, 10, Date.now() - 1000));
  await store.write('feed', buildRow(0, 12, 0));
  await writer.rotate();
  await runTasks();
  writer.close();
  expect(await store.read('feed')).toMatchObject({ epoch: 1, version: 12n });
});

test('a file gives its rows up to the first frame that is cut off or damaged', () => {
  const [first, second] = [encodeFrame('fëed\n', buildRow(0, 1, 7)), encodeFrame('fëed\n', buildRow(0, 2, 8))];
  const readRows = (...frames: Uint8Array[]): unknown => [...decodeFrames(Uint8Array.from(Buffer.concat(frames)))];
  expect(readRows(first, second)).toEqual([['fëed\n', [buildRow(0, 2, 8)]]]);
  for (let index = 0; index < second.length; index++) {
    const variants = [second.subarray(0, index), second.with(index, (second[index] ?? 0) ^ 1), second.slice().fill(0, index)];
    for (const damaged of variants) expect(readRows(first, damaged, new Uint8Array(index % 2))).toEqual([['fëed\n', [buildRow(0, 1, 7)]]]);
  }
});

test('a log that was deleted with the site data is replaced without being closed, from which Chromium would not return', async () => {
  await openPage();
  const [deleted] = files.values();
  files.clear();
  await advance(120_000);
  expect([deleted?.isLocked, [...files.values()].map(({ isLocked }) => isLocked)]).toEqual([true, [true]]);
});
