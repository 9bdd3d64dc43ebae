// The database of held versions as a fixture, in the namespace of stored-values.ts.
import type { Page } from 'puppeteer-core';

/** The key and the value of each entry, in base64. */
export type HeldEntries = [key: string, value: string][];

const DATABASE_NAME = 'fetchmesh-held-1/fixture';

export function exportHeldEntries(page: Page): Promise<HeldEntries> {
  return page.evaluate(async (name) => {
    const wait = <T>(request: IDBRequest<T>): Promise<T> => new Promise((resolve) => (request.onsuccess = () => resolve(request.result)));
    const encode = (bytes: unknown): string => btoa(String.fromCharCode(...new Uint8Array(bytes as ArrayBuffer)));
    const store = (await wait(indexedDB.open(name))).transaction('entries').objectStore('entries');
    // The device id has a string key, which sorts before all binary ones.
    const range = IDBKeyRange.lowerBound(new Uint8Array());
    const [keys, values] = await Promise.all([wait(store.getAllKeys(range)), wait(store.getAll(range))]);
    return keys.map((key, index): HeldEntries[0] => [encode(key), encode(values[index])]);
  }, DATABASE_NAME);
}

export function importHeldEntries(page: Page, entries: HeldEntries): Promise<void> {
  return page.evaluate((name, rows) => {
    const decode = (text: string): Uint8Array<ArrayBuffer> => Uint8Array.from(atob(text), (character) => character.charCodeAt(0));
    const request = indexedDB.open(name, 1);
    request.onupgradeneeded = () => {
      const store = request.result.createObjectStore('entries');
      for (const [key, value] of rows) store.put(decode(value), decode(key));
    };
    return new Promise<void>((resolve) => (request.onsuccess = () => resolve(request.result.close())));
  }, DATABASE_NAME, entries);
}

/** Deletes every entry that a tab of releases 0.2.0 to 0.4.0 can reach, as 0.3.0 does with all that it cannot decode. */
export function deleteHeldEntries(page: Page): Promise<void> {
  return page.evaluate(async (name) => {
    const request = indexedDB.open(name);
    await new Promise((resolve) => (request.onsuccess = resolve));
    const transaction = request.result.transaction('entries', 'readwrite');
    transaction.objectStore('entries').delete(IDBKeyRange.lowerBound(new Uint8Array()));
    await new Promise((resolve) => (transaction.oncomplete = resolve));
  }, DATABASE_NAME);
}
