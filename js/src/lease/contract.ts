// This directory is internal/core/lease and record.History for a tab that polls alone, because direct mode must work without
// WebAssembly. Both run the tables in testdata/lease.
// Durations and times are milliseconds; a time of zero is unset.
import type { Timing } from '../types.ts';

/** record.Contract. */
export interface Contract {
  timing: Timing['mode'];
  period: number;
  jitter: number;
  minInterval: number;
  maxInterval: number;
  maxLag: number;
  hasMaxLag: boolean;
  isUnversioned: boolean;
  hasReorgs: boolean;
  maxVersionsPerSecond: number;
  /** lease.Observation.BlockTime: the interval of a sampled chain's blocks, or zero. */
  blockTime: number;
  /** Set if the source asks for versions long after their publish times, which then show no lag. */
  isDelayed: boolean;
  /** The least time by which the provider's times precede what they describe. */
  publishDelay: number;
  /** Set if `publishedAt` is the start of the version's period, and includes no jitter. */
  hasSlotTimes: boolean;
  /** Set if the provider gives neither a version nor a publish time, and a proxy signs the time of the sample as both. */
  hasSampleVersions?: true;
}

/** The timing of an Ethereum source, with what the age of a block says about the node. */
export type ChainTiming = Timing & { blockTimeMs?: number; isDelayed?: boolean };

/** The fields of record.Record that leases and verdicts depend on. Its times are on the provider's clock. */
export interface Sample {
  epoch: number;
  version: bigint;
  revision: bigint;
  /** Undefined if it was not stored. It then equals any content. */
  content: Uint8Array | undefined;
  publishedAt: number;
  asOf: number;
  nextAt: number;
}

export function buildContract(timing: ChainTiming | undefined, isVersioned: boolean, maxVersionsPerSecond = 0, hasReorgs = false): Contract {
  const { mode = 'none', periodMs = 0, jitterMs = 0, minIntervalMs = 0, maxIntervalMs = 0, maxLagMs } = (timing ?? {}) as Partial<Timing & Record<'periodMs' | 'jitterMs' | 'maxLagMs', number>>;
  const { blockTimeMs: blockTime = 0, isDelayed = false, publishDelayMs: publishDelay = 0 } = timing ?? {};
  const hasSlotTimes = timing?.mode === 'declared' && timing.hasSlotTimes === true;
  return { timing: mode, period: periodMs, jitter: jitterMs, minInterval: minIntervalMs, maxInterval: maxIntervalMs, maxLag: maxLagMs ?? 0, hasMaxLag: maxLagMs !== undefined, isUnversioned: !isVersioned, hasReorgs, maxVersionsPerSecond, blockTime, isDelayed, publishDelay, hasSlotTimes };
}

/** Returns the least time to the next version from one that was published at most `delay` after its nominal time. */
export function getMinInterval(contract: Contract, delay: number): number {
  if (contract.timing === 'declared') return contract.period - delay;
  return contract.timing === 'sampled' ? 0 : Math.max(contract.minInterval - contract.jitter, 0);
}

export function hasHint(contract: Contract, current: Sample): boolean {
  return contract.timing === 'hint' && current.nextAt !== 0;
}

/** Returns the time from the publication of `current` by which a newer version must exist, or zero, and whether the contract says when it appears. */
export function getMaxInterval(contract: Contract, current: Sample): [interval: number, isTimed: boolean] {
  if (contract.timing === 'declared') return [contract.period + contract.jitter, true];
  if (hasHint(contract, current) && current.publishedAt) return [Math.max(current.nextAt - current.publishedAt, 1) + contract.jitter, true];
  return [contract.maxInterval && contract.maxInterval + contract.jitter, false];
}
