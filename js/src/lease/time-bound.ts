// The lease that follows from the contract and a sample's own times. Everything else can only shorten it.
import { getMinInterval, hasHint, type Contract, type Sample } from './contract.ts';

/** Bounds how long after the start of its period a version's `publishedAt` lies. */
export interface SlotDelays {
  min: number;
  max: number;
}

/** Reports whether the provider times of `current` bound the next version, whichever replica has answered. */
export function hasUsableTimes(contract: Contract, current: Sample): boolean {
  const hasSchedule = (contract.timing === 'declared' && !contract.isDelayed) || contract.blockTime !== 0;
  return current.asOf !== 0 || hasHint(contract, current) || (current.publishedAt !== 0 && hasSchedule);
}

/** Returns the earliest provider time that the contract allows for the version after `current`, which was published at most `slotDelay` into its period, or zero. */
export function getEarliestNext(contract: Contract, current: Sample, slotDelay: number): number {
  const earliest = current.publishedAt && current.publishedAt + getMinInterval(contract, contract.hasSlotTimes ? 0 : slotDelay);
  return hasHint(contract, current) ? Math.max(earliest, current.nextAt) : earliest;
}

/** Returns the earliest UTC at which a version after `current` can be published. `advance` is how far the provider has been ahead of its contract. */
export function computeTimeBound(contract: Contract, current: Sample, slotDelay: number, advance: number): number {
  return Math.max(current.asOf, getEarliestNext(contract, current, slotDelay) - advance) + contract.publishDelay;
}

/** Returns a time that the provider's clock had passed when it sent `current`, or zero. */
export function getClockReading({ asOf, publishedAt }: Sample): number {
  return asOf || publishedAt;
}

/** Returns the bounds for a version that is `interval` later. `sinceAsOf` is the time from the previous version's last `asOf` to its `publishedAt`. */
export function advanceSlot({ timing, period, jitter }: Contract, previous: SlotDelays, interval: number, sinceAsOf: number): SlotDelays {
  const shift = interval - Math.round(interval / period) * period;
  const next = { min: Math.max(0, previous.min + shift), max: Math.min(jitter, previous.max + shift, jitter + sinceAsOf) };
  return timing === 'declared' && 2 * jitter < period && next.min <= next.max ? next : { min: 0, max: jitter };
}
