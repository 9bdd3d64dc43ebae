import { waitForRequest } from '../src/value-store.ts';
import { runTasks } from './page.ts';

async function openStore(mode: IDBTransactionMode): Promise<IDBObjectStore> {
  return (await waitForRequest(indexedDB.open('fetchmesh-values-1'))).transaction('entries', mode).objectStore('entries');
}

/** Copies the stored values and localStorage, as a backup of the browser's profile does. Returns the function that restores the copy. */
export async function copyStorage(): Promise<() => Promise<void>> {
  const reader = await openStore('readonly');
  const [keys, rows] = await Promise.all([waitForRequest(reader.getAllKeys()), waitForRequest(reader.getAll())]);
  const items = Object.entries<string>(localStorage);
  return async () => {
    const writer = await openStore('readwrite');
    writer.clear();
    for (const [index, key] of keys.entries()) writer.put(rows[index], key);
    localStorage.clear();
    for (const item of items) localStorage.setItem(...item);
    await runTasks();
  };
}
