// A service worker can construct a same-origin response from a copy, which only an old Date reveals. That misses a copy of the last seconds,
// which does no harm unless it is the previous user's. Such a copy has a Date that was already seen.
import { getFloorKey } from './floor-store.ts';
import { hashStorageKey } from './value-store.ts';

/** By then the Date of a copy is too old anyway. */
const MEMORY_MS = 10_000;
/** Few enough hex digits that they cannot confirm a guessed password. */
export const FINGERPRINT_LENGTH = 4;
const MAX_URL_COUNT = 4096;

/** The Date and the user of the last private response for each URL, in localStorage because a sign-in may load another page. */
export class PrivateDates {
  /** By URL, the user whose response this page has accepted last. */
  private readonly users = new Map<string, string>();

  /** Reports whether a response for `user` with the Unix millisecond `date` cannot be a copy of another user's, and then records it. */
  acceptDate(url: string, user: string, date: number): boolean {
    const key = getFloorKey(`date ${url}`);
    const fingerprint = hashStorageKey(key + user).slice(0, FINGERPRINT_LENGTH);
    try {
      const [storedAt, lastDate, lastFingerprint] = localStorage.getItem(key)?.split(' ') ?? [];
      const isOtherUser = this.users.get(url) !== fingerprint && lastFingerprint !== fingerprint;
      if (isOtherUser && Math.abs(Date.now() - Number(storedAt)) < MEMORY_MS && date <= Number(lastDate)) return false;
      // The item has the prefix and the leading time of a floor, so `deleteOldestFloors` covers it.
      localStorage.setItem(key, [Date.now(), date, fingerprint].join(' '));
    } catch {
      // localStorage is full. A browser that blocks site data runs no service worker.
    }
    if (this.users.size >= MAX_URL_COUNT) this.users.clear();
    this.users.set(url, fingerprint);
    return true;
  }
}
