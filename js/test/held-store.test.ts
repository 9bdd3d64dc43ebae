import { IDBFactory, IDBKeyRange, IDBObjectStore } from 'fake-indexeddb';
import { afterEach, beforeEach, expect, test, vi } from 'vitest';
import type { Bytes } from '../src/engine/messages.ts';
import { waitForRequest } from '../src/value-store.ts';
import { HeldDatabase } from '../src/worker/held-database.ts';
import { HeldStore } from '../src/worker/held-store.ts';

const onError = vi.fn<(message: string) => void>();

beforeEach(() => {
  onError.mockClear();
  vi.stubGlobal('indexedDB', new IDBFactory());
  vi.stubGlobal('IDBKeyRange', IDBKeyRange);
});
afterEach(() => {
  vi.restoreAllMocks();
  vi.unstubAllGlobals();
});

const encodeNumber = (value: number): Bytes => new Uint8Array([value >> 8, value & 0xff]);

/** Returns the keys and values that a new tab restores, in turn. */
async function restoreNumbers(namespace: string): Promise<number[]> {
  const numbers: number[] = [];
  await new HeldStore(namespace, onError).restore((page) => numbers.push(...page.map(([high = 0, low = 0]) => 256 * high + low)));
  return numbers;
}

test('a new tab restores what all tabs of its namespace wrote, over several pages', async () => {
  const stores = [new HeldStore('shop', onError), new HeldStore('shop', onError)];
  const keys = Array.from({ length: 600 }, (_, index) => index);
  for (const key of keys) stores[key % 2]?.addChange(encodeNumber(key), encodeNumber(key + 1000));
  expect(await Promise.all(stores.map((store) => store.commit()))).toEqual([true, true]);
  stores[0]?.addChange(encodeNumber(0));
  await stores[0]?.commit();
  expect(await restoreNumbers('shop')).toEqual(keys.slice(1).flatMap((key) => [key, key + 1000]));
  expect(await restoreNumbers('staging')).toEqual([]);
  expect(onError).not.toHaveBeenCalled();
});

test('a failed write changes nothing, is reported once, and does not stop later writes', async () => {
  const store = new HeldStore('shop', onError);
  store.addChange(encodeNumber(1), encodeNumber(10));
  await store.commit();
  const put = vi.spyOn(IDBObjectStore.prototype, 'put').mockImplementation(() => {
    throw new DOMException('the disk is full', 'QuotaExceededError');
  });
  for (let attempt = 0; attempt < 2; attempt++) {
    store.addChange(encodeNumber(1));
    store.addChange(encodeNumber(2), encodeNumber(20));
    expect(await store.commit()).toBe(false);
  }
  expect(onError.mock.calls).toEqual([[expect.stringContaining('the disk is full')]]);
  put.mockRestore();
  store.addChange(encodeNumber(3), encodeNumber(30));
  expect(await store.commit()).toBe(true);
  expect(await restoreNumbers('shop')).toEqual([1, 10, 3, 30]);
});

test('without IndexedDB nothing is restored and no write succeeds', async () => {
  vi.stubGlobal('indexedDB', undefined);
  expect(await restoreNumbers('shop')).toEqual([]);
  expect(await new HeldStore('shop', onError).commit()).toBe(false);
  expect(onError).toHaveBeenCalledTimes(2);
});

test('tabs that write to one database have one device id, whatever each proposes', async () => {
  const stores = [new HeldStore('shop', onError), new HeldStore('shop', onError)];
  expect(await Promise.all(stores.map((store, index) => store.readDevice(7 + index)))).toEqual([7, 7]);
  expect(await Promise.all(stores.map((store) => store.commit()))).toEqual([true, true]);
  expect(await restoreNumbers('shop')).toEqual([]);
});

test('after the database was deleted and has another device id, a running tab does not write to it', async () => {
  const running = new HeldStore('shop', onError);
  await running.readDevice(7);
  await waitForRequest(indexedDB.deleteDatabase('fetchmesh-held-1/shop'));
  await waitForRequest(indexedDB.deleteDatabase('fetchmesh-held-2/shop'));
  expect(await new HeldStore('shop', onError).readDevice(8)).toBe(8);
  expect(await running.commit()).toBe(false);
});

const openFormat1 = (): Promise<HeldDatabase> => HeldDatabase.open('fetchmesh-held-1/shop', () => undefined);

/** Writes as a tab of releases 0.2.0 to 0.4.0 does, and returns the keys. */
async function writeFormat1Entries(count: number): Promise<number[]> {
  const keys = Array.from({ length: count }, (_, index) => index);
  await (await openFormat1()).write(keys.map((key) => [encodeNumber(key), encodeNumber(key + 1000)]));
  return keys;
}

