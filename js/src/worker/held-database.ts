import { bytesToHex, hexToBytes } from '@noble/hashes/utils.js';
import type { Bytes } from '../engine/messages.ts';
import { toError } from '../errors.ts';
import { waitForRequest } from '../value-store.ts';

const STORE_NAME = 'entries';
/** The key of the row with the device id. A string sorts before the binary keys of the entries. */
const DEVICE_KEY = 'device';
/** Entries are read in pages, so that the Worker handles packets in between. */
const PAGE_ENTRY_COUNT = 256;

/** A put, or without a value a delete. */
export type Change = [key: Bytes, value?: Bytes];
export type Page = [key: Bytes, value: Bytes][];

/** The core reports an empty value as unreadable, and leaves its row alone. */
const toBytes = (value: unknown): Bytes => (ArrayBuffer.isView(value) ? (value as Bytes) : new Uint8Array());

export function splitIntoPages(keys: string[]): string[][] {
  return Array.from({ length: Math.ceil(keys.length / PAGE_ENTRY_COUNT) }, (_, index) => keys.slice(index * PAGE_ENTRY_COUNT, (index + 1) * PAGE_ENTRY_COUNT));
}

/** One connection to a database of held entries. No transaction waits for a callback, so a frozen tab cannot block another. */
export class HeldDatabase {
  private readonly database: IDBDatabase;

  private constructor(database: IDBDatabase) {
    this.database = database;
  }

  /** `onClose` is called when the connection is lost, or another one waits for its end. */
  static async open(name: string, onClose: () => void): Promise<HeldDatabase> {
    const request = indexedDB.open(name, 1);
    request.onupgradeneeded = () => request.result.createObjectStore(STORE_NAME);
    const database = await waitForRequest(request);
    database.onversionchange = database.onclose = () => (database.close(), onClose());
    return new HeldDatabase(database);
  }

  async readDevice(): Promise<number | undefined> {
    const stored = await waitForRequest(this.database.transaction(STORE_NAME).objectStore(STORE_NAME).get(DEVICE_KEY) as IDBRequest<Bytes | undefined>);
    return stored?.length === 4 ? new Uint32Array(stored.buffer)[0] : undefined;
  }

  /** Stores `device` unless the database has an id, and returns the stored id. */
  addDevice(device: number): Promise<number | undefined> {
    const transaction = this.database.transaction(STORE_NAME, 'readwrite');
    const value = new Uint8Array(Uint32Array.of(device).buffer);
    // That write fails if the key exists, or if the quota is full. Firefox reports an error that is not canceled as uncaught.
    transaction.objectStore(STORE_NAME).add(value, DEVICE_KEY).onerror = (event) => event.preventDefault();
    transaction.commit();
    return this.readDevice();
  }

  /** Yields the entries in the order of their keys. No page is empty. */
  async *readPages(): AsyncGenerator<Page> {
    for (let range = IDBKeyRange.lowerBound(DEVICE_KEY, true); ; ) {
      const transaction = this.database.transaction(STORE_NAME);
      const store = transaction.objectStore(STORE_NAME);
      const reading = Promise.all([waitForRequest(store.getAllKeys(range, PAGE_ENTRY_COUNT)), waitForRequest(store.getAll(range, PAGE_ENTRY_COUNT))]);
      transaction.commit();
      const [keys, values] = (await reading) as [ArrayBuffer[], unknown[]];
      if (keys.length > 0) yield values.map((value, index) => [new Uint8Array(keys[index] ?? []), toBytes(value)]);
      if (keys.length < PAGE_ENTRY_COUNT) return;
      range = IDBKeyRange.lowerBound(keys.at(-1), true);
    }
  }

  /** Returns the keys of all entries, in hex. */
  async listKeys(): Promise<Set<string>> {
    const keys = await waitForRequest(this.database.transaction(STORE_NAME).objectStore(STORE_NAME).getAllKeys(IDBKeyRange.lowerBound(DEVICE_KEY, true)));
    return new Set(keys.map((key) => bytesToHex(new Uint8Array(key as ArrayBuffer))));
  }

  /** Returns the entries with `keys`, which are in hex, as far as they still exist. */
  async readEntries(keys: string[]): Promise<Page> {
    const store = this.database.transaction(STORE_NAME).objectStore(STORE_NAME);
    const readEntry = async (key: Bytes): Promise<Page> => {
      const value = await waitForRequest<unknown>(store.get(key));
      return value === undefined ? [] : [[key, toBytes(value)]];
    };
    return (await Promise.all(keys.map((key) => readEntry(hexToBytes(key))))).flat();
  }

  /** Resolves when all changes have reached the disk, or rejects and applies none. */
  write(changes: Change[]): Promise<unknown> {
    return new Promise((resolve, reject) => {
      const transaction = this.database.transaction(STORE_NAME, 'readwrite', { durability: 'strict' });
      transaction.oncomplete = resolve;
      transaction.onabort = () => reject(toError(transaction.error));
      try {
        const store = transaction.objectStore(STORE_NAME);
        for (const [key, value] of changes) {
          if (value) store.put(value, key);
          else store.delete(key);
        }
        transaction.commit();
      } catch (error) {
        // The transaction would otherwise commit the changes before the exception.
        transaction.abort();
        throw error;
      }
    });
  }

  /** Closes the connection after the pending transactions. */
  close(): void {
    this.database.close();
  }
}
