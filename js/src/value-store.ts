import { sha256 } from '@noble/hashes/sha2.js';
import { bytesToHex } from '@noble/hashes/utils.js';
import { isBefore, type Row, type StoredEntry } from './entry.ts';
import { listLogs, openLogDirectory, readLog, type LoggedRows } from './entry-log.ts';
import { toError, withTimeout } from './errors.ts';

// The number is the schema. A release with another schema uses another database, so that tabs of two
// releases never block each other with an upgrade. Release 0.1.0 wrote rows without an epoch, under other feed ids.
const DATABASE_NAME = 'fetchmesh-values-1';
const STORE_NAME = 'entries';
export const MAX_FEED_COUNT = 2000;
/** After this long a write counts as failed, so that broken storage cannot stop the display. */
export const STORAGE_TIMEOUT_MS = 2000;
const LAST_KEY_LIFETIME_MS = 300_000;

/** Returns a key that does not name the feed's parameters. */
export function hashStorageKey(key: string): string {
  return bytesToHex(sha256(new TextEncoder().encode(key))).slice(0, 32);
}

/**
 * Keeps the last displayed entry of each feed in IndexedDB. A row's key is [feed, epoch, version, revision],
 * and a write deletes only lower keys, so the highest version survives in any order of writes by
 * several tabs, and no transaction waits for a callback in a tab that may be frozen.
 */
export class ValueStore {
  isOpen = false;
  /** Set by a reader that has given up, so that later ones do not wait as long. A successful read clears it. */
  isUnavailable = false;
  private database: Promise<IDBDatabase> | undefined;
  /**
   * The key of each feed's last write on this connection. Deleting it in place of the range below the new key keeps
   * Chromium from reading the feed's deleted rows into its cache, which costs about 8 MB; see journal/browser-driver.md.
   * The oldest write is first.
   */
  private readonly lastKeys = new Map<string, { key: IDBValidKey; writtenAt: number }>();
  /** Resolves when the connection's `cleanEntries` has started its last transaction, or has failed. */
  private cleaning: Promise<void> | undefined;
  /** The read of the Workers' logs that has yet to start, which the feeds of one task share. */
  private nextLogRead: Promise<LoggedRows[]> | undefined;
  private hasReportedError = false;
  private readonly onError: (error: Error) => void;

  constructor(onError: (error: Error) => void) {
    this.onError = onError;
  }

  /**
   * Returns an entry that precedes none that a tab has shown for `feed` or, in release 0.1.0, for `format1Feed`. Rejects if that is unknown.
   * It moves the row of `format1Feed`, which no later feed id may inherit.
   * With `isPrivate` it waits until the rows have their hashed keys, because that move would bring a deleted row back.
   */
  async read(feed: string, format1Feed?: string, isPrivate = false): Promise<Row | undefined> {
    const [rows, format1Rows] = await this.run(async (database) => {
      if (isPrivate) await this.cleaning;
      // A row moves from a log to the database, so the logs are read first.
      const loggedRows = isPrivate ? [] : (await this.readLogs()).flatMap((log) => log.get(feed) ?? []);
      const store = database.transaction(STORE_NAME).objectStore(STORE_NAME);
      // An array sorts after every string, so the range covers all versions of the feed.
      const readRows = (key: string): Promise<Row[]> => waitForRequest(store.getAll(IDBKeyRange.bound([key], [key, []])) as IDBRequest<Row[]>);
      const addLoggedRows = (stored: Row[]): Row[] => [...stored, ...loggedRows].sort((a, b) => Number(isBefore(b, a)) - Number(isBefore(a, b)));
      return Promise.all([readRows(feed).then((stored) => addLoggedRows(this.omitDamagedRows(stored))), format1Feed === undefined ? [] : readRows(format1Feed)]);
    });
    this.isUnavailable = false;
    const [highest, format1Row] = [rows.at(-1), format1Rows.at(-1)];
    if (format1Feed !== undefined && format1Row) {
      const isLater = !highest || (highest.version < format1Row.version && (highest.epoch === 0 || highest.storedAt < format1Row.storedAt));
      const inherited = isLater ? { ...format1Row, epoch: highest?.epoch ?? 0 } : undefined;
      // A private feed's row must not be copied under a key that names its parameters.
      if (!isPlainPrivateKey(feed)) await this.replaceRows(format1Feed, feed, inherited);
      if (inherited) return inherited;
    }
    if (!highest) return undefined;

    // A tab that never saw a wrong version stays in a lower epoch. If it wrote last, it has the newest content.
    const latest = rows.filter((row, index) => row.epoch !== rows[index + 1]?.epoch).reduce((a, b) => (b.storedAt >= a.storedAt ? b : a));
    if (latest === highest || latest.version <= highest.version) return highest;
    const promoted = { ...latest, epoch: highest.epoch };
    await this.write(feed, promoted);
    return promoted;
  }

