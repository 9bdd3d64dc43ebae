// internal/refclock for a page, which measures UTC by the Date header of its own origin.
import { readCacheHeaders } from './direct/headers.ts';
import { toError, withTimeout } from './errors.ts';
import { fetchFresh, type UtcOffsets } from './fresh-fetch.ts';
import { DRIFT_DIVISOR, RESOLUTION } from './lease/shortfall.ts';
import { isPageControlled } from './service-worker.ts';

/** The width of the bounds, beyond a round trip, at which a series of samples ends. */
const TARGET_WIDTH_MS = 200;
/** A series that slow responses have left wider than this is repeated, with a backoff from MIN_REPEAT_DELAY_MS. */
const MAX_FINAL_WIDTH_MS = 500;
const MIN_REPEAT_DELAY_MS = 5000;
const MAX_SAMPLE_COUNT = 10;
/** A path of the page's origin that no service worker has a route or a copy for. */
const UNUSED_PATH = '/_fetchmesh-clock';
const REQUEST_TIMEOUT_MS = 10_000;
/** How long a value waits for the first sample, so that it need not show as stale first. */
const MAX_WAIT_MS = 2000;
/** It keeps the drift that the bounds allow for at 60 ms. */
const REFRESH_INTERVAL_MS = 600_000;
/** This many failures in a row have tried every method. */
const REPORTED_FAILURE_COUNT = 3;
const MIN_RETRY_DELAY_MS = 250;
const MAX_RETRY_DELAY_MS = 60_000;
/** A server that has answered before a sleep most likely lacks only the network, whose return fires no event behind a router. */
const MAX_RESUME_RETRY_DELAY_MS = 2000;
/** The wall clock gaining this much on the monotonic clock means that the device slept. */
const SLEEP_THRESHOLD_MS = 1000;
/** Two clocks that differ by more than this cannot both be UTC. */
const MAX_DISAGREEMENT_MS = 5000;

const getWallOffset = (): number => Date.now() - performance.now();

/** Bounds UTC by samples that come from neither a provider's data nor the device's wall clock. */
export class ReferenceClock {
  private bounds: (UtcOffsets & { sampledAt: number }) | undefined;
  /** The least `getWallOffset` since the last sample or sleep. What the wall clock has gained on it may be a short sleep. */
  private wallOffset = getWallOffset();
  private roundTripMs = 0;
  /** The number of responses whose Date may have been that of a stored copy, and whether the last was one. */
  private ambiguousCount = 0;
  private isAmbiguous = false;
  /** Set once Date has advanced, or has come with a response that no cache stores. */
  private isDateCurrent = false;
  private lastDate = 0;
  /** Set if a service worker may answer the page's own path itself, or fail every method but GET. */
  private isPathIntercepted = false;
  private sampleCount = 0;
  /** The time to the next series, or zero unless the last one ended wider than MAX_FINAL_WIDTH_MS. */
  private repeatDelayMs = 0;
  private failureCount = 0;
  private hasAnswered = false;
  /** Why the last request failed. */
  private failure: Error | undefined;
  /** Set once a provider's time has needed the clock. */
  private isNeeded = false;
  /** Set once the application knows why feeds are not live, until the bounds are lost or found again. */
  private hasReportedError = false;
  private isRunning = false;
  private request: AbortController | undefined;
  private singleMeasurement: Promise<void> | undefined;
  private timer: ReturnType<typeof setTimeout> | undefined;
  private readonly waiters: (() => void)[] = [];
  private readonly url: string | undefined;
  private readonly onChange: () => void;
  private readonly onError: (error: Error) => void;

  /** `onChange` follows each sample. Without `url` the page's own path is requested. */
  constructor(url: string | undefined, onChange: () => void, onError: (error: Error) => void) {
    this.url = url;
    this.onChange = onChange;
    this.onError = onError;
  }

  /** Starts or stops the requests. The bounds remain. */
  setRunning(isRunning: boolean): void {
    if (isRunning === this.isRunning) return;
    this.isRunning = isRunning;
    this.cancelSample();
    this.releaseWaiters();
    if (this.isNarrow()) this.schedule((this.bounds?.sampledAt ?? 0) + this.getRefreshDelay() - performance.now());
    else this.refresh();
  }

  /** Starts a series of samples unless the bounds are narrow. It follows a change of the network or of the timers' precision. */
  refresh(): void {
    if (this.isNarrow() || this.request || !this.isRunning) return;
    this.sampleCount = this.failureCount = 0;
    void this.addSample();
  }

  /** Discards the bounds and requests new ones if the device has slept. Returns the longest shorter sleep that the bounds may lack. */
  detectSleep(): number {
    const wallOffset = getWallOffset();
    this.wallOffset = Math.min(this.wallOffset, wallOffset);
    if (wallOffset - this.wallOffset > SLEEP_THRESHOLD_MS) {
      this.wallOffset = wallOffset;
      this.bounds = this.failure = undefined;
      this.cancelSample();
      this.refresh();
    }
    return wallOffset - this.wallOffset;
  }

