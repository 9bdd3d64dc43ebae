import { isBefore, type Entry, type Row, type StoredEntry } from './entry.ts';
import { withTimeout } from './errors.ts';
import { getFloorKey, isLocalStorageDenied, raiseFloor, readFloor } from './floor-store.ts';
import type { PageFloors } from './page-floors.ts';
import { RefusedVersions } from './refused-versions.ts';
import { removeHeadersFromId } from './sources/endpoint.ts';
import type { FeedDefinition } from './sources/feed-definition.ts';
import { describeRequestSettings, hasUnknownUser } from './sources/request-settings.ts';
import { hashStorageKey, STORAGE_TIMEOUT_MS, type ValueStore } from './value-store.ts';

/** How long a feed waits for a database that does not open or, if its floor is unknown, that fails. */
const UNKNOWN_FLOOR_TIMEOUT_MS = 30_000;
const RETRY_DELAY_MS = 500;
/** After this many failed reads a feed uses its floor in localStorage, if it has one. */
const MAX_FAILURE_COUNT = 4;
/** Beside a larger entry the cost of a transaction is small, and a log would fill fast. */
const MAX_LOGGED_BYTES = 32 << 10;
/** Few enough hex digits that a fingerprint cannot confirm a guessed password. Two users with one fingerprint share a floor, and no data. */
const FINGERPRINT_LENGTH = 4;

/**
 * Reports whether `error` means that the browser denies IndexedDB to the page, which then has stored nothing in it.
 * Chromium reports that as an UnknownError, like a damaged database, but then also denies localStorage.
 */
function isStorageDenied(error: unknown): boolean {
  return (error as Error).name === 'SecurityError' || isLocalStorageDenied() || globalThis.indexedDB === undefined;
}

/** A private feed keeps only what orders its versions. */
function removePrivateData({ epoch, version, revision, publishedAt, asOf, fingerprint }: StoredEntry): StoredEntry {
  return { epoch, version, revision, content: undefined, publishedAt, asOf, record: undefined, fingerprint };
}

/** Whose a floor is: this user's, probably another's, or either's. */
export type FloorUser = 'same' | 'other' | 'unknown';

/** The keys of one entry. */
interface EntryKeys {
  rowKey: string;
  floorKey: string;
  /** The pairs of a key and its key in release 0.1.0. A private feed's rows may still be under plain keys, which are read first because they are being moved. */
  readKeys: [key: string, format1Key?: string][];
}

/** Returns the keys of `feed` for `owner`, or those that earlier releases and sources without an owner use. */
function buildKeys({ storageId, format1Id, options }: FeedDefinition, namespace: string, owner: string | undefined): EntryKeys {
  const [key, format1Key] = [JSON.stringify(namespace) + storageId, JSON.stringify(namespace) + format1Id];
  const rowKey = options.scope === 'private' ? hashStorageKey(key + (owner ?? '')) : key;
  const readKeys: EntryKeys['readKeys'] = owner === undefined ? [[key, format1Key]] : [[rowKey]];
  if (options.scope === 'private' && owner === undefined) readKeys.push([rowKey, hashStorageKey(format1Key)]);
  return { rowKey, floorKey: getFloorKey(rowKey), readKeys };
}

/** Returns the key in localStorage of the last position under `keys` that an owner has reached or passed. */
const getPassedKey = ({ floorKey }: EntryKeys): string => `${floorKey}/passed`;

/** The last shown entry of one feed: whole in IndexedDB or in a Worker's log, and its position in localStorage and in the page too. */
export class FeedStorage {
  readonly key: string;
  readonly refusedVersions: RefusedVersions;
  private readonly keys: EntryKeys;
  /** Set for a source with `owner`, or with headers in its id. Its floor is the entry without them until it has its own. */
  private readonly ownerlessKeys: EntryKeys | undefined;
  /** That entry, until the first write. It may be any owner's, so none deletes it. */
  private inherited: StoredEntry | undefined;
  /** Set for a private source without `owner`, whose users differ only in the credentials that it declares. */
  private readonly fingerprint: string | undefined;
  private readonly hasUnknownUser: boolean;
  /** The last entry that this storage has restored or saved. */
  private lastFloor: StoredEntry | undefined;
  /** Set if `restore` has found a position in the page that storage lacks. */
  private isPageFloorOnly = false;
  private readonly isPrivate: boolean;
  private readonly store: ValueStore;
  private readonly pageFloors: PageFloors;
  private readonly appendToLog: ((key: string, row: Row) => Promise<boolean>) | undefined;
  private isClosed = false;

  constructor(feed: FeedDefinition, store: ValueStore, pageFloors: PageFloors, namespace: string, appendToLog?: FeedStorage['appendToLog']) {
    this.appendToLog = appendToLog;
    const { scope, owner, url, headers, secrets } = feed.options;
    this.isPrivate = scope === 'private';
    this.hasUnknownUser = hasUnknownUser(feed.options);
    this.keys = buildKeys(feed, namespace, owner);
    this.key = this.keys.rowKey;
    const storageId = removeHeadersFromId(feed.storageId);
    if (owner !== undefined || storageId !== feed.storageId) this.ownerlessKeys = buildKeys({ ...feed, storageId }, namespace, undefined);
    else if (this.isPrivate) this.fingerprint = hashStorageKey(this.key + describeRequestSettings({ scope, url, headers, secrets })).slice(0, FINGERPRINT_LENGTH);
    this.refusedVersions = new RefusedVersions(this.keys.floorKey);
    this.store = store;
    this.pageFloors = pageFloors;
  }

