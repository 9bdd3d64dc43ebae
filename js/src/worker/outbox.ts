import { areBytesEqual } from '../bytes.ts';
import type { WorkerMessage } from '../engine/messages.ts';
import { withTimeout } from '../errors.ts';
import { isBefore } from '../floor-store.ts';
import { STORAGE_TIMEOUT_MS, ValueStore, type Entry, type Row } from '../value-store.ts';

/** How long telemetry waits for another message to travel with. */
const TELEMETRY_DELAY_MS = 500;

type FeedMessage = Extract<WorkerMessage, { type: 'record' | 'freshness' }>;

/** The Worker's messages to the page. Each batch costs the main thread one task, so messages travel together. */
export class Outbox {
  private readonly batch: WorkerMessage[] = [];
  private isFlushQueued = false;
  private telemetryTimer: ReturnType<typeof setTimeout> | undefined;
  private readonly storageKeys = new Map<number, string>();
  /** The row that each subscription found before its first write, until it writes another version. */
  private readonly initialRows = new Map<number, Promise<Row | undefined>>();
  /** The last pending write of each subscription, which its later messages follow. */
  private readonly writes = new Map<number, Promise<void>>();
  /** The pending write under each storage key, which the subscriptions of several tabs share. */
  private readonly sharedWrites = new Map<string, { entry: Entry; written: Promise<void> }>();
  private readonly store = new ValueStore(({ message }) => this.post({ type: 'error', message }));
  private readonly postMessages: (messages: WorkerMessage[]) => void;

  constructor(postMessages: (messages: WorkerMessage[]) => void) {
    this.postMessages = postMessages;
  }

  post(message: WorkerMessage): void {
    this.batch.push(message);
    if (this.isFlushQueued) return;
    this.isFlushQueued = true;
    queueMicrotask(() => this.flush());
  }

  postTelemetry(message: WorkerMessage): void {
    this.batch.push(message);
    this.telemetryTimer ??= setTimeout(() => this.flush(), TELEMETRY_DELAY_MS);
  }

  /** With a key, each record of the subscription is stored before the page receives it. */
  setStorageKey(handle: number, storageKey: string | undefined): void {
    this.initialRows.delete(handle);
    if (storageKey === undefined) this.storageKeys.delete(handle);
    else this.storageKeys.set(handle, storageKey);
  }

  /** Keeps the order of one subscription's messages, because a lease applies to the record before it. */
  postFeedMessage(message: FeedMessage): void {
    const { handle } = message;
    const storageKey = this.storageKeys.get(handle);
    const previous = this.writes.get(handle);
    if (message.type === 'record' && storageKey !== undefined) {
      message.isStored = true;
      const written = this.writeEntry(handle, storageKey, message.entry);
      const write = Promise.all([previous, written]).then(() => {
        if (this.writes.get(handle) === write) this.writes.delete(handle);
      });
      this.writes.set(handle, write);
    }
    const pending = this.writes.get(handle);
    if (pending) void pending.then(() => this.post(message));
    else this.post(message);
  }

  /** The core delivers the stored version again after each subscription. It keeps its date, from which a newer version is due. */
  private async writeEntry(handle: number, storageKey: string, entry: Entry): Promise<void> {
    const reading = this.initialRows.get(handle) ?? withTimeout('reading', STORAGE_TIMEOUT_MS, this.store.read(storageKey)).catch(() => undefined);
    this.initialRows.set(handle, reading);
    const row = await reading;
    const isRepeated = row?.epoch === entry.epoch && row.version === entry.version && areBytesEqual(row.content, entry.content);
    if (row && !isRepeated && this.initialRows.get(handle) === reading) this.initialRows.set(handle, reading.then(() => undefined));
    const shared = this.sharedWrites.get(storageKey);
    if (shared && !isBefore(shared.entry, entry) && !isBefore(entry, shared.entry)) return shared.written;
    const written = this.store.write(storageKey, entry, isRepeated ? row.storedAt : undefined);
    this.sharedWrites.set(storageKey, { entry, written });
    await written;
    if (this.sharedWrites.get(storageKey)?.written === written) this.sharedWrites.delete(storageKey);
  }

  private flush(): void {
    clearTimeout(this.telemetryTimer);
    this.telemetryTimer = undefined;
    this.isFlushQueued = false;
    this.postMessages(this.batch.splice(0));
  }
}
