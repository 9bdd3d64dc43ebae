import type { Deadline } from '../deadline.ts';
import { FRESHNESS_BOUND_MS } from '../lease/evidence.ts';
import type { ProviderClient } from '../provider-client.ts';
import type { RequestCaps } from '../request-cap.ts';
import type { FeedDefinition } from '../sources/feed-definition.ts';
import { hasEquivalentFetch } from '../sources/request-settings.ts';
import { Bisection, type BisectionMember } from './bisection.ts';
import { fetchReadings, type DirectResult } from './fetch-reading.ts';
import type { ProviderError } from './provider-error.ts';

const MAX_BACKOFF_MS = 60_000;
/** Absorbs the rounding errors in a sum of `BatchFormat.weight`. */
const WEIGHT_TOLERANCE = 1e-9;
/** How long before the end of a lease the poll that renews it should be answered, and the least wait for that poll. */
const RENEWAL_MARGIN_MS = 500;
/** A redirected poll is two requests. This keeps them under 1.5 per interval, unless a lease needs an earlier poll. */
const REDIRECT_INTERVAL_FACTOR = 1.4;

/** Whether a request names several feeds, one that no other could join, or one that a refusal has separated from the others. */
type Sharing = 'shared' | 'single' | 'isolated';

export interface PollListener<T> {
  onResult(outcome: DirectResult<T> | ProviderError): void;
  /** Called once per request, for the feed whose poll started it. */
  onRequestFinished(durationMs: number, error: Error | undefined): void;
  /** A poll is due, and has to wait for a cap. */
  onCapped(): void;
}

export interface PollContext {
  client: ProviderClient;
  caps: RequestCaps;
  /** The running pollers by `BatchFormat.key`. */
  pollers: Map<string, { siblings: Set<Poller<unknown>>; bisection: Bisection }>;
}

/**
 * Polls one feed at its interval, within the caps, and backs off while requests fail. A poll also requests the feeds
 * that can share its request, earliest due time first, so feeds that started at different times fall into one phase.
 */
export class Poller<T> implements BisectionMember {
  /** Set from when a poll has to wait for a cap until its result. */
  isCapped = false;
  /** It may be replaced by a definition that differs only in `fetch`. */
  feed: FeedDefinition<T>;
  private isStopped = false;
  private cancelWait: (() => void) | undefined;
  /** The open request that includes the feed. */
  private request: { abortController: AbortController; members: Poller<unknown>[] } | undefined;
  private timer: ReturnType<typeof setTimeout> | undefined;
  private dueAt = 0;
  /** Since when the next poll has waited for a cap. */
  private queuedAt: number | undefined;
  private lastDurationMs = 0;
  private failure: ProviderError | undefined;
  private failureCount = 0;
  /** Set while the provider refuses a request that has only this feed, or this feed in the request to which a bisection has isolated it. */
  private isRefusedAlone = false;
  /** Set if the last poll failed only as an item of a successful request for several feeds, which shows that the feed does not fail the others. */
  private hasFailedAsItem = false;
  private readonly bisection: Bisection;
  /** Includes this poller. */
  private readonly siblings: Set<Poller<unknown>>;
  private readonly context: PollContext;
  private readonly listener: PollListener<T>;

  constructor(context: PollContext, feed: FeedDefinition<T>, listener: PollListener<T>) {
    this.context = context;
    this.feed = feed;
    this.listener = listener;
    const shared = context.pollers.get(this.getBatchKey()) ?? { siblings: new Set(), bisection: new Bisection() };
    context.pollers.set(this.getBatchKey(), shared);
    this.siblings = shared.siblings.add(this);
    this.bisection = shared.bisection;
    this.schedule(0);
  }

  /**
   * Takes over the schedule of `previous`, which has polled the feed with other headers or secrets, and reports whether it did.
   * It does not after a refusal, which the new ones may end.
   */
  inheritSchedule({ feed, failure, failureCount, dueAt, lastDurationMs, queuedAt }: Poller<T>): boolean {
    if (failure?.kind === 'rejected' || feed.options.url !== this.feed.options.url || feed.pollIntervalMs !== this.feed.pollIntervalMs) return false;
    [this.failure, this.failureCount, this.lastDurationMs, this.queuedAt] = [failure, failureCount, lastDurationMs, queuedAt];
    this.schedule(Math.max(dueAt - performance.now(), 0));
    return true;
  }

