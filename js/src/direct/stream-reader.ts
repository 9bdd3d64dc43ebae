import { Deadline } from '../deadline.ts';
import { toError, withTimeout } from '../errors.ts';
import { FRESHNESS_BOUND_MS } from '../lease/evidence.ts';
import type { ProviderClient } from '../provider-client.ts';
import type { ReferenceClock } from '../reference-clock.ts';
import type { RequestCaps } from '../request-cap.ts';
import type { FeedDefinition } from '../sources/feed-definition.ts';
import { checkContentSize, REQUEST_TIMEOUT_MS, type DirectResult } from './fetch-reading.ts';
import type { PollListener } from './poller.ts';
import { ProviderError } from './provider-error.ts';
import { StreamConnection, type StreamValue } from './stream-connection.ts';

/** Lets an application subscribe to a list of feeds before the first connection names them. */
const GATHER_DELAY_MS = 20;
/** Another list of feeds takes a new connection: this long after the last one for an added feed, and REMOVAL_DELAY_MS after a feed has left. */
const MIN_CONNECTION_GAP_MS = 1000;
const REMOVAL_DELAY_MS = 10_000;
const MIN_BACKOFF_MS = 500;
const MAX_BACKOFF_MS = 30_000;
/** A connection that has lasted this long ends a backoff. */
const STABLE_MS = 10_000;
/** A feed whose next value follows within this time shows no failure of one message. */
const ITEM_ERROR_DELAY_MS = 2000;
/** Absorbs the rounding errors in a sum of `BatchFormat.weight`. */
const WEIGHT_TOLERANCE = 1e-9;

export interface StreamContext {
  client: ProviderClient;
  caps: RequestCaps;
  referenceClock: ReferenceClock;
}

/** The streams of each mesh. */
const streamsByClient = new WeakMap<ProviderClient, Set<SharedStream>>();

function getStreams({ client }: StreamContext): Set<SharedStream> {
  const streams = streamsByClient.get(client) ?? new Set();
  streamsByClient.set(client, streams);
  return streams;
}

async function decodeValue<T>(feed: FeedDefinition<T>, { reading, currentAt }: StreamValue): Promise<DirectResult<T>> {
  const now = performance.now();
  const times = { sentAt: now, receivedAt: now, wallClock: Date.now(), sendTime: Deadline.after(0), currentAt };
  checkContentSize(reading);
  return { reading, ...times, data: await feed.decode(reading.content) };
}

/** `fetchReading` for a stream: reads a connection until it has a value of `feed` that is current. */
export async function readFirstValue<T>(client: ProviderClient, feed: FeedDefinition<T>, signal: AbortSignal): Promise<DirectResult<T>> {
  const offsets = await client.measureOffsets();
  let first: StreamValue | undefined;
  const connection: StreamConnection = new StreamConnection(client, [feed], {
    getOffsets: () => offsets,
    onItemError: (_, error) => connection.close(error),
    onValue: (_, value, isNew) => {
      client.requestCount += Number(isNew);
      if (performance.now() - value.currentAt > FRESHNESS_BOUND_MS) return;
      first = value;
      connection.close();
    },
  });
  const close = (): void => connection.close(signal.reason);
  signal.throwIfAborted();
  signal.addEventListener('abort', close);
  try {
    const error = await withTimeout('waiting for a current value', REQUEST_TIMEOUT_MS, connection.run());
    if (!first) throw error;
    return await decodeValue(feed, first);
  } finally {
    signal.removeEventListener('abort', close);
    connection.close();
  }
}

/** The feeds that share one connection. It reconnects with a backoff. */
class SharedStream {
  private readonly readers = new Set<StreamReader<unknown>>();
  private connection: StreamConnection | undefined;
  private timer: ReturnType<typeof setTimeout> | undefined;
  private dueAt = Infinity;
  private cancelWait: (() => void) | undefined;
  private openedAt = -Infinity;
  private failure: ProviderError | undefined;
  private failureCount = 0;
  private readonly context: StreamContext;

  constructor(context: StreamContext) {
    this.context = context;
    getStreams(context).add(this);
  }

  accepts({ format: { batch }, options }: FeedDefinition): boolean {
    const [first] = this.readers;
    const isSameRequest = batch && first?.feed.format.batch?.key === batch.key && first.feed.options.fetch === options.fetch;
    return isSameRequest === true && (this.readers.size + 1) * (batch?.weight ?? 1) <= 1 + WEIGHT_TOLERANCE;
  }

  add(reader: StreamReader<unknown>): void {
    this.readers.add(reader);
    const { failure } = this;
    // During a backoff the feed waits with the others.
    if (failure && !this.connection) queueMicrotask(() => reader.reportFailure(failure));
    else this.schedule(Math.max(this.openedAt + MIN_CONNECTION_GAP_MS - performance.now(), GATHER_DELAY_MS));
  }

  remove(reader: StreamReader<unknown>): void {
    this.readers.delete(reader);
    if (this.readers.size > 0) return this.connection && this.schedule(REMOVAL_DELAY_MS);
    getStreams(this.context).delete(this);
    clearTimeout(this.timer);
    this.cancelWait?.();
    this.disconnect();
  }

