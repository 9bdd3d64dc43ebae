// One stream of direct mode. It dates messages by the rules of internal/core/streaming and internal/provider/connection.go.
import { areBytesEqual } from '../bytes.ts';
import { toError } from '../errors.ts';
import type { UtcOffsets } from '../fresh-fetch.ts';
import { getMaxInterval } from '../lease/contract.ts';
import { FRESHNESS_BOUND_MS } from '../lease/evidence.ts';
import type { ProviderClient } from '../provider-client.ts';
import { isWebSocketUrl } from '../sources/endpoint.ts';
import type { FeedDefinition, Reading, StreamEvent, StreamFormat, StreamReading } from '../sources/feed-definition.ts';
import { readStream } from '../stream-socket.ts';
import { EventParser } from './event-parser.ts';
import { classifyStatus, ProviderError } from './provider-error.ts';
import { parseRetryAfter } from './retry-after.ts';

const OPEN_TIMEOUT_MS = 5000;
const HEARTBEAT_INTERVAL_MS = 2000;
/** What a message may be later than its interval. */
const SILENCE_MARGIN_MS = 1500;
/** Applies to a stream with no heartbeats and no declared interval. */
const MAX_SILENCE_MS = 60_000;
/** The lag of the data that does not date the heartbeats, the most that a provider's clock may be ahead, and the longest transit. */
const TOLERANCE_MS = 1000;
const HEARTBEAT_DRIFT_FACTOR = 1.01;
const MAX_OPEN_PING_COUNT = 64;

/** A feed's latest value, and a `performance.now()` at which it was the provider's latest. */
export interface StreamValue {
  reading: Reading;
  currentAt: number;
}

export interface ConnectionListener {
  /** `isNew` marks a version that the connection did not have, which is a paid request. It may throw to end the connection. */
  onValue(index: number, value: StreamValue, isNew: boolean): void;
  onItemError(index: number, error: ProviderError): void;
  /** Returns the bounds of the reference clock, or undefined without one. */
  getOffsets(): UtcOffsets | undefined;
}

export class StreamConnection {
  /** A feed has no entry before its first value and after a failure, so no heartbeat confirms it. */
  private readonly values = new Map<number, StreamValue & { versionAt: number }>();
  private readonly controller = new AbortController();
  private readonly pingTimes: number[] = [];
  private startedAt = 0;
  /** A time until which the connection has delivered everything. */
  private currentAt = 0;
  /** The age of the last dated version on arrival. */
  private lagMs = 0;
  private lastDate = -Infinity;
  private wasCurrent = false;
  /** The latest time at which the last heartbeat can have arrived if it was not delayed. */
  private heartbeatAt = 0;
  private transitMs = 0;
  private hasHeartbeats = false;
  private isReady = false;
  private send: (text: string) => void = () => undefined;
  private timeout: ReturnType<typeof setTimeout> | undefined;
  private pingTimer: ReturnType<typeof setInterval> | undefined;
  private readonly client: ProviderClient;
  private readonly feeds: readonly FeedDefinition[];
  private readonly first: FeedDefinition;
  private readonly stream: StreamFormat;
  private readonly listener: ConnectionListener;

  /** `feeds` have a stream, and one `BatchFormat.key` if there are several. */
  constructor(client: ProviderClient, feeds: readonly FeedDefinition[], listener: ConnectionListener) {
    this.client = client;
    this.feeds = feeds;
    this.first = feeds[0] as FeedDefinition;
    this.stream = this.first.format.stream as StreamFormat;
    this.listener = listener;
  }

