import type { ProviderError } from './provider-error.ts';

/** Feeds that stay divided try a full request again after at most this time. */
const MAX_DIVISION_LIFETIME_MS = 600_000;
/** The growth of that time with each refusal of a full request for which no single feed was the cause. */
const LIFETIME_FACTOR = 8;

/** A poller, as far as a bisection controls it. */
export interface BisectionMember {
  /** Schedules a poll at once or, if `failureCount` is positive, after that backoff. */
  scheduleRetry(failureCount: number): void;
  /** Shows the failure in the feed's state. */
  reportFailure(error: ProviderError): void;
}

interface Division {
  maxFeedCount: number;
  /** `successCount` when the larger request was refused. */
  successCount: number;
  /** Set once a request of this size has succeeded. */
  expiresAt?: number;
}

/**
 * Finds the feeds of one batch key for which the provider refuses a whole request. An outage can have the same status,
 * so a refused half is halved again only after some request has succeeded. Until then it waits, and one feed probes the provider.
 */
export class Bisection {
  private successCount = 0;
  private readonly divisions = new Map<BisectionMember, Division>();
  /** The members that wait for a success, in the order in which they probe, with the size of their next request. */
  private readonly waiting = new Map<BisectionMember, number>();
  private readonly provenMembers = new WeakSet<BisectionMember>();
  private prober: BisectionMember | undefined;
  private probeCount = 0;
  private backoffCount = 0;
  /** The last full request that was refused, and how many in a row were with no feed found as the cause. */
  private refused = { feedCount: 0, count: 0 };

  /** Returns zero for a member that must not be requested with others now. */
  getMaxFeedCount(member: BisectionMember): number {
    if (this.waiting.has(member)) return 0;
    const division = this.divisions.get(member);
    return division && (division.expiresAt ?? Infinity) > performance.now() ? division.maxFeedCount : Infinity;
  }

  /** Takes in the end of a request. Returns true if it has taken over the scheduling of `members`. */
  handleResult(members: BisectionMember[], error: ProviderError | undefined, pollIntervalMs: number): boolean {
    const [first] = members as [BisectionMember];
    const isTakenOver = error !== undefined && (first === this.prober || (error.isDivisible && members.length > 1));
    if (!error) this.handleSuccess(members, pollIntervalMs);
    else if (first === this.prober) this.handleFailedProbe(first, error);
    else if (isTakenOver) this.divide(members);
    else if (error.isDivisible && this.divisions.has(first)) this.handleFoundFeed(first);
    this.startProbe();
    return isTakenOver;
  }

  remove(member: BisectionMember): void {
    this.divisions.delete(member);
    this.waiting.delete(member);
    if (member === this.prober) this.prober = undefined;
    this.startProbe();
  }

  private divide(members: BisectionMember[]): void {
    const [first] = members as [BisectionMember];
    const division = this.divisions.get(first);
    const maxFeedCount = Math.ceil(members.length / 2);
    const isWaiting = division !== undefined && division.expiresAt === undefined && division.successCount === this.successCount;
    if (this.getMaxFeedCount(first) === Infinity) this.refused = { feedCount: members.length, count: this.refused.count + 1 };
    for (const member of members) {
      if (isWaiting) this.waiting.set(member, maxFeedCount);
      else this.retry(member, maxFeedCount);
    }
  }

  private retry(member: BisectionMember, maxFeedCount: number | undefined): void {
    if (maxFeedCount === undefined) this.divisions.delete(member);
    else this.divisions.set(member, { maxFeedCount, successCount: this.successCount });
    member.scheduleRetry(0);
  }

  private handleSuccess(members: BisectionMember[], pollIntervalMs: number): void {
    this.successCount++;
    // After an outage the refusals say nothing about the feeds.
    const wasOutage = this.backoffCount > 0 && members[0] === this.prober;
    if (wasOutage || members.length >= this.refused.feedCount) this.refused.count = 0;
    // A size limit refuses every full request, and a passing fault only one.
    const lifetimeMs = this.refused.count > 1 ? Math.min(pollIntervalMs * LIFETIME_FACTOR ** (this.refused.count - 1), MAX_DIVISION_LIFETIME_MS) : 0;
    for (const member of members) {
      this.provenMembers.add(member);
      // A probe says nothing about larger requests, so its member continues with the others.
      const division = this.waiting.has(member) ? undefined : this.divisions.get(member);
      if (division && (division.expiresAt ??= performance.now() + lifetimeMs) <= performance.now()) this.divisions.delete(member);
    }
    [this.prober, this.probeCount, this.backoffCount] = [undefined, 0, 0];
    for (const [member, maxFeedCount] of this.waiting) this.retry(member, wasOutage ? undefined : maxFeedCount);
    this.waiting.clear();
  }

  /** `member` fails by itself, so the feeds that have succeeded need no division. */
  private handleFoundFeed(member: BisectionMember): void {
    this.refused.count = 0;
    for (const [other, { expiresAt }] of this.divisions) if (other === member || expiresAt !== undefined) this.divisions.delete(other);
  }

  private handleFailedProbe(prober: BisectionMember, error: ProviderError): void {
    const maxFeedCount = this.waiting.get(prober) ?? 1;
    this.waiting.delete(prober);
    this.waiting.set(prober, maxFeedCount);
    this.prober = undefined;
    // A feed that has never succeeded may be a cause itself, so several of those probe before the first backoff.
    const isConclusive = this.provenMembers.delete(prober) || !error.isDivisible || ++this.probeCount >= Math.log2(this.waiting.size);
    if (!isConclusive && this.backoffCount === 0) return;
    this.backoffCount++;
    for (const member of [...this.waiting.keys()]) member.reportFailure(error);
  }

  /** Starts a probe unless another request of the bisection may still succeed. */
  private startProbe(): void {
    if (this.waiting.size === 0) [this.probeCount, this.backoffCount] = [0, 0];
    if (this.prober || this.waiting.size === 0) return;
    for (const [member, { expiresAt }] of this.divisions) if (expiresAt === undefined && !this.waiting.has(member)) return;
    const members = [...this.waiting.keys()];
    // Invalid values are often neighbors in a list, so the probes of unproven feeds are spread over it.
    this.prober = members.find((member) => this.provenMembers.has(member)) ?? members[Math.floor(((this.probeCount * 0.618 + 0.3) % 1) * (members.length - 1))];
    this.prober?.scheduleRetry(this.backoffCount);
  }
}
