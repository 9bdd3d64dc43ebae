import { toError, withTimeout } from './errors.ts';

/** One version of a feed, as it is displayed and stored. */
export interface Entry {
  /** Counts the times that the provider's numbering was abandoned. Entries are ordered by epoch, version and revision. */
  epoch: number;
  version: bigint;
  /** Orders different contents under one version. */
  revision: bigint;
  content: Uint8Array;
  publishedAt: number | undefined;
  /** The core's encoded record, if the version came through the mesh engine. */
  record: Uint8Array | undefined;
}

/** An entry of a private source has no content: only its version is kept. */
export type StoredEntry = Omit<Entry, 'content'> & { content: Uint8Array | undefined };

type Row = StoredEntry & { storedAt: number };

// The number is the schema. A release with another schema uses another database, so that tabs of two
// releases never block each other with an upgrade. Release 0.1.0 wrote rows without an epoch, under other feed ids.
const DATABASE_NAME = 'fetchmesh-values-1';
const STORE_NAME = 'entries';
const MAX_FEED_COUNT = 2000;
/** After this long an operation counts as failed, so that broken storage cannot stop the display. */
const TIMEOUT_MS = 2000;

/**
 * Keeps the last displayed entry of each feed in IndexedDB. A row's key is [feed, epoch, version, revision],
 * and a write deletes only lower keys, so the highest version survives in any order of writes by
 * several tabs, and no transaction waits for a callback in a tab that may be frozen.
 */
export class ValueStore {
  private database: Promise<IDBDatabase> | undefined;
  /**
   * The key of each feed's last write on this connection. Deleting it in place of the range below the new key keeps
   * Chromium from reading the feed's deleted rows into its cache, which costs about 8 MB; see journal/browser-driver.md.
   */
  private readonly lastKeys = new Map<string, IDBValidKey>();
  private hasReportedError = false;
  private readonly onError: (error: Error) => void;

  constructor(onError: (error: Error) => void) {
    this.onError = onError;
  }

  /** Returns an entry that precedes none that a tab has shown for `feed` or, in release 0.1.0, for `format1Feed`. */
  async read(feed: string, format1Feed?: string): Promise<StoredEntry | undefined> {
    const [rows = [], format1Rows = []] =
      (await this.run((database) => {
        const store = database.transaction(STORE_NAME).objectStore(STORE_NAME);
        // An array sorts after every string, so the range covers all versions of the feed.
        const readRows = (key: string): Promise<Row[]> => waitForRequest(store.getAll(IDBKeyRange.bound([key], [key, []])) as IDBRequest<Row[]>);
        return Promise.all([readRows(feed), format1Feed === undefined ? [] : readRows(format1Feed)]);
      })) ?? [];
    const [highest, format1Row] = [rows.at(-1), format1Rows.at(-1)];
    if (format1Row && (!highest || (highest.epoch === 0 && highest.version < format1Row.version))) return { ...format1Row, epoch: 0 };
    if (!highest) return undefined;

    // A tab that never saw a wrong version stays in a lower epoch. If it wrote last, it has the newest content.
    const latest = rows.filter((row, index) => row.epoch !== rows[index + 1]?.epoch).reduce((a, b) => (b.storedAt >= a.storedAt ? b : a));
    if (latest === highest || latest.version <= highest.version) return highest;
    const promoted = { ...latest, epoch: highest.epoch };
    await this.write(feed, promoted);
    return promoted;
  }

  /** Resolves when the entry is committed, or has failed. */
  async write(feed: string, entry: StoredEntry): Promise<void> {
    const key = [feed, ...[entry.epoch, entry.version, entry.revision].map((value) => value.toString(16).padStart(16, '0'))];
    await this.run(
      (database) =>
        new Promise((resolve, reject) => {
          const transaction = database.transaction(STORE_NAME, 'readwrite', { durability: 'relaxed' });
          transaction.oncomplete = resolve;
          transaction.onabort = () => reject(toError(transaction.error));
          const store = transaction.objectStore(STORE_NAME);
          store.put({ ...entry, storedAt: Date.now() }, key);
          const lastKey = this.lastKeys.get(feed);
          store.delete(lastKey && indexedDB.cmp(lastKey, key) < 0 ? lastKey : IDBKeyRange.bound([feed], key, false, true));
          this.lastKeys.set(feed, key);
          transaction.commit();
        }),
    );
  }

  /** Closes the connection after the pending transactions. The next operation opens another. */
  close(): void {
    this.database?.then((database) => database.close()).catch(() => undefined);
    this.database = undefined;
    this.lastKeys.clear();
  }

  private async run<T>(operation: (database: IDBDatabase) => Promise<T>): Promise<T | undefined> {
    try {
      this.database ??= this.open();
      return await withTimeout('the operation', TIMEOUT_MS, this.database.then(operation));
    } catch (error) {
      this.close();
      if (!this.hasReportedError) {
        this.hasReportedError = true;
        this.onError(new Error(`IndexedDB failed, so values may not survive a reload: ${toError(error).message}`, { cause: error }));
      }
      return undefined;
    }
  }

  private async open(): Promise<IDBDatabase> {
    const request = indexedDB.open(DATABASE_NAME, 1);
    request.onupgradeneeded = () => request.result.createObjectStore(STORE_NAME).createIndex('storedAt', 'storedAt');
    const database = await waitForRequest(request);
    database.onversionchange = database.onclose = () => this.close();
    deleteOldestEntries(database).catch(() => undefined); // The next tab tries again.
    return database;
  }
}

async function deleteOldestEntries(database: IDBDatabase): Promise<void> {
  const index = database.transaction(STORE_NAME).objectStore(STORE_NAME).index('storedAt');
  const excessKeys = (await waitForRequest(index.getAllKeys())).slice(0, -MAX_FEED_COUNT);
  if (excessKeys.length === 0) return;
  const store = database.transaction(STORE_NAME, 'readwrite').objectStore(STORE_NAME);
  for (const key of excessKeys) store.delete(key);
}

export function waitForRequest<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(toError(request.error));
  });
}