  /** Opens the connection, and resolves with the error that has ended it. */
  async run(): Promise<ProviderError> {
    const { signal } = this.controller;
    const { format } = this.first;
    try {
      await Promise.all(this.feeds.map(async (feed) => feed.format.prepare?.(this.client.assets)));
      const request = format.batch?.buildRequest(this.feeds.map((feed) => feed.format)) ?? format.buildRequest();
      const events = isWebSocketUrl(request.url) ? undefined : new EventParser();
      this.startedAt = this.currentAt = performance.now();
      this.setTimeout(OPEN_TIMEOUT_MS, 'stream did not open in time');
      const refusal = await readStream(this.client, this.first, request, signal, {
        onOpen: (send) => this.handleOpen(send),
        onData: (data) => {
          try {
            for (const message of events?.parseChunk(data) ?? [data]) if (!signal.aborted) this.handleEvent(this.stream.parseMessage(this.listFormats(), message, this.client.signers));
          } catch (error) {
            this.close(error);
          }
        },
      });
      if (refusal.ok) return new ProviderError(`provider returned HTTP ${refusal.status} with another Content-Type, expected a WebSocket or text/event-stream`, 'rejected');
      const { message, kind } = classifyStatus(refusal, new Uint8Array());
      return new ProviderError(message, kind, parseRetryAfter(refusal.headers));
    } catch (thrown) {
      const error: unknown = signal.aborted ? signal.reason : thrown;
      return error instanceof ProviderError ? error : new ProviderError(toError(error).message, 'failed');
    } finally {
      this.close();
    }
  }

  close(reason?: unknown): void {
    clearTimeout(this.timeout);
    clearInterval(this.pingTimer);
    this.controller.abort(reason);
  }

  private listFormats(): FeedDefinition['format'][] {
    return this.feeds.map(({ format }) => format);
  }

  private setTimeout(delayMs: number, message: string): void {
    clearTimeout(this.timeout);
    if (!this.controller.signal.aborted) this.timeout = setTimeout(() => this.close(new ProviderError(message, 'failed')), delayMs);
  }

  private getLongestInterval(): number {
    return getMaxInterval(this.first.contract, { epoch: 0, version: 0n, revision: 0n, content: undefined, publishedAt: 0, asOf: 0, nextAt: 0 })[0];
  }

  private restartSilenceTimeout(): void {
    const intervalMs = this.hasHeartbeats ? HEARTBEAT_INTERVAL_MS : this.getLongestInterval() || this.first.contract.period;
    this.setTimeout(intervalMs ? Math.max(intervalMs, HEARTBEAT_INTERVAL_MS) + SILENCE_MARGIN_MS : MAX_SILENCE_MS, 'stream is open, but sent neither data nor a heartbeat in time');
  }

  private handleOpen(send: (text: string) => void): void {
    this.send = send;
    this.heartbeatAt = performance.now();
    this.transitMs = Math.min(this.heartbeatAt - this.startedAt, TOLERANCE_MS);
    this.restartSilenceTimeout();
    for (const text of this.stream.listOpeningMessages(this.listFormats())) send(text);
    if (!this.stream.needsReady) this.subscribe();
  }

  private subscribe(): void {
    const { ping } = this.stream;
    this.isReady = true;
    for (const text of this.stream.listSubscriptions(this.listFormats())) this.send(text);
    if (!ping) return;
    this.pingTimer = setInterval(() => {
      if (this.pingTimes.length >= MAX_OPEN_PING_COUNT) return;
      this.pingTimes.push(performance.now());
      this.send(ping.text);
    }, ping.intervalMs);
  }

  private handleEvent({ isReady, heartbeat, items = [] }: StreamEvent): void {
    const now = performance.now();
    let date = -Infinity;
    if (isReady && !this.isReady) this.subscribe();
    for (const { index, outcome } of items) {
      if (outcome instanceof Error) this.failItem(index, outcome);
      else date = Math.max(date, this.handleReading(index, outcome, now));
    }
    if (date > -Infinity) {
      this.lagMs = now - date;
      this.recordDate(date, now);
    }
    if (heartbeat) this.handleHeartbeat(heartbeat.sentAt, now);
    if (heartbeat || items.some(({ outcome }) => !(outcome instanceof Error))) this.restartSilenceTimeout();
  }

  private failItem(index: number, error: ProviderError): void {
    this.values.delete(index);
    this.listener.onItemError(index, error);
  }

