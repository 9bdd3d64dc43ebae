import { withTimeout } from './errors.ts';
import { getFloorKey, isBefore, isLocalStorageDenied, raiseFloor, readFloor } from './floor-store.ts';
import { RefusedVersions } from './refused-versions.ts';
import type { FeedDefinition } from './sources/feed-definition.ts';
import { hashStorageKey, STORAGE_TIMEOUT_MS, type Entry, type StoredEntry, type ValueStore } from './value-store.ts';

/** How long a feed waits for a database that does not open or, if its floor is unknown, that fails. */
const UNKNOWN_FLOOR_TIMEOUT_MS = 30_000;
const RETRY_DELAY_MS = 500;
/** After this many failed reads a feed uses its floor in localStorage, if it has one. */
const MAX_FAILURE_COUNT = 4;

/**
 * Reports whether `error` means that the browser denies IndexedDB to the page, which then has stored nothing in it.
 * Chromium reports that as an UnknownError, like a damaged database, but then also denies localStorage.
 */
function isStorageDenied(error: unknown): boolean {
  return (error as Error).name === 'SecurityError' || isLocalStorageDenied() || globalThis.indexedDB === undefined;
}

/** A private feed keeps only what orders its versions. */
function removePrivateData({ epoch, version, revision, publishedAt, asOf }: StoredEntry): StoredEntry {
  return { epoch, version, revision, content: undefined, publishedAt, asOf, record: undefined };
}

/** The last shown entry of one feed: whole in IndexedDB, and its position in localStorage too. */
export class FeedStorage {
  readonly key: string;
  readonly refusedVersions: RefusedVersions;
  /** The pairs of a key and its key in release 0.1.0. A private feed's rows may still be under plain keys, which are read first because they are being moved. */
  private readonly readKeys: [string, string][];
  private readonly floorKey: string;
  private readonly isPrivate: boolean;
  private readonly store: ValueStore;
  private isClosed = false;

  constructor(feed: FeedDefinition, store: ValueStore, namespace: string) {
    this.isPrivate = feed.options.scope === 'private';
    const [key, format1Key] = [JSON.stringify(namespace) + feed.storageId, JSON.stringify(namespace) + feed.format1Id];
    this.key = this.isPrivate ? hashStorageKey(key) : key;
    this.readKeys = [[key, format1Key]];
    if (this.isPrivate) this.readKeys.push([this.key, hashStorageKey(format1Key)]);
    this.floorKey = getFloorKey(this.key);
    this.refusedVersions = new RefusedVersions(this.floorKey);
    this.store = store;
  }

  /** Returns an entry that precedes none that this browser has shown. It lacks its content if only the floor could be read. */
  async restore(): Promise<StoredEntry | undefined> {
    // A running tab raises the floor after its write, so a floor that is read first is not ahead of a healthy database.
    const floor = readFloor(this.floorKey);
    const stored = await this.readEntry(floor !== undefined);
    if (floor && (!stored || isBefore(stored, floor))) return floor;
    const entry = stored && this.isPrivate ? { ...stored, ...removePrivateData(stored) } : stored;
    if (entry) raiseFloor(this.floorKey, entry);
    return entry;
  }

  /** Reports whether the floor in localStorage is after `entry`, or unknown. */
  mayHaveLaterEntry(entry: StoredEntry | undefined): boolean {
    const floor = readFloor(this.floorKey);
    return !floor || !entry || isBefore(entry, floor);
  }

  /** Resolves when `entry` may be shown. `isInDatabase` is set if the Worker has written it. `storedAt` is the date of an earlier entry that it repeats. */
  async save(entry: Entry, isInDatabase: boolean, storedAt?: number): Promise<void> {
    const stored = this.isPrivate ? removePrivateData(entry) : entry;
    if (!isInDatabase || storedAt !== undefined) await this.store.write(this.key, stored, storedAt);
    raiseFloor(this.floorKey, stored);
  }

  /** Ends the retries of `restore`. */
  close(): void {
    this.isClosed = true;
  }

  /** Waits for a slow read and repeats a failed one, until the floor is known from localStorage or the database counts as unavailable. */
  private async readEntry(isFloorKnown: boolean): Promise<StoredEntry | undefined> {
    const { store } = this;
    let reading: Promise<{ entry: StoredEntry | undefined } | undefined> | undefined;
    for (let waitedMs = 0, failureCount = 0; !this.isClosed; ) {
      reading ??= Promise.all(this.readKeys.map((keys) => store.read(...keys, this.isPrivate))).then(
        (entries) => ({ entry: entries.reduce((a, b) => (!a || (b && isBefore(a, b)) ? b : a)) }),
        (error: unknown) => (store.reportError(error), isStorageDenied(error) ? { entry: undefined } : undefined),
      );
      try {
        const result = await withTimeout('reading', STORAGE_TIMEOUT_MS, reading);
        if (result) return result.entry;
        reading = undefined;
        await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
        waitedMs += RETRY_DELAY_MS;
        failureCount++;
      } catch (error) {
        store.reportError(error);
        waitedMs += STORAGE_TIMEOUT_MS;
        // A read on an open connection waits for another transaction, which ends.
        if (store.isOpen) continue;
      }
      if (waitedMs >= UNKNOWN_FLOOR_TIMEOUT_MS) store.isUnavailable = true;
      // A browser writes localStorage lazily, so after a crash that floor is outdated. It replaces only a database that fails.
      if (waitedMs >= STORAGE_TIMEOUT_MS && (store.isUnavailable || (isFloorKnown && failureCount >= MAX_FAILURE_COUNT))) break;
    }
    return undefined;
  }
}
