// One stream of direct mode, like internal/core/streaming/connection.go and internal/provider/connection.go. `lease/stream.ts` dates its messages.
import { Deadline } from '../deadline.ts';
import { toError } from '../errors.ts';
import type { UtcOffsets } from '../fresh-fetch.ts';
import type { Sample } from '../lease/contract.ts';
import { MAX_HEARTBEAT_INTERVAL } from '../lease/message.ts';
import { getRequiredInterval, SILENCE_MARGIN, Stream, toSample, type Subscription } from '../lease/stream.ts';
import type { ProviderClient } from '../provider-client.ts';
import { isWebSocketUrl } from '../sources/endpoint.ts';
import type { FeedDefinition, Reading, StreamEvent, StreamFormat, StreamReading } from '../sources/feed-definition.ts';
import { quote } from '../sources/section.ts';
import { readStream } from '../stream-socket.ts';
import { EventParser, type ServerEvent } from './event-parser.ts';
import type { PolledResponse } from './fetch-reading.ts';
import { SLEEP_THRESHOLD_MS, type StreamOrigin } from './poll-judge.ts';
import { classifyStatus, ProviderError } from './provider-error.ts';
import { parseRetryAfter } from './retry-after.ts';

const OPEN_TIMEOUT_MS = 5000;
/** How long a subscription without a reply may still be refused. Some providers send no current version. */
const FIRST_MESSAGE_TIMEOUT_MS = 2000;
/** Applies to a stream with no heartbeats and no declared interval. */
const MAX_SILENCE_MS = 60_000;
const MAX_TRANSIT_MS = 1000;
const HEARTBEAT_DRIFT_FACTOR = 1.01;
const MAX_OPEN_PING_COUNT = 64;
/** The time after a feed's failure in which its next version makes a further request needless. */
const FAILURE_GRACE_MS = 2000;
/** The time after an error from which the feeds without a value count as refused with it. */
const REFUSAL_GRACE_MS = 1000;

/** A feed's latest value. `sentAt` is a time at which it was the provider's latest, and `reading` stays the same object until further data arrives. */
export interface StreamValue extends PolledResponse {
  origin: StreamOrigin;
}

export interface ConnectionListener {
  onValue(index: number, value: StreamValue, isNew: boolean): void;
  /** Follows each version that the connection did not have, which is a paid request. It may throw to end the connection. */
  onVersion(index: number): void;
  /** `isRefusal` marks an error of the provider that names the feed. */
  onItemError(index: number, error: ProviderError, isRefusal: boolean): void;
  /** Returns the bounds of the reference clock, or undefined without one. */
  getOffsets(): UtcOffsets | undefined;
  /** Returns `Subscription.stalled` for the feed at `index`. */
  getStalled?(index: number): Sample | undefined;
}

interface Item {
  subscription: Subscription;
  /** Unset before the first value and after a failure, so that no heartbeat confirms the feed. */
  reading?: Reading | undefined;
  failedAt?: number | undefined;
  isUnusable?: boolean;
}

export class StreamConnection {
  private items: Item[] = [];
  private readonly controller = new AbortController();
  private readonly pingTimes: number[] = [];
  private startedAt = 0;
  private openedAt = Infinity;
  private dates: Stream;
  /** The wall clock minus the monotonic clock at the last message. */
  private wallOffsetMs = 0;
  /** When a feed last failed. */
  private errorAt = -Infinity;
  /** The latest time at which the last heartbeat can have arrived if it was not delayed. */
  private heartbeatAt = 0;
  private transitMs = 0;
  private hasHeartbeats = false;
  /** The types of the events that have had data. */
  private readonly dataTypes = new Set<string>();
  private isReady = false;
  private send: (text: string) => void = () => undefined;
  private timeout: ReturnType<typeof setTimeout> | undefined;
  private pingTimer: ReturnType<typeof setInterval> | undefined;
  private readonly client: ProviderClient;
  private readonly feeds: readonly FeedDefinition[];
  private readonly first: FeedDefinition;
  private readonly stream: StreamFormat;
  private readonly listener: ConnectionListener;