  private recordDate(date: number, now: number): void {
    const isOld = now - date > FRESHNESS_BOUND_MS;
    // One that was never current may only be replaying its way to the present.
    const mayClose = this.wasCurrent || now - this.startedAt > MAX_SILENCE_MS / 2;
    if (isOld && mayClose && this.lastDate > -Infinity && date > this.lastDate) throw new ProviderError('stream is over 5 s behind its provider', 'failed');
    this.wasCurrent ||= !isOld;
    this.lastDate = date;
    this.currentAt = Math.max(this.currentAt, date);
  }

  /** Returns the earliest local time that `providerTime` can stand for, or -Infinity if the reference clock cannot date it. */
  private convertTime(providerTime: number | undefined, now: number): number {
    const at = providerTime ? providerTime + this.first.contract.publishDelay - (this.listener.getOffsets()?.maxOffset ?? Infinity) : -Infinity;
    return at > now + TOLERANCE_MS ? -Infinity : Math.min(at, now);
  }

  /** Returns the time at which the reading shows that its message was sent, or -Infinity. */
  private handleReading(index: number, { isUnchanged, ...received }: StreamReading, now: number): number {
    const known = this.values.get(index);
    const reading = isUnchanged && known ? { ...received, content: known.reading.content } : received;
    const isSame = known !== undefined && known.reading.version === reading.version && areBytesEqual(known.reading.content, reading.content);
    this.hasHeartbeats ||= isUnchanged === true;
    if (isUnchanged && !isSame) {
      this.failItem(index, new ProviderError('stream confirms a version that it has not delivered', 'failed'));
      return -Infinity;
    }
    let date = this.convertTime(reading.asOf || reading.publishedAt, now);
    let currentAt = date;
    if (!reading.asOf && !reading.publishedAt) {
      currentAt = this.currentAt;
    } else if (!reading.asOf && !known) {
      // The provider sends the current version at a subscription, however old it is.
      [currentAt, date] = [Math.max(date, this.startedAt), -Infinity];
    } else if (!reading.asOf && isSame && reading.publishedAt === known.reading.publishedAt) {
      date = -Infinity;
    }
    const value = { reading, currentAt: isSame ? Math.max(known.currentAt, currentAt) : currentAt, versionAt: isSame ? known.versionAt : currentAt };
    this.values.set(index, value);
    this.listener.onValue(index, value, !isSame);
    return date;
  }

  private dateHeartbeat(sentAt: number | undefined, now: number): number {
    const { heartbeatIntervalMs } = this.stream;
    if (sentAt) return this.convertTime(sentAt, now);
    // A connection delivers in order, so the n-th reply was sent after the n-th ping, and each periodic heartbeat one interval after the last.
    if (heartbeatIntervalMs === undefined) return this.pingTimes.shift() ?? -Infinity;
    this.heartbeatAt = Math.min(now, this.heartbeatAt + heartbeatIntervalMs * HEARTBEAT_DRIFT_FACTOR);
    return this.heartbeatAt - this.transitMs;
  }

  private handleHeartbeat(sentAt: number | undefined, now: number): void {
    // A gateway can answer while the data behind it lags.
    const date = Math.min(this.dateHeartbeat(sentAt, now), now - this.lagMs + TOLERANCE_MS);
    this.hasHeartbeats = true;
    if (date === -Infinity) return;
    this.recordDate(date, now);
    // A subscription that has ended would look like a feed that has paused.
    const longestMs = (!sentAt && this.getLongestInterval()) || Infinity;
    for (const [index, known] of this.values) {
      const currentAt = Math.min(date, known.versionAt + longestMs);
      if (!(currentAt > known.currentAt)) continue;
      const { asOf } = known.reading;
      const reading = asOf && known.currentAt > -Infinity ? { ...known.reading, asOf: asOf + Math.floor(currentAt - known.currentAt) } : known.reading;
      const value = { ...known, reading, currentAt };
      this.values.set(index, value);
      this.listener.onValue(index, value, false);
    }
  }
}