  /** Returns undefined before the first sample, and from a sleep until the next one. */
  getOffsets(): UtcOffsets | undefined {
    const gainMs = this.detectSleep();
    if (!this.bounds) return undefined;
    const drift = (performance.now() - this.bounds.sampledAt) / DRIFT_DIVISOR;
    return { minOffset: this.bounds.minOffset - drift, maxOffset: this.bounds.maxOffset + drift + gainMs };
  }

  /** Returns undefined unless the first usable bounds are about to arrive. The promise then waits for them, for up to MAX_WAIT_MS. */
  waitForSample(): Promise<void> | undefined {
    if (!this.isSamplePending()) return undefined;
    return withTimeout('the sample', MAX_WAIT_MS, new Promise<void>((resolve) => this.waiters.push(resolve))).catch(() => undefined);
  }

  /** Returns the bounds for a single use. Without them it waits for a sample, which it requests if the clock is stopped. */
  async measureOffsets(): Promise<UtcOffsets | undefined> {
    if (this.isRunning) await this.waitForSample();
    else if (this.isWide()) await (this.singleMeasurement ??= this.measureOnce().finally(() => (this.singleMeasurement = undefined)));
    // Starting the clock cancels the single measurement.
    if (!this.bounds) await this.waitForSample();
    return this.getOffsets();
  }

  /** Reports an error if the clock is why a feed whose latest provider time is `providerTime`, in Unix milliseconds or zero, cannot be live. */
  checkProviderTime(providerTime: number): void {
    this.isNeeded = true;
    const offsets = this.getOffsets();
    if (!offsets || this.isWide()) return this.reportFailure();
    const now = performance.now();
    const leadMs = providerTime - now - offsets.maxOffset;
    const lagMs = now + offsets.minOffset - Math.max(providerTime, Date.now());
    if (leadMs > 2 * RESOLUTION) {
      this.reportError(`is ${Math.round(leadMs)} ms behind a provider's timestamp, so one of the two is not UTC`);
    } else if (lagMs > MAX_DISAGREEMENT_MS && Math.abs(providerTime - Date.now()) <= MAX_DISAGREEMENT_MS) {
      this.reportError(`is ${Math.round(lagMs)} ms ahead of both a provider's timestamp and this device`);
    }
  }

  /** Sends one request. Any HTTP status will do. */
  async requestHeaders(method: 'GET' | 'HEAD' | 'OPTIONS', signal: AbortSignal): Promise<Pick<Response, 'headers' | 'type'>> {
    if (this.url === undefined && !/^https?:$/.test(location.protocol)) throw new Error(`a ${location.protocol} page has no server`);
    const response = await fetchFresh(this.getUrl(), { method, signal, isStatusIgnored: true });
    response.body?.cancel().catch(() => undefined);
    return response;
  }

  /** The page's query may hold a token that works once. */
  private getUrl(): string {
    return this.url ?? location.origin + (this.isPathIntercepted ? UNUSED_PATH : location.pathname);
  }

  private getWidth(): number {
    const offsets = this.getOffsets();
    return offsets ? offsets.maxOffset - offsets.minOffset : Infinity;
  }

  private isNarrow(): boolean {
    return this.getWidth() <= this.roundTripMs + TARGET_WIDTH_MS;
  }

  /** Reports whether the bounds are missing, or wider than those of any response that no cache has kept. */
  private isWide(): boolean {
    return this.getWidth() > 2 * RESOLUTION + this.roundTripMs;
  }

  /** The second sample is the OPTIONS that follows a response which a cache may have kept. */
  private async measureOnce(): Promise<void> {
    await this.addSample();
    if (this.isAmbiguous && !this.isRunning) await this.addSample();
  }

  private cancelSample(): void {
    clearTimeout(this.timer);
    this.request?.abort();
    this.request = undefined;
  }

  private schedule(delayMs: number): void {
    clearTimeout(this.timer);
    if (this.isRunning) this.timer = setTimeout(() => void this.addSample(), delayMs);
  }

  /** Schedules a request, after at least `minDelayMs`, that reaches the server when its Date changes by the middle of the bounds. Either Date then halves them. */
  private scheduleBisection(minDelayMs: number): void {
    const offsets = this.getOffsets();
    if (!offsets || this.isWide()) return this.schedule(minDelayMs);
    const arrival = performance.now() + minDelayMs + (offsets.minOffset + offsets.maxOffset + this.roundTripMs) / 2;
    this.schedule(minDelayMs + RESOLUTION - (arrival % RESOLUTION));
  }

