import type { ProviderError } from './direct/provider-error.ts';
import type { FeedDefinition } from './sources/feed-definition.ts';

const WINDOW_MS = 60_000;
/** A longer delay overflows setTimeout. */
const MAX_TIMER_DELAY_MS = 2 ** 31 - 1;
/** A token that is kept for a redirect is free again after the timeout of its request. */
const REDIRECT_TIMEOUT_MS = 15_000;

/**
 * Allows `perMinute` requests a minute, on average over many tabs, as core.requestCap does. The whole part is
 * a sliding window. The fraction f is one extra token every 1/f minutes, at a random phase, so a new tab has none.
 * Times are those of `performance.now`.
 */
export class RequestCap {
  perMinute = Infinity;
  /** The open requests that may be redirected. The browser follows a redirect by itself, so each keeps a whole token. */
  openCount = 0;
  /** The requests of the last minute that the whole part paid for. */
  private readonly sendTimes: number[] = [];
  /** The other requests of the last minute. */
  private readonly extraSendTimes: number[] = [];
  /** When the next unused extra token is issued. */
  private extraAt = Infinity;
  private extraPeriodMs = Infinity;

  constructor(perMinute = Infinity) {
    this.setLimit(perMinute);
  }

  setLimit(perMinute: number): void {
    if (perMinute === this.perMinute) return;
    this.perMinute = perMinute;
    this.extraPeriodMs = WINDOW_MS / (perMinute % 1 || 0);
    this.extraAt = performance.now() + (1 - Math.random()) * this.extraPeriodMs;
  }

  /** Returns the earliest time of a request that leaves `reservedCount` whole tokens, or uses an extra one issued from `since` on. */
  getTokenTime(since: number, reservedCount = 0): number {
    return Math.min(this.getWholeTokenTime(reservedCount), this.getExtraTokenTime(since));
  }

  /** Counts a request. Without a token it uses up the next extra one. */
  charge(since: number): void {
    if (this.perMinute === Infinity) return;
    const now = performance.now();
    const extraAt = this.getExtraTokenTime(since);
    if (extraAt <= now || (extraAt < Infinity && this.getWholeTokenTime(0) > now)) {
      this.extraAt = Math.min(Math.max(extraAt, now - WINDOW_MS), now + this.extraPeriodMs) + this.extraPeriodMs;
      removeExpiredTimes(this.extraSendTimes).push(now);
    } else {
      this.sendTimes.push(now);
    }
  }

  /** Returns how many more requests the whole part of `perMinute` and one extra token allow in the last minute. */
  countFreeTokens(perMinute = this.perMinute): number {
    return Math.ceil(perMinute) - removeExpiredTimes(this.sendTimes).length - removeExpiredTimes(this.extraSendTimes).length;
  }

  /** Returns the tokens that a request leaves for its own redirect, besides `reservedCount`. A cap that could never pay for both still lets it start. */
  countRedirectTokens(isRedirected: boolean | undefined, reservedCount = 0): number {
    return Number(isRedirected === true && this.perMinute - reservedCount >= 2);
  }

  private getWholeTokenTime(reservedCount: number): number {
    removeExpiredTimes(this.sendTimes);
    const tokenCount = Math.floor(this.perMinute) - reservedCount;
    return this.sendTimes.length < tokenCount ? -Infinity : (this.sendTimes[this.sendTimes.length - tokenCount] ?? Infinity) + WINDOW_MS;
  }

  private getExtraTokenTime(since: number): number {
    const { extraAt, extraPeriodMs } = this;
    return extraAt >= since ? extraAt : extraAt + Math.ceil((since - extraAt) / extraPeriodMs) * extraPeriodMs;
  }
}

function removeExpiredTimes(times: number[]): number[] {
  const expiredAt = performance.now() - WINDOW_MS;
  while ((times[0] ?? Infinity) <= expiredAt) times.shift();
  return times;
}

/** What the caps need to know about a feed. */
export interface CappedFeed {
  readonly key: string;
  readonly options: { readonly scope: 'public' | 'private'; readonly maxRequestsPerMinute?: number; readonly chainId?: number };
  readonly format?: { readonly stream?: unknown };
}

/** Returns a key that is equal for the feeds that share a cap, as provider.Source.GetCapKey does. All chains have the same default source keys. */
export function getCapKey({ key, options: { maxRequestsPerMinute, chainId = 0 } }: CappedFeed): string {
  return maxRequestsPerMinute === undefined ? key : `${key} ${chainId} ${Math.floor(maxRequestsPerMinute * 1e9)}`;
}

interface SourceCap {
  cap: RequestCap;
  /** Until then polls leave the next token to a `fetchDirect` that was refused. */
  heldUntil: number;
  /** Whether the last response was redirected. Undefined before the first one. */
  isRedirected?: boolean;
  /** For each open request that may be redirected, the function that frees its tokens. */
  readonly releases: Set<() => void>;
}