  /** Returns an entry that precedes none that this storage has seen shown. It lacks its content if only the floor could be read. */
  async restore(): Promise<StoredEntry | undefined> {
    const stored = await this.restoreEntry(this.keys);
    const shown = this.pageFloors.getPosition(this.keys.floorKey);
    const entry = (this.lastFloor = shown && (!stored || isBefore(stored, shown)) ? shown : stored);
    this.isPageFloorOnly = entry !== stored;
    if (entry || !this.ownerlessKeys) return entry;
    const inherited = await this.restoreEntry(this.ownerlessKeys);
    // Its content may be that for other headers.
    return (this.inherited = inherited && { ...inherited, content: undefined, record: undefined });
  }

  /**
   * Returns whose the restored `entry` is. It is probably another user's if it is inherited and another owner has passed
   * it, if it was stored with other credentials, or if its user is unknown and storage has been cleared, as at a logout.
   */
  classifyUser(entry: StoredEntry): FloorUser {
    if (this.ownerlessKeys && entry === this.inherited) {
      const passed = readFloor(getPassedKey(this.ownerlessKeys));
      return passed && !isBefore(passed, entry) ? 'other' : 'unknown';
    }
    if (this.fingerprint === undefined) return 'same';
    if (entry.fingerprint === undefined) return 'unknown';
    if (entry.fingerprint !== this.fingerprint) return 'other';
    if (!this.hasUnknownUser) return 'same';
    return this.isPageFloorOnly && !isLocalStorageDenied() ? 'other' : 'unknown';
  }

  /** Reports whether the floor in localStorage is after `entry`, or unknown. */
  mayHaveLaterEntry(entry: StoredEntry | undefined): boolean {
    const floor = readFloor(this.keys.floorKey);
    return !floor || !entry || isBefore(entry, floor);
  }

  /** Resolves when `entry` may be shown. `storedAt` is the date of an earlier entry that it repeats. */
  async save(entry: Entry, storedAt?: number): Promise<void> {
    const stored = this.isPrivate ? removePrivateData({ ...entry, fingerprint: this.fingerprint }) : entry;
    if (!this.isStoredByOtherTab(entry) || storedAt !== undefined) {
      const isLogged = stored.record && entry.content.length <= MAX_LOGGED_BYTES && (await this.appendToLog?.(this.key, { ...stored, storedAt: storedAt ?? Date.now() }));
      // Only a write to the database deletes its rows of a withdrawn epoch.
      if (!isLogged || entry.epoch !== (this.lastFloor ?? entry).epoch) await this.store.write(this.key, stored, storedAt);
    }
    raiseFloor(this.keys.floorKey, (this.lastFloor = stored));
    if (this.ownerlessKeys && this.inherited) raiseFloor(getPassedKey(this.ownerlessKeys), this.inherited);
    this.inherited = undefined;
  }

  /** Records that the page shows `entry`, and returns its count of withdrawals plus the page's offset for the feed. */
  recordShown(entry: Entry): number {
    this.pageFloors.raise(this.keys.floorKey, removePrivateData({ ...entry, fingerprint: this.fingerprint }));
    return entry.epoch + this.pageFloors.getEpochOffset(this.keys.floorKey);
  }

  /** Ends the retries of `restore`. */
  close(): void {
    this.isClosed = true;
  }

  /** Reports whether a running tab has raised the floor to the position of the mesh's `entry`, which it does after its write. */
  private isStoredByOtherTab(entry: Entry): boolean {
    const floor = entry.record && this.lastFloor && isBefore(this.lastFloor, entry) ? readFloor(this.keys.floorKey) : undefined;
    return floor?.epoch === entry.epoch && !isBefore(floor, entry);
  }

  private async restoreEntry(keys: EntryKeys): Promise<StoredEntry | undefined> {
    // A running tab raises the floor after its write, so a floor that is read first is not ahead of a healthy database.
    const floor = readFloor(keys.floorKey);
    const stored = await this.readEntry(keys, floor !== undefined);
    if (floor && (!stored || isBefore(stored, floor))) return floor;
    const entry = stored && this.isPrivate ? { ...stored, ...removePrivateData(stored) } : stored;
    if (entry) raiseFloor(keys.floorKey, entry);
    return entry;
  }

  /** Waits for a slow read and repeats a failed one, until the floor is known from localStorage or the database counts as unavailable. */
  private async readEntry({ readKeys }: EntryKeys, isFloorKnown: boolean): Promise<StoredEntry | undefined> {
    const { store } = this;
    let reading: Promise<{ entry: StoredEntry | undefined } | undefined> | undefined;
    for (let waitedMs = 0, failureCount = 0; !this.isClosed; ) {
      reading ??= Promise.all(readKeys.map(([key, format1Key]) => store.read(key, format1Key, this.isPrivate))).then(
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