  /** Returns the time until the next poll, or undefined while one is open or waits for a cap. */
  getNextPollDelayMs(): number | undefined {
    return this.timer === undefined ? undefined : Math.max(this.dueAt - performance.now(), 0);
  }

  /** Ends a backoff that network errors caused. The provider's `Retry-After` still holds. */
  handleOnline(): void {
    if (this.timer === undefined || this.failure?.kind !== 'failed' || this.failure.retryAfterMs > 0) return;
    this.failureCount = 0;
    this.schedule(Math.random() * 1000);
  }

  /** Moves the next poll, and so all later ones, ahead of the end of `lease`, unless the interval is too long to stay live anyway. */
  pollBefore(lease: Deadline): void {
    const delayMs = lease.getRemainingMs() - this.lastDurationMs - RENEWAL_MARGIN_MS;
    if (this.timer === undefined || this.failure || this.feed.pollIntervalMs >= FRESHNESS_BOUND_MS) return;
    if (delayMs >= RENEWAL_MARGIN_MS && performance.now() + delayMs < this.dueAt) this.schedule(delayMs);
  }

  scheduleRetry(failureCount: number): void {
    // The end of the open request schedules the next one.
    if (this.request) return;
    this.cancelPoll();
    this.schedule(failureCount > 0 ? this.getBackoffMs(failureCount) * (1 + Math.random() / 2) : 0);
  }

  reportFailure(error: ProviderError): void {
    if (this.isStopped) return;
    this.failure = error;
    this.isCapped = false;
    this.listener.onResult(error);
  }

  stop(): void {
    this.isStopped = true;
    this.cancelPoll();
    this.bisection.remove(this);
    if (this.request?.members.every((member) => member.isStopped)) this.request.abortController.abort();
    if (this.siblings.delete(this) && this.siblings.size === 0) this.context.pollers.delete(this.getBatchKey());
  }

  private getBatchKey(): string {
    return this.feed.format.batch?.key ?? '';
  }

  private cancelPoll(): void {
    this.cancelWait?.();
    clearTimeout(this.timer);
    this.timer = undefined;
  }

  private schedule(delayMs: number): void {
    clearTimeout(this.timer);
    this.dueAt = performance.now() + delayMs;
    this.timer = setTimeout(() => this.queuePoll(), delayMs);
  }

  private queuePoll(): void {
    this.timer = undefined;
    this.queuedAt ??= performance.now();
    this.cancelWait = this.context.caps.queuePoll(this.feed, () => void this.poll(), this.queuedAt, (delay) => this.handleDelay(delay));
    this.isCapped = this.queuedAt !== undefined;
    if (this.isCapped) this.listener.onCapped();
  }

  private handleDelay(delay: ProviderError): void {
    this.queuedAt = undefined;
    this.schedule(Math.ceil(delay.retryAfterMs));
    this.reportFailure(delay);
  }

  private getMaxFeedCount(): number {
    return this.isRefusedAlone ? 0 : this.bisection.getMaxFeedCount(this);
  }

  private getBackoffMs(failureCount: number): number {
    const { pollIntervalMs } = this.feed;
    return Math.max(Math.min(pollIntervalMs * 2 ** (failureCount - 1), MAX_BACKOFF_MS), pollIntervalMs);
  }