interface WaitingPoll<Feed> {
  feed: Feed;
  since: number;
  start(): void;
  onDelay: ((delay: ProviderError) => void) | undefined;
}

/** The caps of the sources and of the remote configuration, and the providers' `Retry-After`. Every request of the page, in any mode, passes here when it is sent. */
export class RequestCaps<Feed extends CappedFeed = FeedDefinition> {
  /** Covers all public sources together, except in `fetchDirect`. */
  readonly tabWide = new RequestCap();
  private readonly sources = new Map<string, SourceCap>();
  private readonly waitingPolls = new Set<WaitingPoll<Feed>>();
  private timer: ReturnType<typeof setTimeout> | undefined;
  /** The requests of the mesh engine that wait to learn whether open ones are redirected. */
  private readonly meshWaiters: (() => void)[] = [];
  /** Called for each request that the mesh engine did not decide on, and must count too. */
  private readonly onCharge: (key: string, isTabWide: boolean) => void;
  /** Returns the failure whose `Retry-After` has not ended for a feed, with the remaining time. */
  private readonly getDelay: (feed: Feed) => ProviderError | undefined;

  constructor(onCharge: (key: string, isTabWide: boolean) => void, getDelay: (feed: Feed) => ProviderError | undefined) {
    this.onCharge = onCharge;
    this.getDelay = getDelay;
  }

  setTabWideLimit(perMinute: number): void {
    this.tabWide.setLimit(perMinute);
    this.startPolls();
  }

  /**
   * Counts one poll or connection and calls `start`, as soon as the caps and `Retry-After` allow it, in order of `since`, the start of its wait.
   * With `onDelay`, a `Retry-After` ends the wait with that call instead. Returns the function that cancels the wait.
   */
  queuePoll(feed: Feed, start: () => void, since = performance.now(), onDelay?: (delay: ProviderError) => void): () => void {
    const poll = { feed, since, start, onDelay };
    this.waitingPolls.add(poll);
    this.startPolls();
    return () => {
      if (this.waitingPolls.delete(poll) && this.waitingPolls.size === 0) clearTimeout(this.timer);
    };
  }

  /** Counts one request of `fetchDirect`, or throws if the source's cap has no token. */
  takeDirectToken(feed: CappedFeed): void {
    const source = this.getSource(feed);
    const now = performance.now();
    const tokenTime = source.cap.getTokenTime(now - WINDOW_MS);
    source.heldUntil = tokenTime > now && countReservedTokens(source.cap) === 0 ? tokenTime + WINDOW_MS : 0;
    if (tokenTime > now) throw buildCapError(feed, source.cap);
    source.cap.charge(now - WINDOW_MS);
    this.reportCharge(feed, false);
    this.startPolls();
  }

  /**
   * Counts one request of the mesh engine, or throws. The engine applies the same caps, and its extra tokens have
   * another phase than the page's, so this refuses only what a new Worker does not know of the last minute.
   * `tabWideLimit` is the engine's, which another tab may have read from a later remote configuration.
   */
  takeMeshToken(feed: CappedFeed, tabWideLimit?: number): void {
    const reached = this.listCaps(feed).find((cap) => this.countMeshTokens(feed, cap, tabWideLimit) <= 0);
    if (reached) throw buildCapError(feed, reached);
    for (const cap of this.listCaps(feed)) cap.charge(performance.now());
    this.reserveRedirect(feed);
  }

  /** Returns a promise if the tokens for a request of the mesh engine are kept for the redirects of open requests. It resolves when one of those ends. */
  waitForRedirects(feed: CappedFeed, tabWideLimit?: number): Promise<void> | undefined {
    const isWaiting = this.listCaps(feed).some((cap) => cap.openCount > 0 && this.countMeshTokens(feed, cap, tabWideLimit) <= cap.openCount);
    return isWaiting ? new Promise((resolve) => this.meshWaiters.push(resolve)) : undefined;
  }

  /** Takes in the end of a request, after its redirect has been counted. `isRedirected` is undefined if it had no response. */
  finishRequest(feed: CappedFeed, isRedirected: boolean | undefined): void {
    const source = this.getSource(feed);
    source.isRedirected = isRedirected ?? source.isRedirected;
    const [release] = source.releases;
    release?.();
  }

  /** Counts the second request of a poll, or throws. */
  takeExtraToken(feed: Feed): void {
    const error = this.getDelay(feed) ?? this.findCapError(feed);
    if (error) throw error;
    this.chargeExtraRequest(feed);
  }