  /** Ends a backoff that network errors caused. The provider's `Retry-After` still holds. */
  handleOnline(): void {
    if (this.connection || this.failure?.kind !== 'failed' || this.failure.retryAfterMs > 0) return;
    this.failureCount = 0;
    this.schedule(Math.random() * 1000);
  }

  private disconnect(): void {
    this.connection?.close();
    this.connection = undefined;
  }

  /** Opens the next connection after `delayMs`, unless one is due sooner. */
  private schedule(delayMs: number): void {
    if (performance.now() + delayMs >= this.dueAt) return;
    clearTimeout(this.timer);
    this.dueAt = performance.now() + delayMs;
    this.timer = setTimeout(() => this.queueConnection(), delayMs);
  }

  private queueConnection(): void {
    const [first] = this.readers;
    if (!first) return;
    let isStarted = false;
    this.cancelWait = this.context.caps.queuePoll(first.feed, () => {
      isStarted = true;
      void this.connect();
    });
    if (!isStarted && !this.connection) for (const reader of this.readers) reader.reportCap();
  }

  private async connect(): Promise<void> {
    const { client, caps, referenceClock } = this.context;
    const readers = [...this.readers];
    const connection = new StreamConnection(client, readers.map(({ feed }) => feed), {
      getOffsets: () => referenceClock.getOffsets(),
      onItemError: (index, error) => readers[index]?.reportItemError(error),
      onValue: (index, value, isNew) => {
        const reader = readers[index] as StreamReader<unknown>;
        this.failure = undefined;
        reader.reportValue(value);
        client.requestCount += Number(isNew);
        if (isNew) caps.chargeStreamVersion(reader.feed);
      },
    });
    this.disconnect();
    [this.connection, this.dueAt, this.openedAt] = [connection, Infinity, performance.now()];
    // A message is dated when it arrives, so the clock must be there before.
    if (readers[0]?.feed.format.stream?.hasTimes) await referenceClock.measureOffsets();
    const error = await connection.run();
    if (this.connection !== connection) return;
    const durationMs = performance.now() - this.openedAt;
    this.failureCount = durationMs > STABLE_MS ? 1 : this.failureCount + 1;
    [this.connection, this.failure, this.dueAt] = [undefined, error, Infinity];
    const backoffMs = error.kind === 'rejected' ? MAX_BACKOFF_MS : Math.min(MIN_BACKOFF_MS * 2 ** (this.failureCount - 1), MAX_BACKOFF_MS);
    this.schedule(Math.max(backoffMs, error.retryAfterMs) * (1 + Math.random() / 2));
    readers[0]?.listener.onRequestFinished(durationMs, error);
    for (const reader of this.readers) reader.reportFailure(error);
  }
}

/** Takes the place of a `Poller` for a feed with a stream. */
export class StreamReader<T> {
  /** Set from when the connection has to wait for a cap until its first value. */
  isCapped = false;
  /** It may be replaced by a definition that differs only in `fetch`. */
  feed: FeedDefinition<T>;
  readonly listener: PollListener<T>;
  private readonly stream: SharedStream;
  private isStopped = false;
  /** The latest value that the application has not been offered. */
  private pending: StreamValue | undefined;
  private isDelivering = false;
  private deliveredAt = -Infinity;
  private errorTimer: ReturnType<typeof setTimeout> | undefined;

  constructor(context: StreamContext, feed: FeedDefinition<T>, listener: PollListener<T>) {
    this.feed = feed;
    this.listener = listener;
    this.stream = [...getStreams(context)].find((stream) => stream.accepts(feed)) ?? new SharedStream(context);
    this.stream.add(this);
  }

  handleOnline(): void {
    this.stream.handleOnline();
  }

  stop(): void {
    this.isStopped = true;
    clearTimeout(this.errorTimer);
    this.stream.remove(this);
  }

  reportCap(): void {
    this.isCapped = true;
    this.listener.onCapped();
  }

  reportFailure(error: ProviderError): void {
    this.isCapped = false;
    if (!this.isStopped) this.listener.onResult(error);
  }

  reportItemError(error: ProviderError): void {
    if (!this.isStopped) this.errorTimer ??= setTimeout(() => this.reportFailure(error), this.deliveredAt + ITEM_ERROR_DELAY_MS - performance.now());
  }

  reportValue(value: StreamValue): void {
    clearTimeout(this.errorTimer);
    [this.pending, this.errorTimer, this.isCapped] = [value, undefined, false];
    if (!this.isDelivering) void this.deliverPending();
  }

  /** Offers the latest value, one at a time and at most once per declared period. */
  private async deliverPending(): Promise<void> {
    const { period, jitter } = this.feed.contract;
    this.isDelivering = true;
    while (this.pending && !this.isStopped) {
      const waitMs = this.deliveredAt + period - jitter - performance.now();
      if (waitMs > 0) await new Promise((resolve) => setTimeout(resolve, waitMs));
      const value = this.pending;
      [this.pending, this.deliveredAt] = [undefined, performance.now()];
      const outcome = await decodeValue(this.feed, value).catch((error: unknown) => (error instanceof ProviderError ? error : new ProviderError(toError(error).message, 'failed')));
      if (!this.isStopped) this.listener.onResult(outcome);
    }
    this.isDelivering = false;
  }
}
