import type { Contract, Sample } from './contract.ts';
import { FRESHNESS_BOUND_MS } from './evidence.ts';
import { computeTimeBound, getClockReading } from './time-bound.ts';
import { MAX_CLOCK_LEAD } from './watch.ts';

/**
 * Reports whether the contract and the times of `current`, without any other response, exclude a newer version that is
 * FRESHNESS_BOUND_MS old at `utc`. A provider whose clock is ahead of `utc` proves nothing.
 */
export function isCurrentAt(contract: Contract, current: Sample, utc: number): boolean {
  return utc - computeTimeBound(contract, current, contract.jitter, 0) <= FRESHNESS_BOUND_MS && getClockReading(current) <= utc + MAX_CLOCK_LEAD;
}
