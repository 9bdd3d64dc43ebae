import { createRandomId, openChannel } from '../broadcast-channel.ts';

const HEARTBEAT_INTERVAL_MS = 1000;
/** A writer that has missed this many heartbeats has stopped. */
const MAX_MISSED_COUNT = 3;

/** Notices when another peer of this browser stops that has written held versions. A tab that crashes or is frozen sends no last message. */
export class SiblingWatch {
  private isWriter = false;
  private readonly id = createRandomId();
  private readonly channel: BroadcastChannel | undefined;
  /** That of releases 0.3.0 and 0.4.0. Nothing is sent on it, because the stop of a writer makes their tabs delete entries. */
  private readonly format1Channel: BroadcastChannel | undefined;
  private readonly timer: ReturnType<typeof setInterval>;

  /** `onFormat1WriterSilent` follows the first heartbeat that a writer of those releases misses, so it precedes those deletes. */
  constructor(namespace: string, onWriterStopped: () => void, onFormat1WriterSilent: () => void) {
    const writers = new Map<unknown, { missedCount: number; isFormat1: boolean }>();
    this.channel = openChannel(`fetchmesh-holders-2/${namespace}`);
    this.format1Channel = openChannel(`fetchmesh-holders/${namespace}`);
    for (const channel of [this.channel, this.format1Channel]) {
      if (channel) channel.onmessage = ({ data }) => writers.set(data, { missedCount: 0, isFormat1: channel === this.format1Channel });
    }
    this.timer = setInterval(() => {
      if (this.isWriter) this.channel?.postMessage(this.id);
      const writerCount = writers.size;
      for (const [id, writer] of writers) {
        if (writer.isFormat1 && writer.missedCount === 1) onFormat1WriterSilent();
        if (writer.missedCount++ === MAX_MISSED_COUNT) writers.delete(id);
      }
      if (writers.size < writerCount) onWriterStopped();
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
    this.format1Channel?.close();
  }
}
