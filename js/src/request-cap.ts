const WINDOW_MS = 60_000;
/** A longer delay overflows setTimeout. */
const MAX_TIMER_DELAY_MS = 2 ** 31 - 1;

/**
 * Allows `perMinute` requests a minute, on average over many tabs, as core.requestCap does. The whole part is
 * a sliding window. The fraction f is one extra token every 1/f minutes, at a random phase, so a new tab has none.
 * Times are those of `performance.now`.
 */
export class RequestCap {
  perMinute = Infinity;
  /** The requests of the last minute that the whole part paid for. */
  private readonly sendTimes: number[] = [];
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
    } else {
      this.sendTimes.push(now);
    }
  }

  private getWholeTokenTime(reservedCount: number): number {
    const expiredAt = performance.now() - WINDOW_MS;
    while ((this.sendTimes[0] ?? Infinity) <= expiredAt) this.sendTimes.shift();
    const tokenCount = Math.floor(this.perMinute) - reservedCount;
    return this.sendTimes.length < tokenCount ? -Infinity : (this.sendTimes[this.sendTimes.length - tokenCount] ?? Infinity) + WINDOW_MS;
  }

  private getExtraTokenTime(since: number): number {
    const { extraAt, extraPeriodMs } = this;
    return extraAt >= since ? extraAt : extraAt + Math.ceil((since - extraAt) / extraPeriodMs) * extraPeriodMs;
  }
}

/** What the caps need to know about a feed. */
export interface CappedFeed {
  readonly key: string;
  readonly options: { readonly scope: 'public' | 'private'; readonly maxRequestsPerMinute?: number; readonly chainId?: number };
}

/** Returns a key that is equal for the feeds that share a cap, as provider.Source.GetCapKey does. All chains have the same default source keys. */
export function getCapKey({ key, options: { maxRequestsPerMinute, chainId = 0 } }: CappedFeed): string {
  return maxRequestsPerMinute === undefined ? key : `${key} ${chainId} ${Math.floor(maxRequestsPerMinute * 1e9)}`;
}

interface SourceCap {
  cap: RequestCap;
  /** Until then polls leave the next token to a `fetchDirect` that was refused. */
  heldUntil: number;
}

interface WaitingPoll {
  feed: CappedFeed;
  since: number;
  start(): void;
}

/** The caps of the sources and of the remote configuration. Every request of the page, in any mode, passes here. */
export class RequestCaps {
  /** Covers all public sources together, except in `fetchDirect`. */
  readonly tabWide = new RequestCap();
  private readonly sources = new Map<string, SourceCap>();
  private readonly waitingPolls = new Set<WaitingPoll>();
  private timer: ReturnType<typeof setTimeout> | undefined;
  /** Called for each request that the mesh engine did not decide on, and must count too. */
  private readonly onCharge: (key: string, isTabWide: boolean) => void;

  constructor(onCharge: (key: string, isTabWide: boolean) => void) {
    this.onCharge = onCharge;
  }

  setTabWideLimit(perMinute: number): void {
    this.tabWide.setLimit(perMinute);
    this.startPolls();
  }

  /** Counts one poll and calls `start`, as soon as the caps allow it, in order of `since`, the start of its wait. Returns the function that cancels the wait. */
  queuePoll(feed: CappedFeed, start: () => void, since = performance.now()): () => void {
    const poll = { feed, since, start };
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
    if (tokenTime > now) throw new Error(`source "${feed.key}" has reached maxRequestsPerMinute, ${source.cap.perMinute}`);
    source.cap.charge(now - WINDOW_MS);
    this.reportCharge(feed, false);
    this.startPolls();
  }

  /**
   * Counts one request of the mesh engine, or throws. The engine applies the same caps with its own
   * extra tokens, so this refuses only what a new Worker does not know of the last minute.
   */
  takeMeshToken(feed: CappedFeed): void {
    const caps = this.listCaps(feed);
    const now = performance.now();
    const reached = caps.find((cap) => Number.isInteger(cap.perMinute) && cap.getTokenTime(now) > now);
    if (reached) throw new Error(`source "${feed.key}" has reached maxRequestsPerMinute, ${reached.perMinute}`);
    for (const cap of caps) cap.charge(now);
  }

  /** Counts the second request of a poll, or throws. */
  takeExtraToken(feed: CappedFeed): void {
    this.takeMeshToken(feed);
    this.reportCharge(feed, true);
  }

  /** Counts a request that has been sent without a token. */
  chargeExtraRequest(feed: CappedFeed): void {
    for (const cap of this.listCaps(feed)) cap.charge(performance.now());
    this.reportCharge(feed, true);
  }

  private getSource(feed: CappedFeed): SourceCap {
    const key = getCapKey(feed);
    const source = this.sources.get(key) ?? { cap: new RequestCap(feed.options.maxRequestsPerMinute), heldUntil: 0 };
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
      const { feed, since } = poll;
      const { cap, heldUntil } = this.getSource(feed);
      const tabWideTime = feed.options.scope === 'public' ? this.tabWide.getTokenTime(since) : 0;
      const tokenTime = Math.max(cap.getTokenTime(since, countReservedTokens(cap)), heldUntil, tabWideTime);
      if (tokenTime > now) {
        nextTime = Math.min(nextTime, tokenTime);
        continue;
      }
      for (const charged of this.listCaps(feed)) charged.charge(since);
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

/** Polls and the mesh leave a tenth of a source's cap to `fetchDirect`, and at least one token of two or more. */
function countReservedTokens({ perMinute }: RequestCap): number {
  return perMinute < 2 || perMinute === Infinity ? 0 : Math.max(Math.floor(perMinute / 10), 1);
}
