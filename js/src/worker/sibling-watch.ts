import { createRandomId, openChannel } from '../broadcast-channel.ts';

const HEARTBEAT_INTERVAL_MS = 1000;
/** A writer that has missed this many heartbeats has stopped. */
const MAX_MISSED_COUNT = 3;

/** Notices when another peer of this browser stops that has written held versions. A tab that crashes or is frozen sends no last message. */
export class SiblingWatch {
  private isWriter = false;
  private readonly id = createRandomId();
  private readonly channel: BroadcastChannel | undefined;
  private readonly timer: ReturnType<typeof setInterval>;

  constructor(namespace: string, onWriterStopped: () => void) {
    const missedCounts = new Map<unknown, number>();
    this.channel = openChannel(`fetchmesh-holders/${namespace}`);
    if (this.channel) this.channel.onmessage = ({ data }) => missedCounts.set(data, 0);
    this.timer = setInterval(() => {
      if (this.isWriter) this.channel?.postMessage(this.id);
      const writerCount = missedCounts.size;
      for (const [writer, missedCount] of missedCounts) {
        if (missedCount < MAX_MISSED_COUNT) missedCounts.set(writer, missedCount + 1);
        else missedCounts.delete(writer);
      }
      if (missedCounts.size < writerCount) onWriterStopped();
    }, HEARTBEAT_INTERVAL_MS);
  }

  /** Makes the other tabs expect this tab's heartbeats. */
  reportWrite(): void {
    this.isWriter = true;
    this.channel?.postMessage(this.id);
  }

  close(): void {
    clearInterval(this.timer);
    this.channel?.close();
  }
}