  private async addSample(): Promise<void> {
    this.detectSleep();
    this.cancelSample();
    const request = (this.request = new AbortController());
    // No cache stores the response to OPTIONS, so one such sample usually shows whether the Date of a cached HEAD is current. A server may also fail only one method.
    const isCached = this.isAmbiguous || this.ambiguousCount > 1;
    const method = isCached === (this.failureCount % 2 === 0) ? 'OPTIONS' : this.isPathIntercepted ? 'GET' : 'HEAD';
    const [sentAt, sentAtWallMs] = [performance.now(), Date.now()];
    const outcome = await withTimeout('the request', REQUEST_TIMEOUT_MS, this.requestHeaders(method, request.signal)).catch(toError);
    const known = this.getOffsets();
    // A sleep during the request has replaced it.
    if (this.request !== request) return;
    this.cancelSample();
    if (outcome instanceof Error) return this.handleFailure(outcome);
    const { date, ageMs, ageBoundMs } = readCacheHeaders(outcome.headers);
    if (date === undefined) return this.handleFailure(new Error(`the response has no Date header${outcome.type === 'cors' ? ' that Access-Control-Expose-Headers lists' : ''}`));

    const now = performance.now();
    this.roundTripMs = Math.max(now - sentAt, Date.now() - sentAtWallMs);
    const sample = { minOffset: date - now, maxOffset: date + RESOLUTION + this.roundTripMs - now };
    const isOld = known !== undefined && sample.maxOffset < known.minOffset;
    // Some caches send the Date of the stored copy, and others the current one. Some send no Age.
    const isUncached = method === 'OPTIONS' && !ageMs;
    const isAgeRefuted = known !== undefined && !isOld && date + (ageMs ?? 0) - RESOLUTION > now + known.maxOffset;
    const maxAgeMs = isUncached || isAgeRefuted ? 0 : (ageBoundMs ?? 0);
    this.isAmbiguous = maxAgeMs > 0 || (isOld && !isUncached);
    if (this.isAmbiguous) this.ambiguousCount++;
    this.isDateCurrent ||= !this.isAmbiguous && (isUncached || (known !== undefined && date !== this.lastDate));
    if (!this.isAmbiguous || !isOld) this.mergeSample({ ...sample, maxOffset: sample.maxOffset + maxAgeMs }, known);
    [this.lastDate, this.failure, this.failureCount, this.hasAnswered] = [date, undefined, 0, true];
    this.scheduleNextSample();
    this.onChange();
    this.releaseWaiters();
  }

  /** Of two samples that contradict each other, only the newer can be repeated. */
  private mergeSample(sample: UtcOffsets, known: UtcOffsets | undefined): void {
    const overlap = known && { minOffset: Math.max(sample.minOffset, known.minOffset), maxOffset: Math.min(sample.maxOffset, known.maxOffset) };
    const isConsistent = overlap !== undefined && overlap.minOffset <= overlap.maxOffset;
    this.bounds = { ...(isConsistent ? overlap : sample), sampledAt: performance.now() };
    this.hasReportedError &&= isConsistent;
    this.wallOffset = getWallOffset();
  }

  private getRefreshDelay(): number {
    return Math.min(this.repeatDelayMs || Infinity, REFRESH_INTERVAL_MS);
  }

  private scheduleNextSample(): void {
    const isConfirmed = this.isDateCurrent && !this.isAmbiguous;
    if (++this.sampleCount >= MAX_SAMPLE_COUNT || (isConfirmed && this.isNarrow())) {
      this.sampleCount = 0;
      this.repeatDelayMs = !this.isAmbiguous && this.getWidth() > MAX_FINAL_WIDTH_MS ? Math.max(2 * this.repeatDelayMs, MIN_REPEAT_DELAY_MS) : 0;
      this.scheduleBisection(this.getRefreshDelay());
    } else if (this.isNarrow()) {
      // Samples within one second also agree with a stored Date that no header reveals.
      this.schedule(this.isAmbiguous ? 0 : RESOLUTION + this.roundTripMs);
    } else {
      this.scheduleBisection(0);
    }
  }

  private handleFailure(failure: Error): void {
    this.isPathIntercepted ||= this.url === undefined && isPageControlled();
    this.failure = failure;
    const maxDelayMs = this.hasAnswered && !this.bounds ? MAX_RESUME_RETRY_DELAY_MS : MAX_RETRY_DELAY_MS;
    this.schedule(Math.min(MIN_RETRY_DELAY_MS * 2 ** this.failureCount++, maxDelayMs) * (1 + Math.random() / 2));
    if (this.isWide()) this.reportFailure();
    this.releaseWaiters();
  }

  private isSamplePending(): boolean {
    return this.isWide() && this.isRunning && !this.failure && (this.sampleCount === 1 || (this.sampleCount === 0 && this.request !== undefined));
  }

  private releaseWaiters(): void {
    if (!this.isSamplePending()) for (const resolve of this.waiters.splice(0)) resolve();
  }

  private reportFailure(): void {
    // An offline page has its own stale reason.
    if (!this.isNeeded || !navigator.onLine || this.isSamplePending()) return;
    if (this.failure && this.failureCount >= REPORTED_FAILURE_COUNT) this.reportError(`is unavailable: ${this.failure.message}`, this.failure);
    else if (!this.failure && this.isAmbiguous) this.reportError('is unavailable: a cache answers every request');
  }

  private reportError(problem: string, cause?: Error): void {
    if (this.hasReportedError) return;
    this.hasReportedError = true;
    const advice = 'Feeds with timestamps cannot be live without it: set clockUrl to a URL whose responses have a correct Date header';
    this.onError(new Error(`the reference clock at ${this.url ?? "the page's origin"} ${problem}. ${advice}`, { cause }));
  }
}