  /** Resolves when the entry is committed, or has failed. `storedAt` is the Unix millisecond of an earlier row that `entry` repeats. */
  async write(feed: string, entry: StoredEntry, storedAt?: number): Promise<void> {
    const key = buildKey(feed, entry);
    const writing = this.run((database) => {
      const transaction = database.transaction(STORE_NAME, 'readwrite', { durability: 'relaxed' });
      const store = transaction.objectStore(STORE_NAME);
      store.put({ ...entry, storedAt: storedAt ?? Date.now() }, key);
      const lastKey = this.replaceLastKey(feed, key);
      store.delete(lastKey && indexedDB.cmp(lastKey, key) < 0 ? lastKey : IDBKeyRange.bound([feed], key, false, true));
      transaction.commit();
      return waitForTransaction(transaction);
    });
    await withTimeout('writing', STORAGE_TIMEOUT_MS, writing).catch((error: unknown) => this.reportError(error));
  }

  /** Adds the rows of a log, and rejects if that fails. Each replaces only rows of its epoch: one of a lower epoch may have been written after it. */
  mergeRows(log: LoggedRows): Promise<unknown> {
    return this.run((database) => {
      const transaction = database.transaction(STORE_NAME, 'readwrite', { durability: 'relaxed' });
      const store = transaction.objectStore(STORE_NAME);
      for (const [feed, rows] of log) {
        for (const row of rows) {
          const key = buildKey(feed, row);
          store.put(row, key);
          store.delete(IDBKeyRange.bound(key.slice(0, 2), key, false, true));
        }
      }
      transaction.commit();
      return waitForTransaction(transaction);
    });
  }

  /** Closes the connection after the pending transactions. The next operation opens another. */
  close(): void {
    this.database?.then((database) => database.close()).catch(() => undefined);
    this.database = undefined;
    this.isOpen = false;
    this.lastKeys.clear();
  }

  /** Reports the first failure of this store. */
  reportError(error: unknown): void {
    if (this.hasReportedError) return;
    this.hasReportedError = true;
    this.onError(new Error(`IndexedDB failed, so values may not survive a reload: ${toError(error).message}`, { cause: error }));
  }

  /** The floor in localStorage stands in for a row whose position cannot be compared. */
  private omitDamagedRows(rows: (Partial<Row> | null)[]): Row[] {
    const intact = rows.filter((row): row is Row => Number.isSafeInteger(row?.epoch) && typeof row?.version === 'bigint' && typeof row.revision === 'bigint');
    if (intact.length < rows.length) this.reportError(new Error('a stored value is damaged'));
    return intact;
  }

  private readLogs(): Promise<LoggedRows[]> {
    return (this.nextLogRead ??= Promise.resolve().then(() => {
      this.nextLogRead = undefined;
      const reading = openLogDirectory(false).then(listLogs).then((files) => Promise.all(files.map(readLog)));
      return withTimeout("reading the Worker's log", STORAGE_TIMEOUT_MS, reading);
    }));
  }