  /** Returns this poller, and the siblings that fit into its request. */
  private selectMembers(): Poller<unknown>[] {
    const members: Poller<unknown>[] = [this];
    const now = performance.now();
    const { format, options } = this.feed;
    if (!format.batch) return members;
    const maxFeedCount = this.getMaxFeedCount();
    let { weight } = format.batch;
    for (const sibling of [...this.siblings].sort((a, b) => a.dueAt - b.dueAt)) {
      if (members.length >= maxFeedCount) break;
      const isThrottled = sibling.failure?.retryAfterMs && sibling.dueAt > Math.max(now, this.dueAt) + 1;
      if (sibling === this || sibling.request || isThrottled || !hasEquivalentFetch(options, sibling.feed.options) || sibling.getMaxFeedCount() !== maxFeedCount) continue;
      const nextWeight = weight + (sibling.feed.format.batch?.weight ?? Infinity);
      if (nextWeight > 1 + WEIGHT_TOLERANCE) continue;
      weight = nextWeight;
      members.push(sibling);
    }
    return members;
  }

  private async poll(): Promise<void> {
    const request = { abortController: new AbortController(), members: this.selectMembers() };
    const { members, abortController } = request;
    for (const member of members) {
      member.cancelPoll();
      member.request = request;
      member.queuedAt = undefined;
      member.dueAt = Math.min(member.dueAt, performance.now());
    }
    const startedAt = performance.now();
    const sharing = members.length > 1 ? 'shared' : this.getMaxFeedCount() === Infinity ? 'single' : 'isolated';
    // One factor for all members keeps them in one request during a backoff.
    const backoffFactor = 1 + Math.random() / 2;
    let outcomes: Promise<DirectResult<unknown> | ProviderError>[];
    let error: ProviderError | undefined;
    try {
      outcomes = await fetchReadings(this.context.client, members.map(({ feed }) => feed), abortController.signal, () => this.context.caps.takeExtraToken(this.feed));
    } catch (thrown) {
      error = thrown as ProviderError;
      outcomes = members.map(() => Promise.resolve(thrown as ProviderError));
    }
    if (abortController.signal.aborted) return;
    const durationMs = performance.now() - startedAt;

    const running = members.filter((member) => !member.isStopped);
    // A feed that has left may have caused the refusal.
    const isOutdated = error?.isDivisible && running.length === 1 && members.length > 1;
    if (error) for (const member of members) member.request = undefined;
    if (isOutdated) {
      running[0]?.scheduleRetry(0);
    } else if (!this.bisection.handleResult(running, error, this.feed.pollIntervalMs)) {
      const finished = outcomes.map(async (outcome, index) => members[index]?.finishPoll(await outcome, startedAt, backoffFactor, error ? undefined : sharing));
      await finished[0];
      if (members.length === 1) error = this.failure;
    }
    this.listener.onRequestFinished(durationMs, error);
  }

  /** `sharing` is undefined if the request has failed as a whole. */
  private finishPoll(outcome: DirectResult<T> | ProviderError, startedAt: number, backoffFactor: number, sharing: Sharing | undefined): void {
    this.request = undefined;
    if (this.isStopped) return;
    const { pollIntervalMs } = this.feed;
    this.failure = outcome instanceof Error ? outcome : undefined;
    // The failures in shared requests cost nothing, so they do not lengthen the backoff of the feed's own.
    if (this.hasFailedAsItem && sharing !== 'shared' && sharing !== undefined) this.failureCount = 0;
    this.failureCount = this.failure ? this.failureCount + 1 : 0;
    // A call that uses up the gas fails a whole batch, but alone it is a revert in a successful request.
    this.isRefusedAlone = this.failure !== undefined && (this.failure.isDivisible || (sharing === 'isolated' && !this.hasFailedAsItem));
    this.hasFailedAsItem = this.failure !== undefined && sharing === 'shared';
    if (this.failure) {
      // After `Retry-After` the tabs are spread over one poll interval, which is their usual rate.
      const retryAfterMs = this.failure.retryAfterMs && this.failure.retryAfterMs + 2 * (backoffFactor - 1) * pollIntervalMs;
      this.schedule(Math.max(this.getBackoffMs(this.failureCount) * backoffFactor, retryAfterMs));
    } else {
      this.lastDurationMs = performance.now() - startedAt;
      this.schedule(startedAt + pollIntervalMs * ((outcome as DirectResult<T>).isRedirected ? REDIRECT_INTERVAL_FACTOR : 1) - performance.now());
    }
    this.isCapped = false;
    this.listener.onResult(outcome);
  }
}
