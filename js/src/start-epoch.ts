import { readSetting, writeSetting } from './local-settings.ts';
import type { ReferenceClock } from './reference-clock.ts';

/** A stored epoch above this is damaged, and its successors would not be exact. */
const MAX_STORED_EPOCH = 2 ** 52;

/**
 * The epoch in which a page starts all its feeds. A value's epoch is this plus the feed's stored count of withdrawals.
 * Any storage may be an old copy that lacks withdrawals, so it is at least the Unix millisecond of the start, which grows faster than a count.
 */
export class StartEpoch {
  private epoch = 0;
  private choosing: Promise<void> | undefined;
  private readonly namespace: string;
  private readonly clock: ReferenceClock;

  constructor(namespace: string, clock: ReferenceClock) {
    this.clock = clock;
    this.namespace = namespace;
  }

  /** Resolves when the epoch is chosen and stored. The device's clock, which may have been set back with the storage, counts only without a reference clock. */
  choose(): Promise<void> {
    return (this.choosing ??= Promise.resolve(this.clock.waitForSample()).then(() => {
      const offsets = this.clock.getOffsets();
      this.epoch = Math.max(offsets ? Math.floor(performance.now() + offsets.minOffset) : Date.now(), this.epoch + 1, this.readStoredEpoch() + 1);
      writeSetting(this.namespace, 'epoch', String(this.epoch));
    }));
  }

  /** Returns the epoch of a value with `withdrawalCount`. `choose` must have resolved. */
  getEpoch(withdrawalCount: number): number {
    return this.epoch + withdrawalCount;
  }

  /** Makes `choose` take a new epoch unless storage shows that no page has started since this one, and reports whether it will. */
  resetUnlessLastPage(): boolean {
    if (this.epoch === 0 || this.readStoredEpoch() === this.epoch) return false;
    this.choosing = undefined;
    return true;
  }

  private readStoredEpoch(): number {
    const epoch = Number(readSetting(this.namespace, 'epoch'));
    return Number.isInteger(epoch) && epoch <= MAX_STORED_EPOCH ? epoch : 0;
  }
}
