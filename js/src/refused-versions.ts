import type { Sample } from './lease/contract.ts';

/** A refused version, and the Unix millisecond of its first response. */
type Refusal = [version: bigint, receivedAt: number];

/**
 * The lowest and the highest version that this browser has refused below a feed's shown one since that was last confirmed.
 * They are in localStorage, because a numbering that has restarted may advance only between two page loads.
 */
export class RefusedVersions {
  private mayHaveItem = true;
  private readonly key: string;

  /** The item has the prefix and the leading time of a floor, so `deleteOldestFloors` covers it. */
  constructor(floorKey: string) {
    this.key = `${floorKey}/refused`;
  }

  /** Adds a `version` below that of `shown`. Returns the refused versions' growth per second, or zero if `version` is their lowest. */
  add(shown: Sample, version: bigint): number {
    const position = `${shown.epoch}/${shown.version}`;
    const current: Refusal = [version, Date.now()];
    try {
      const item = localStorage.getItem(this.key) ?? '';
      const [, highestAt, highestVersion = '', lowestAt, lowestVersion = '', storedPosition] = /^(\d+) (\d+) (\d+) (\d+) (\S+)$/.exec(item) ?? [];
      const isContinued = storedPosition === position && version >= BigInt(lowestVersion);
      const lowest: Refusal = isContinued ? [BigInt(lowestVersion), Number(lowestAt)] : current;
      const highest: Refusal = isContinued && version <= BigInt(highestVersion) ? [BigInt(highestVersion), Number(highestAt)] : current;
      this.mayHaveItem = true;
      if (highest === current) localStorage.setItem(this.key, [highest[1], highest[0], lowest[1], lowest[0], position].join(' '));
      return version > lowest[0] ? (1000 * Number(highest[0] - lowest[0])) / Math.max(highest[1] - lowest[1], 1) : 0;
    } catch {
      return 0; // The user blocks site data, or localStorage is full.
    }
  }

  clear(): void {
    try {
      if (this.mayHaveItem) localStorage.removeItem(this.key);
    } catch {
      // The user blocks site data.
    }
    this.mayHaveItem = false;
  }
}
