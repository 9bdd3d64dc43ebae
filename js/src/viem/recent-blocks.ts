import { deleteFloor, getFloorKey } from '../floor-store.ts';

/** Far longer than a live feed can lack a block. Without a limit, a restarted development chain would never be shared again. */
export const BARRIER_TIMEOUT_MS = 60_000;

/** Block numbers that each count for `BARRIER_TIMEOUT_MS`. The highest is in localStorage too, for the next page. */
export class RecentBlocks {
  private readonly expiryTimes = new Map<number, number>();
  private readonly key: string;

  /** The item has the prefix and the leading time of a floor, so `deleteOldestFloors` covers it. */
  constructor(name: string) {
    this.key = getFloorKey(name);
  }

  add(blockNumber: number): void {
    if (blockNumber < 0 || (blockNumber <= this.getHighest() && this.expiryTimes.has(blockNumber))) return;
    this.expiryTimes.set(blockNumber, performance.now() + BARRIER_TIMEOUT_MS);
    if (blockNumber < (this.readStoredBlock()?.blockNumber ?? -1)) return;
    try {
      localStorage.setItem(this.key, `${Date.now()} ${blockNumber}`);
    } catch {
      // The user blocks site data, or localStorage is full.
    }
  }

  /** Takes in the block that another page has stored, for the remainder of its time. Returns it, or -1 if there is none. */
  restore(): number {
    const stored = this.readStoredBlock();
    if (stored && !this.expiryTimes.has(stored.blockNumber)) this.expiryTimes.set(stored.blockNumber, performance.now() + stored.remainingMs);
    return stored?.blockNumber ?? -1;
  }

  clear(): void {
    this.expiryTimes.clear();
    deleteFloor(this.key);
  }

  /** Returns -1 if there is none. */
  getHighest(): number {
    let highest = -1;
    for (const [blockNumber, expiresAt] of this.expiryTimes) {
      if (performance.now() >= expiresAt) this.expiryTimes.delete(blockNumber);
      else highest = Math.max(highest, blockNumber);
    }
    return highest;
  }

  private readStoredBlock(): { blockNumber: number; remainingMs: number } | undefined {
    try {
      const [, storedAt, blockNumber] = /^(\d+) (\d{1,16})$/.exec(localStorage.getItem(this.key) ?? '') ?? [];
      // The device's clock may have been set back since.
      const remainingMs = BARRIER_TIMEOUT_MS - Math.abs(Date.now() - Number(storedAt));
      return remainingMs > 0 ? { blockNumber: Number(blockNumber), remainingMs } : undefined;
    } catch {
      return undefined; // The user blocks site data.
    }
  }
}
