/** A comparison without a value from the provider is repeated after this time. Its node may have lacked the block. */
const RETRY_DELAY_MS = 30_000;
const MAX_ENTRY_COUNT = 4096;

interface Entry {
  /** Set once a result has been equal. `hasEqualValue` needs one other than zero, which is the same in any unit. */
  hasEqualZero: boolean;
  hasEqualValue: boolean;
  /** The `performance.now()` until which the provider answers the read. */
  unsharedUntil: number;
}

/**
 * The comparisons of shared balances with plain viem's for the same block, by the key of the read.
 * A feed uses the opcode BALANCE, which on some chains has another unit than `eth_getBalance`.
 */
export class Comparisons {
  private readonly entries = new Map<string, Entry>();

  isUnshared(key: string): boolean {
    return performance.now() < (this.entries.get(key)?.unsharedUntil ?? -Infinity);
  }

  /** Reports whether an earlier comparison covers a result with the hex `data`. */
  covers(key: string, data: string): boolean {
    const entry = this.entries.get(key);
    return (isZero(data) ? entry?.hasEqualZero : entry?.hasEqualValue) === true;
  }

  /** Takes in the comparison of a result with the hex `data`. `isEqual` is undefined if plain viem had no value. */
  add(key: string, data: string, isEqual: boolean | undefined): void {
    const entry = this.entries.get(key) ?? { hasEqualZero: false, hasEqualValue: false, unsharedUntil: -Infinity };
    if (isEqual) [entry.hasEqualZero, entry.hasEqualValue] = [true, entry.hasEqualValue || !isZero(data)];
    else entry.unsharedUntil = Math.max(entry.unsharedUntil, isEqual === false ? Infinity : performance.now() + RETRY_DELAY_MS);
    const [oldestKey = key] = this.entries.set(key, entry).keys();
    if (this.entries.size > MAX_ENTRY_COUNT) this.entries.delete(oldestKey);
  }
}

const isZero = (data: string): boolean => /^0x0*$/.test(data);
