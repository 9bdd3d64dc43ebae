import { getMaxInterval, type Contract, type Sample } from './lease/contract.ts';
import { CONTRADICTION_COUNT, CONTRADICTION_TIME, isOfHigherMagnitude, isWithinReplicaLag, WALL_CLOCK_TOLERANCE } from './lease/history.ts';
import type { RefusedVersions } from './refused-versions.ts';

/** A sequence that will reach the shown version within this time is a lagging replica, even if a peer may have forged that version. */
const MAX_CATCH_UP_MS = 60_000;
/** A response that has not changed for this long is the provider's current state, unless the contract requires a newer one. */
const QUIET_TIME_MS = 20_000;

/**
 * Decides when a transport abandons a shown value that it did not deliver itself: one from the other transport, from
 * storage or from an earlier release. The transport has no history for that value, and its source may have been wrong.
 */
export class Contradiction {
  private count = 0;
  private first: { version: bigint; time: number } | undefined;
  /** The last sample's position, and since when the samples have had it. */
  private last: { version: bigint; publishedAt: number; time: number } | undefined;
  private readonly contract: Contract;
  private readonly refusedVersions: RefusedVersions | undefined;

  constructor(contract: Contract, refusedVersions: RefusedVersions | undefined) {
    this.refusedVersions = refusedVersions;
    this.contract = contract;
  }

  /** Adds a sample that seems to precede `shown`, and reports whether it must replace `shown` in a new epoch. `utc` is `PollJudge.getMaxUtc`. */
  add(shown: Sample, current: Sample, isShownFromPeer: boolean, utc: number): boolean {
    const now = performance.now();
    const first = (this.first ??= { version: current.version, time: now });
    const elapsedMs = now - first.time;
    if (this.last?.version !== current.version || this.last.publishedAt !== current.publishedAt) this.last = { version: current.version, publishedAt: current.publishedAt, time: now };
    const unchangedMs = now - this.last.time;
    const isRepeated = ++this.count >= CONTRADICTION_COUNT && elapsedMs >= CONTRADICTION_TIME;
    const hasTimes = shown.publishedAt !== 0 && current.publishedAt !== 0;
    const isShownInFuture = shown.publishedAt > Math.max(utc, current.publishedAt) + WALL_CLOCK_TOLERANCE;
    const [maxInterval] = getMaxInterval(this.contract, current);
    // A node that is syncing returns any low version, with an old time or none.
    const isOverdue = hasTimes && maxInterval !== 0 && Math.min(utc, shown.publishedAt) - current.publishedAt > maxInterval + WALL_CLOCK_TOLERANCE;
    if (isOverdue) return false;
    const hasLostTime = shown.publishedAt !== 0 && current.publishedAt === 0;
    const isShownGlitch = isOfHigherMagnitude(shown.version, current.version) && !(hasLostTime && !isShownFromPeer);
    // No replica is in such a state. Between two answers of the provider, the second may be the wrong one.
    if (isShownInFuture || isShownGlitch || (hasTimes && current.publishedAt > shown.publishedAt)) {
      return isShownFromPeer || this.count > 1;
    }
    // An earlier time that advances will pass the shown one.
    if (hasTimes && !isShownFromPeer) return false;
    const mayBeStuckReplica = !this.contract.isUnversioned && current.version < shown.version && !isShownFromPeer;
    const refusedRate = (mayBeStuckReplica && this.refusedVersions?.add(shown, current.version)) || 0;
    // A sequence that has stopped will not reach the shown version. If the provider gave that version to this browser, the sequence is a stuck replica's.
    const hasStopped = unchangedMs >= MAX_CATCH_UP_MS && isShownFromPeer;
    const growth = hasStopped ? 0 : Number(current.version - first.version);
    // The next version may have been imminent.
    if (growth > 0 && !isShownFromPeer && isWithinReplicaLag(shown, current, (1000 * (growth + 1)) / Math.max(elapsedMs - unchangedMs, 1))) return false;
    if (growth > 0) return isRepeated && !hasTimes && (Number(shown.version - current.version) / growth) * elapsedMs > MAX_CATCH_UP_MS;
    // A replica that is stuck from its first response looks like a numbering that has restarted and rests. Only the latter advances again, possibly between page loads.
    if (mayBeStuckReplica && (refusedRate === 0 || isWithinReplicaLag(shown, current, refusedRate))) return false;
    // Without versions, only its publish times show that a replica advances.
    const quietMs = this.contract.isUnversioned ? unchangedMs : elapsedMs;
    return isRepeated && !(hasLostTime && !isShownFromPeer) && quietMs >= QUIET_TIME_MS && (maxInterval === 0 || maxInterval > quietMs);
  }
}
