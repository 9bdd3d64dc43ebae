import type { Bytes } from '../engine/messages.ts';
import { toError, withTimeout } from '../errors.ts';
import { waitForRequest } from '../value-store.ts';

// The number is the format, as in value-store.ts. The namespace follows it.
const DATABASE_NAME_PREFIX = 'fetchmesh-held-1/';
const STORE_NAME = 'entries';
/** The key of the row with the device id. A string sorts before the binary keys of the entries. */
const DEVICE_KEY = 'device';
/** Entries are restored in pages, so that the Worker handles packets in between. */
const PAGE_ENTRY_COUNT = 256;
/** After this long a write counts as failed, because the core starts no other while one is in progress. */
const WRITE_TIMEOUT_MS = 10_000;
/** How long the start of the peer waits for the device id. */
const DEVICE_TIMEOUT_MS = 2000;

/** A put, or without a value a delete. */
type Change = [key: Bytes, value?: Bytes];

/**
 * Keeps the versions that this peer holds for the mesh in IndexedDB. The tabs of a browser share the rows
 * without a lock: a key names one content of one version, and a row is deleted only when no tab has to keep it.
 * No transaction waits for a callback, so a frozen tab cannot block another.
 */
export class HeldStore {
  private database: Promise<IDBDatabase> | undefined;
  private changes: Change[] = [];
  private device: number | undefined;
  /** The device id that the open database has. */
  private storedDevice: number | undefined;
  private hasReportedError = false;
  private readonly databaseName: string;
  private readonly onError: (message: string) => void;

  constructor(namespace: string, onError: (message: string) => void) {
    this.databaseName = DATABASE_NAME_PREFIX + namespace;
    this.onError = onError;
  }

  /**
   * Returns the id under which this tab counts as a holder: that of the database, which is `proposed` for a new one.
   * All tabs that write to one database thus count once. If the read fails, writes succeed only if the database has `proposed`.
   */
  async readDevice(proposed: number): Promise<number> {
    this.device = proposed;
    try {
      await withTimeout('reading the device id', DEVICE_TIMEOUT_MS, this.getDatabase());
      this.device = this.storedDevice ?? proposed;
    } catch (error) {
      this.handleError(error);
    }
    return this.device;
  }

  /** Passes each page of stored entries to `restorePage`, as keys and values in turn. It never rejects. */
  async restore(restorePage: (keysAndValues: Uint8Array[]) => void): Promise<void> {
    try {
      for (let range = IDBKeyRange.lowerBound(DEVICE_KEY, true); ; ) {
        const transaction = (await this.getDatabase()).transaction(STORE_NAME);
        const store = transaction.objectStore(STORE_NAME);
        const page = Promise.all([waitForRequest(store.getAllKeys(range, PAGE_ENTRY_COUNT)), waitForRequest(store.getAll(range, PAGE_ENTRY_COUNT))]);
        transaction.commit();
        const [keys, values] = (await page) as [ArrayBuffer[], Bytes[]];
        if (keys.length > 0) restorePage(values.flatMap((value, index) => [new Uint8Array(keys[index] ?? []), value]));
        if (keys.length < PAGE_ENTRY_COUNT) return;
        range = IDBKeyRange.lowerBound(keys.at(-1), true);
      }
    } catch (error) {
      this.handleError(error);
    }
  }

  /** Adds a change to the next commit. The store keeps `key` and `value`. */
  addChange(key: Bytes, value?: Bytes): void {
    this.changes.push([key, value]);
  }

  /** Applies the added changes atomically, and resolves to whether they have reached the disk. */
  async commit(): Promise<boolean> {
    const changes = this.changes.splice(0);
    let timer: ReturnType<typeof setTimeout> | undefined;
    try {
      await new Promise<unknown>((resolve, reject) => {
        timer = setTimeout(() => reject(new Error(`timeout after ${WRITE_TIMEOUT_MS} ms`)), WRITE_TIMEOUT_MS);
        const write = (database: IDBDatabase): void => {
          if (this.storedDevice !== this.device) throw new Error("the database does not have this tab's device id");
          const transaction = database.transaction(STORE_NAME, 'readwrite', { durability: 'strict' });
          transaction.oncomplete = resolve;
          transaction.onabort = () => reject(toError(transaction.error));
          applyChanges(transaction, changes);
        };
        this.getDatabase().then(write).catch(reject);
      });
      return true;
    } catch (error) {
      this.handleError(error);
      return false;
    } finally {
      clearTimeout(timer);
    }
  }

  /** Closes the connection after the pending transactions. The next operation opens another. */
  close(): void {
    this.database?.then((database) => database.close()).catch(() => undefined);
    this.database = undefined;
  }

  private getDatabase(): Promise<IDBDatabase> {
    return (this.database ??= this.open());
  }

  private async open(): Promise<IDBDatabase> {
    const request = indexedDB.open(this.databaseName, 1);
    request.onupgradeneeded = () => request.result.createObjectStore(STORE_NAME);
    const database = await waitForRequest(request);
    database.onversionchange = database.onclose = () => this.close();
    try {
      this.storedDevice = this.device === undefined ? undefined : await addDevice(database, this.device);
    } catch (error) {
      database.close();
      throw error;
    }
    return database;
  }

  private handleError(error: unknown): void {
    this.close();
    if (this.hasReportedError) return;
    this.hasReportedError = true;
    this.onError(`IndexedDB failed, so this tab does not count as a holder of new versions: ${toError(error).message}`);
  }
}

/** Stores `device` unless the database has an id, and returns the stored id. */
async function addDevice(database: IDBDatabase, device: number): Promise<number | undefined> {
  const transaction = database.transaction(STORE_NAME, 'readwrite');
  const value = new Uint8Array(Uint32Array.of(device).buffer);
  // Firefox reports an error that is not canceled as uncaught.
  transaction.objectStore(STORE_NAME).add(value, DEVICE_KEY).onerror = (event) => event.preventDefault();
  transaction.commit();
  // That write fails if the key exists, or if the quota is full.
  const stored = await waitForRequest(database.transaction(STORE_NAME).objectStore(STORE_NAME).get(DEVICE_KEY) as IDBRequest<Bytes | undefined>);
  return stored?.length === 4 ? new Uint32Array(stored.buffer)[0] : undefined;
}

/** Commits all changes, or aborts and throws: a transaction would otherwise commit the changes before an exception. */
function applyChanges(transaction: IDBTransaction, changes: Change[]): void {
  try {
    const store = transaction.objectStore(STORE_NAME);
    for (const [key, value] of changes) {
      if (value) store.put(value, key);
      else store.delete(key);
    }
    transaction.commit();
  } catch (error) {
    transaction.abort();
    throw error;
  }
}