  /** `feeds` have a stream, and one `BatchFormat.key` if there are several. `previous` is the last connection for them. */
  constructor(client: ProviderClient, feeds: readonly FeedDefinition[], listener: ConnectionListener, previous?: StreamConnection) {
    this.dates = previous?.dates ?? new Stream(0);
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
      this.startedAt = performance.now();
      [this.dates, this.wallOffsetMs] = [new Stream(this.startedAt, this.dates), Date.now() - this.startedAt];
      this.items = this.feeds.map((_, index) => this.createItem(index, false, this.startedAt));
      this.setTimeout(OPEN_TIMEOUT_MS, 'stream did not open in time');
      const refusal = await readStream(this.client, this.first, request, signal, {
        onOpen: (send) => this.handleOpen(send),
        onData: (data) => {
          try {
            this.checkSleep();
            for (const event of events?.parseChunk(data) ?? [{ type: '', data }]) if (!signal.aborted) this.handleEvent(this.parseEvent(event));
          } catch (error) {
            this.close(error);
          }
        },
      });
      if (refusal.ok) return new ProviderError(`provider returned HTTP ${refusal.status} with another Content-Type, expected a WebSocket or text/event-stream`, 'rejected');
      const { message, kind, isDivisible } = classifyStatus(refusal, new Uint8Array());
      return new ProviderError(message, kind, parseRetryAfter(refusal.headers), isDivisible);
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

  /** Reports whether the provider has sent a value of the feed at `index` since it was last requested. */
  hasValue(index: number): boolean {
    return this.items[index]?.subscription.last !== undefined;
  }

  hasFailed(index: number): boolean {
    return this.items[index]?.failedAt !== undefined;
  }

  /** Reports whether the provider has answered each subscription, or has had the time to refuse it. */
  isSettled(): boolean {
    const now = performance.now();
    return this.openedAt <= now && (now - this.openedAt >= FIRST_MESSAGE_TIMEOUT_MS || this.feeds.every((_, index) => this.hasValue(index)));
  }

  /** Reports whether only a further request is likely to make the feed at `index` live. */
  isStalled(index: number): boolean {
    const item = this.items[index];
    const now = performance.now();
    if (!item || now < this.openedAt) return false;
    const { subscription, failedAt, isUnusable } = item;
    if (failedAt !== undefined) return now >= failedAt + FAILURE_GRACE_MS;
    // A provider may ignore a whole list for one value.
    if (!subscription.last && this.errorAt >= subscription.receivedAt) return now >= this.errorAt + REFUSAL_GRACE_MS;
    return now >= Math.min(subscription.getOverdueTime(), isUnusable ? subscription.receivedAt + MAX_HEARTBEAT_INTERVAL + SILENCE_MARGIN : Infinity);
  }

  canResubscribe(): boolean {
    return this.isReady && this.stream.listResubscriptions?.(this.first.format) !== undefined;
  }

  /** Ends the subscription of the feed at `index` and makes it again, which is a paid request. It needs `canResubscribe`. */
  resubscribe(index: number): void {
    const { format } = this.feeds[index] as FeedDefinition;
    this.items[index] = this.createItem(index, true, performance.now());
    this.client.requestCount++;
    for (const text of this.stream.listResubscriptions?.(format) ?? []) this.send(text);
  }

  private createItem(index: number, isRepeated: boolean, now: number): Item {
    const subscription = this.dates.subscribe((this.feeds[index] as FeedDefinition).contract, isRepeated, now);
    subscription.stalled = this.listener.getStalled?.(index);
    return { subscription };
  }

  /** The monotonic clock stops during a sleep, so it cannot date the messages that were in transit. */
  private checkSleep(): void {
    const previousOffsetMs = this.wallOffsetMs;
    this.wallOffsetMs = Date.now() - performance.now();
    if (this.wallOffsetMs - previousOffsetMs > SLEEP_THRESHOLD_MS) throw new ProviderError('stream was open while the device slept', 'failed');
  }

  /** Takes the values out of an event whose type has no data. */
  private parseEvent({ type, data }: ServerEvent): StreamEvent {
    const event = this.stream.parseMessage(this.listFormats(), data, this.client.signers);
    const { items = [] } = event;
    const role = this.stream.classifyEvent?.(type) ?? (type === '' ? 'data' : 'candidate');
    if (role !== 'other' && items.some(({ outcome }) => !(outcome instanceof Error) && (role !== 'timed_candidate' || outcome.publishedAt || outcome.asOf))) this.dataTypes.add(type);
    if (role === 'data' || this.dataTypes.has(type) || event.isRefusal) return event;
    if (type === 'error') return { ...event, items: items.filter(({ outcome }) => outcome instanceof Error) };
    if (role === 'other') return { ...event, items: [] };
    // Without `stream.events`, what may have been a version must end the confirmations of the one before.
    const outcome = new ProviderError(`event has the type ${quote(type)}: list the types that have data in stream.events`, 'failed');
    return { ...event, items: items.flatMap((item) => (!(item.outcome instanceof Error) ? [{ ...item, outcome }] : event.isUnreadable || item.hasInvalidField ? [item] : [])) };
  }

  private listFormats(): FeedDefinition['format'][] {
    return this.feeds.map(({ format }) => format);
  }

  private setTimeout(delayMs: number, message: string): void {
    clearTimeout(this.timeout);
    if (!this.controller.signal.aborted) this.timeout = setTimeout(() => this.close(new ProviderError(message, 'failed')), delayMs);
  }

  private restartSilenceTimeout(): void {
    const intervalMs = this.hasHeartbeats ? MAX_HEARTBEAT_INTERVAL : getRequiredInterval(this.first.contract) || this.first.contract.period;
    this.setTimeout(intervalMs ? Math.max(intervalMs, MAX_HEARTBEAT_INTERVAL) + SILENCE_MARGIN : MAX_SILENCE_MS, 'stream is open, but sent neither data nor a heartbeat in time');
  }

  private handleOpen(send: (text: string) => void): void {
    this.send = send;
    this.openedAt = this.heartbeatAt = performance.now();
    this.transitMs = Math.min(this.heartbeatAt - this.startedAt, MAX_TRANSIT_MS);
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

  private handleEvent({ isReady, heartbeat, items = [], isRefusal = false }: StreamEvent): void {
    const now = performance.now();
    if (isReady && !this.isReady) this.subscribe();
    for (const { index, outcome } of items) {
      if (outcome instanceof Error) this.failItem(index, outcome, isRefusal, now);
      else this.handleReading(index, outcome, now);
    }
    if (heartbeat) this.handleHeartbeat(heartbeat.sentAt ?? 0, now);
    if (heartbeat || items.some(({ outcome }) => !(outcome instanceof Error))) this.restartSilenceTimeout();
    if (this.dates.hasSlowHeartbeats(now)) throw new ProviderError('stream has lost heartbeats, or they are too late to keep a feed live', 'failed');
    // The rest of the chunk may reach the present.
    if (this.dates.isBehind) queueMicrotask(() => this.dates.isBehind && this.close(new ProviderError('stream is over 5 s behind its provider', 'failed')));
  }

  private failItem(index: number, error: ProviderError, isRefusal: boolean, now: number): void {
    Object.assign(this.items[index] as Item, { reading: undefined, failedAt: now });
    this.errorAt = now;
    this.listener.onItemError(index, error, isRefusal);
  }

  private handleReading(index: number, { isUnchanged, ...received }: StreamReading, now: number): void {
    const item = this.items[index] as Item;
    const reading = isUnchanged && item.reading ? { ...received, content: item.reading.content } : received;
    const fetched = toSample(reading);
    this.hasHeartbeats ||= isUnchanged === true;
    if (isUnchanged && !(item.reading && item.subscription.isLast(fetched))) {
      return this.failItem(index, new ProviderError('stream confirms a version that it has not delivered', 'failed'), false, now);
    }
    const arrival = this.dates.receive(item.subscription, fetched, this.listener.getOffsets(), now);
    const isNew = arrival !== 'same' || !item.reading;
    if (arrival !== 'swapped') [item.reading, item.failedAt] = [reading, undefined];
    // A swapped message can shorten the lease of a value that still waits.
    if (item.reading) this.reportValue(index, isNew && arrival !== 'swapped', now);
    if (isNew && !isUnchanged) this.listener.onVersion(index);
  }

  private reportValue(index: number, isNew: boolean, now: number): void {
    const item = this.items[index] as Item;
    const { subscription } = item;
    const { currentAt, isPushed, lag, mayBeReplayed } = subscription;
    const origin = { subscription, isPushed, lag, mayBeReplayed, reportVerdict: (isUsable: boolean): void => void (item.isUnusable = !isUsable) };
    const sendTime = Deadline.after(currentAt - performance.now());
    this.listener.onValue(index, { reading: item.reading as Reading, sentAt: currentAt, sendTime, receivedAt: now, wallClock: Math.round(now + this.wallOffsetMs), origin }, isNew);
  }

  /** Returns the earliest time at which a heartbeat without a time can have been sent, or undefined if it answers no ping. */
  private dateHeartbeat(now: number): number | undefined {
    const { heartbeatIntervalMs } = this.stream;
    // A connection delivers in order, so the n-th reply was sent after the n-th ping, and each periodic heartbeat one interval after the last.
    if (heartbeatIntervalMs === undefined) return this.pingTimes.shift();
    this.heartbeatAt = Math.min(now, this.heartbeatAt + heartbeatIntervalMs * HEARTBEAT_DRIFT_FACTOR);
    return this.heartbeatAt - this.transitMs;
  }

  private handleHeartbeat(sentAt: number, now: number): void {
    const date = sentAt ? now : this.dateHeartbeat(now);
    this.hasHeartbeats = true;
    if (date === undefined || !this.dates.receiveHeartbeat(this.first.contract, sentAt, now - date, this.listener.getOffsets(), now)) return;
    for (const [index, { subscription, reading }] of this.items.entries()) if (reading && this.dates.confirm(subscription)) this.reportValue(index, false, now);
  }
}
