import type { WorkerMessage } from '../engine/messages.ts';

/** How long telemetry waits for another message to travel with. */
const TELEMETRY_DELAY_MS = 500;

/** The Worker's messages to the page. Each batch costs the main thread one task, so messages travel together. */
export class Outbox {
  private readonly batch: WorkerMessage[] = [];
  private isFlushQueued = false;
  private telemetryTimer: ReturnType<typeof setTimeout> | undefined;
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

  private flush(): void {
    clearTimeout(this.telemetryTimer);
    this.telemetryTimer = undefined;
    this.isFlushQueued = false;
    this.postMessages(this.batch.splice(0));
  }
}
