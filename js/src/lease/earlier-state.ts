import type { Contract, Sample } from './contract.ts';
import { isWithinReplicaLag, MAX_REPLICA_LAG } from './history.ts';

/** record.MayBeEarlierState: reports whether a lagging replica can have returned `fetched` to the user of `shown`, which was stored `ageMs` ago. */
export function mayBeEarlierState(contract: Contract, shown: Sample, fetched: Sample, ageMs: number, utc: number): boolean {
  const isLower = contract.isUnversioned ? fetched.publishedAt !== 0 && fetched.publishedAt < shown.publishedAt : fetched.version < shown.version;
  if (!isLower || (shown.publishedAt !== 0 && fetched.publishedAt > shown.publishedAt)) return false;
  if (shown.asOf !== 0 && fetched.asOf !== 0) return fetched.asOf <= shown.asOf;
  if (contract.isUnversioned) return utc - shown.publishedAt < MAX_REPLICA_LAG;
  return ageMs < MAX_REPLICA_LAG && isWithinReplicaLag(shown, fetched, Infinity);
}
