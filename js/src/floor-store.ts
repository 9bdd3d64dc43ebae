import { isBefore, type StoredEntry } from './entry.ts';
import { hashStorageKey, MAX_FEED_COUNT } from './value-store.ts';

// A second copy of each feed's last position, in localStorage. It has its own quota and is synchronous,
// so it keeps the version floor while IndexedDB is full, slow or failing.
const KEY_PREFIX = 'fetchmesh-floor-1/';

/** Reports whether the user blocks site data. */
export function isLocalStorageDenied(): boolean {
  try {
    localStorage.getItem(KEY_PREFIX);
    return false;
  } catch (error) {
    return (error as Error).name === 'SecurityError';
  }
}

export function getFloorKey(storageKey: string): string {
  return KEY_PREFIX + hashStorageKey(storageKey);
}

/** Returns an entry without content, or undefined if localStorage is unavailable or has no valid item under `key`. */
export function readFloor(key: string): StoredEntry | undefined {
  try {
    const [, epoch, version, revision, publishedAt, fingerprint] = /^\d+ (\d{1,15}) (\d{1,20}) (\d{1,20}) (\d{1,16})(?: (\w+))?$/.exec(localStorage.getItem(key) ?? '') ?? [];
    if (!epoch || !version || !revision) return undefined;
    return { epoch: Number(epoch), version: BigInt(version), revision: BigInt(revision), publishedAt: Number(publishedAt) || undefined, content: undefined, record: undefined, fingerprint };
  } catch {
    return undefined;
  }
}

/** Stores the position of `entry`, unless another tab has stored that or a later one. */
export function raiseFloor(key: string, entry: StoredEntry): void {
  const floor = readFloor(key);
  if (floor && (isBefore(entry, floor) || (!isBefore(floor, entry) && floor.fingerprint === entry.fingerprint))) return;
  try {
    localStorage.setItem(key, [Date.now(), entry.epoch, entry.version, entry.revision, Math.max(Math.floor(entry.publishedAt ?? 0), 0), entry.fingerprint].join(' ').trimEnd());
  } catch {
    // A reader must not take an outdated item for the floor.
    deleteFloor(key);
  }
}

export function deleteFloor(key: string): void {
  try {
    localStorage.removeItem(key);
  } catch {
    // The user blocks site data.
  }
}

/** Keeps the MAX_FEED_COUNT most recently written floors. */
export function deleteOldestFloors(): void {
  try {
    if (localStorage.length <= MAX_FEED_COUNT) return;
    const keys = Object.keys(localStorage).filter((key) => key.startsWith(KEY_PREFIX));
    const items = keys.map((key) => ({ key, storedAt: parseInt(localStorage.getItem(key) ?? '') || 0 }));
    for (const { key } of items.sort((a, b) => b.storedAt - a.storedAt).slice(MAX_FEED_COUNT)) localStorage.removeItem(key);
  } catch {
    // The user blocks site data.
  }
}