/** Deletes every entry within the reach of those releases, as 0.3.0 does with all that it cannot decode, and returns their number. */
async function deleteFormat1Entries(): Promise<number> {
  const format1 = await openFormat1();
  let count = 0;
  for await (const page of format1.readPages()) {
    await format1.write(page.map(([key]) => [key]));
    count += page.length;
  }
  return count;
}

const restoreKeys = async (): Promise<number[]> => [...new Set((await restoreNumbers('shop')).filter((_, index) => index % 2 === 0))].sort((a, b) => a - b);

test('an open tab of an earlier release can delete neither new entries nor those that were taken over', async () => {
  const keys = await writeFormat1Entries(600);
  const store = new HeldStore('shop', onError);
  await store.restore(() => undefined);
  store.addChange(encodeNumber(600), encodeNumber(1600));
  await store.commit();
  expect(await deleteFormat1Entries()).toBe(600);
  expect(await restoreKeys()).toEqual([...keys, 600]);
  expect(onError).not.toHaveBeenCalled();
});

test.for([0, 255, 300])('a takeover that ends after %i entries, by a crash or a full quota, loses none and is completed later', async (putCount) => {
  const keys = await writeFormat1Entries(600);
  const { put } = IDBObjectStore.prototype;
  const spy = vi.spyOn(IDBObjectStore.prototype, 'put').mockImplementation(function (this: IDBObjectStore, ...parameters) {
    if (putCount-- <= 0) throw new DOMException('the disk is full', 'QuotaExceededError');
    return put.apply(this, parameters);
  });
  expect(await restoreKeys()).toEqual(keys);
  spy.mockRestore();
  expect(await restoreKeys()).toEqual(keys);
  await deleteFormat1Entries();
  expect(await restoreKeys()).toEqual(keys);
});

test('an entry that the core deletes does not return from the database of an earlier release', async () => {
  await writeFormat1Entries(3);
  const store = new HeldStore('shop', onError);
  await store.restore(() => undefined);
  store.addChange(encodeNumber(1));
  await store.commit();
  expect(await restoreKeys()).toEqual([0, 2]);
});

test('a browser has one device id in the tabs of all releases, whichever starts first', async () => {
  await (await openFormat1()).addDevice(7);
  expect(await new HeldStore('shop', onError).readDevice(8)).toBe(7);
  vi.stubGlobal('indexedDB', new IDBFactory());
  expect(await new HeldStore('shop', onError).readDevice(8)).toBe(8);
  expect(await (await openFormat1()).addDevice(9)).toBe(8);
});

const listFormat1Keys = async (): Promise<number[]> => [...(await (await openFormat1()).listKeys())].map((key) => parseInt(key, 16));

test('while a tab of an earlier release writes, its database has the new entries too, until the core deletes them', async () => {
  await writeFormat1Entries(1);
  const store = new HeldStore('shop', onError);
  const commitChange = async (key: number, value?: Bytes): Promise<void> => {
    store.addChange(encodeNumber(key), value);
    await store.commit();
  };
  await commitChange(1, encodeNumber(1));
  await store.format1.synchronize(false);
  expect(await listFormat1Keys()).toEqual([0]);
  await store.format1.synchronize(true);
  await commitChange(2, encodeNumber(2));
  expect(await listFormat1Keys()).toEqual([0, 1, 2]);
  await commitChange(1);
  expect(await listFormat1Keys()).toEqual([0, 2]);

  // A peer of 0.4.0 would evict saved versions if it restored more than its limit.
  await commitChange(3, new Uint8Array(33 << 20));
  await store.format1.synchronize(true);
  await commitChange(4, encodeNumber(4));
  expect([await listFormat1Keys(), await restoreKeys()]).toEqual([[0], [0, 2, 3, 4]]);
});

test('the core gets what an open tab of an earlier release writes, so that the copies expire', async () => {
  const [store, restorePage] = [new HeldStore('shop', onError), vi.fn()];
  await store.restore(restorePage);
  await writeFormat1Entries(1);
  for (let round = 0; round < 2; round++) await store.format1.synchronize(true);
  expect(restorePage.mock.calls).toEqual([[[encodeNumber(0), encodeNumber(1000)]]]);
});

test.fails('keep-3: a tab of an earlier release can read new entries of over 32 MiB', async () => {
  const store = new HeldStore('shop', onError);
  store.addChange(encodeNumber(1), new Uint8Array(33 << 20));
  await store.commit();
  await store.format1.synchronize(true);
  expect(await listFormat1Keys()).toEqual([1]);
});