  /** Returns the previous key of `feed`, and forgets those of the feeds that are no longer written. */
  private replaceLastKey(feed: string, key: IDBValidKey): IDBValidKey | undefined {
    const [previous, writtenAt] = [this.lastKeys.get(feed), performance.now()];
    this.lastKeys.delete(feed);
    for (const [other, last] of this.lastKeys) {
      if (writtenAt - last.writtenAt < LAST_KEY_LIFETIME_MS) break;
      this.lastKeys.delete(other);
    }
    this.lastKeys.set(feed, { key, writtenAt });
    return previous?.key;
  }

  /** Deletes the rows of `previousFeed`, and writes `row` for `feed` in the same transaction. */
  private async replaceRows(previousFeed: string, feed: string, row: Row | undefined): Promise<void> {
    const writing = this.run((database) => {
      const transaction = database.transaction(STORE_NAME, 'readwrite');
      const store = transaction.objectStore(STORE_NAME);
      if (row) store.put(row, buildKey(feed, row));
      store.delete(IDBKeyRange.bound([previousFeed], [previousFeed, []]));
      transaction.commit();
      return waitForTransaction(transaction);
    });
    await withTimeout('writing', STORAGE_TIMEOUT_MS, writing).catch((error: unknown) => this.reportError(error));
  }

  private async run<T>(operation: (database: IDBDatabase) => Promise<T>): Promise<T> {
    const opening = (this.database ??= this.open());
    try {
      return await operation(await opening);
    } catch (error) {
      if (this.database === opening) this.close();
      throw error;
    }
  }

  private async open(): Promise<IDBDatabase> {
    const request = indexedDB.open(DATABASE_NAME, 1);
    request.onupgradeneeded = () => request.result.createObjectStore(STORE_NAME).createIndex('storedAt', 'storedAt');
    const database = await waitForRequest(request);
    database.onversionchange = database.onclose = () => this.close();
    this.isOpen = true;
    this.cleaning = cleanEntries(database).catch(() => undefined); // The next tab tries again.
    return database;
  }
}

function buildKey(feed: string, { epoch, version, revision }: StoredEntry): string[] {
  return [feed, ...[epoch, version, revision].map((value) => value.toString(16).padStart(16, '0'))];
}

/** Reports whether `feed` is the key of a private feed as earlier releases wrote it: a namespace and an id, both in JSON. */
function isPlainPrivateKey(feed: unknown): feed is string {
  if (typeof feed !== 'string' || !feed.includes('"private"')) return false;
  try {
    return (JSON.parse(feed.replace(/^"(?:[^"\\]|\\.)*"/, '')) as unknown[])[2] === 'private';
  } catch {
    return false;
  }
}

/** Deletes the rows beyond MAX_FEED_COUNT, and moves those of private feeds to hashed keys. */
async function cleanEntries(database: IDBDatabase): Promise<void> {
  const openStore = (mode: IDBTransactionMode): IDBObjectStore => database.transaction(STORE_NAME, mode).objectStore(STORE_NAME);
  const keys = (await waitForRequest(openStore('readonly').index('storedAt').getAllKeys())) as string[][];
  const excessKeys = keys.splice(0, Math.max(keys.length - MAX_FEED_COUNT, 0));
  const plainKeys = keys.filter(([feed]) => isPlainPrivateKey(feed));
  if (excessKeys.length + plainKeys.length === 0) return;
  const reader = openStore('readonly');
  const rows = await Promise.all(plainKeys.map((key) => waitForRequest(reader.get(key) as IDBRequest<Row | undefined>)));
  const store = openStore('readwrite');
  for (const [index, [feed = '', ...position]] of plainKeys.entries()) {
    if (rows[index]) store.put(rows[index], [hashStorageKey(feed), ...position]);
  }
  for (const key of [...excessKeys, ...plainKeys]) store.delete(key);
  store.transaction.commit();
}

function waitForTransaction(transaction: IDBTransaction): Promise<unknown> {
  return new Promise((resolve, reject) => {
    transaction.oncomplete = resolve;
    transaction.onabort = () => reject(toError(transaction.error));
  });
}

export function waitForRequest<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(toError(request.error));
  });
}