  /** Counts a version that a stream has delivered. Throws if a cap had no token for it, so that the connection ends. */
  chargeStreamVersion(feed: CappedFeed): void {
    const error = this.findCapError(feed);
    this.chargeExtraRequest(feed);
    if (error) throw error;
  }

  /** Counts a request that has been sent without a token. */
  chargeExtraRequest(feed: CappedFeed): void {
    for (const cap of this.listCaps(feed)) cap.charge(performance.now() - WINDOW_MS);
    this.reportCharge(feed, true);
  }

  private countMeshTokens(feed: CappedFeed, cap: RequestCap, tabWideLimit: number | undefined): number {
    return cap.countFreeTokens(cap === this.tabWide ? tabWideLimit : undefined) - cap.countRedirectTokens(this.getSource(feed).isRedirected);
  }

  /** Keeps a token of each cap for a request that starts, unless its source is known to answer without a redirect. */
  private reserveRedirect(feed: CappedFeed): void {
    const { isRedirected, releases } = this.getSource(feed);
    const caps = this.listCaps(feed).filter(({ perMinute }) => perMinute < Infinity);
    if (isRedirected === false || feed.format?.stream || caps.length === 0) return;
    const release = (): void => {
      releases.delete(release);
      clearTimeout(timer);
      for (const cap of caps) cap.openCount--;
      for (const resolve of this.meshWaiters.splice(0)) resolve();
      this.startPolls();
    };
    const timer = setTimeout(release, REDIRECT_TIMEOUT_MS);
    releases.add(release);
    for (const cap of caps) cap.openCount++;
  }

  private findCapError(feed: CappedFeed): Error | undefined {
    const now = performance.now();
    const reached = this.listCaps(feed).find((cap) => cap.getTokenTime(now - WINDOW_MS) > now);
    return reached && buildCapError(feed, reached);
  }

  private getSource(feed: CappedFeed): SourceCap {
    const key = getCapKey(feed);
    const source = this.sources.get(key) ?? { cap: new RequestCap(feed.options.maxRequestsPerMinute), heldUntil: 0, releases: new Set() };
    this.sources.set(key, source);
    return source;
  }

  private listCaps(feed: CappedFeed): RequestCap[] {
    const { cap } = this.getSource(feed);
    return feed.options.scope === 'public' ? [cap, this.tabWide] : [cap];
  }

  private reportCharge(feed: CappedFeed, isTabWide: boolean): void {
    const isCapped = feed.options.maxRequestsPerMinute !== undefined || (isTabWide && this.tabWide.perMinute < Infinity);
    if (isCapped && feed.options.scope === 'public') this.onCharge(getCapKey(feed), isTabWide);
  }

  private startPolls(): void {
    const now = performance.now();
    let nextTime = Infinity;
    for (const poll of [...this.waitingPolls].sort((a, b) => a.since - b.since)) {
      if (!this.waitingPolls.has(poll)) continue;
      const { feed, since, onDelay } = poll;
      const delay = this.getDelay(feed);
      if (delay && onDelay) {
        this.waitingPolls.delete(poll);
        onDelay(delay);
        continue;
      }
      const { cap, heldUntil, isRedirected } = this.getSource(feed);
      const getTokenTime = (limited: RequestCap, reservedCount: number): number => limited.getTokenTime(since, reservedCount + limited.openCount + limited.countRedirectTokens(isRedirected, reservedCount));
      const tabWideTime = feed.options.scope === 'public' ? getTokenTime(this.tabWide, 0) : 0;
      const tokenTime = Math.max(getTokenTime(cap, countReservedTokens(cap)), heldUntil, tabWideTime, now + (delay?.retryAfterMs ?? 0));
      if (tokenTime > now) {
        nextTime = Math.min(nextTime, tokenTime);
        continue;
      }
      for (const charged of this.listCaps(feed)) charged.charge(since);
      this.reserveRedirect(feed);
      this.reportCharge(feed, true);
      this.waitingPolls.delete(poll);
      // It may cancel the waits of other polls, whose feeds it requests too.
      poll.start();
    }
    clearTimeout(this.timer);
    if (this.waitingPolls.size === 0) return;
    if (nextTime < Infinity) this.timer = setTimeout(() => this.startPolls(), Math.min(Math.ceil(nextTime - now), MAX_TIMER_DELAY_MS));
  }
}

function buildCapError({ key }: CappedFeed, { perMinute }: RequestCap): Error {
  return new Error(`source "${key}" has reached maxRequestsPerMinute, ${perMinute}`);
}

/** Polls and the mesh leave a tenth of a source's cap to `fetchDirect`, and at least one token of two or more. */
function countReservedTokens({ perMinute }: RequestCap): number {
  return perMinute < 2 || perMinute === Infinity ? 0 : Math.max(Math.floor(perMinute / 10), 1);
}
