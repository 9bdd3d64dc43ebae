import { createRandomId, openChannel } from '../broadcast-channel.ts';
import type { Format1Bridge } from './format1-bridge.ts';

const HEARTBEAT_INTERVAL_MS = 1000;
/** A writer that has missed this many heartbeats has stopped. */
const MAX_MISSED_COUNT = 3;
/** The heartbeats between two synchronizations with a running writer of an earlier release. */
const SYNCHRONIZATION_TICK_COUNT = 10;
/** Marks this release's heartbeats on the channel of earlier ones. */
const MIRROR_PREFIX = 'mirror/';

/** Notices when another peer of this browser stops that has written held versions. A tab that crashes or is frozen sends no last message. */
export class SiblingWatch {
  private isWriter = false;
  private readonly id = createRandomId();
  private readonly channel: BroadcastChannel | undefined;
  /** That of releases 0.3.0 and 0.4.0. This peer sends on it only once it has mirrored its entries, so that their tabs read those after its stop. */
  private readonly format1Channel: BroadcastChannel | undefined;
  private readonly timer: ReturnType<typeof setInterval>;

  constructor(namespace: string, onWriterStopped: () => void, format1: Pick<Format1Bridge, 'isMirroring' | 'synchronize'>) {
    const writers = new Map<unknown, { missedCount: number; isFormat1: boolean }>();
    this.channel = openChannel(`fetchmesh-holders-2/${namespace}`);
    this.format1Channel = openChannel(`fetchmesh-holders/${namespace}`);
    if (this.channel) this.channel.onmessage = ({ data }) => writers.set(data, { missedCount: 0, isFormat1: false });
    if (this.format1Channel) this.format1Channel.onmessage = ({ data }) => String(data).startsWith(MIRROR_PREFIX) || writers.set(data, { missedCount: 0, isFormat1: true });
    /** The heartbeats since a writer of those releases was first heard, or zero if there is none. */
    let format1TickCount = 0;
    let hasMirrored = false;
    this.timer = setInterval(() => {
      if (this.isWriter) this.channel?.postMessage(this.id);
      // A tab of 0.3.0 would take the end of the heartbeats for a stop, and delete what a tab of 0.4.0 has written since the last copy.
      if ((hasMirrored ||= format1.isMirroring)) this.format1Channel?.postMessage(MIRROR_PREFIX + this.id);
      const format1Writers = [...writers.values()].filter(({ isFormat1 }) => isFormat1);
      // The first heartbeat that such a writer misses precedes the deletes with which a tab of 0.3.0 answers its stop.
      const isDue = format1Writers.length > 0 ? format1TickCount % SYNCHRONIZATION_TICK_COUNT === 0 || format1Writers.some(({ missedCount }) => missedCount === 1) : format1TickCount > 0;
      if (isDue) void format1.synchronize(format1Writers.length > 0);
      format1TickCount = format1Writers.length > 0 ? format1TickCount + 1 : 0;
      const writerCount = writers.size;
      for (const [id, writer] of writers) if (writer.missedCount++ === MAX_MISSED_COUNT) writers.delete(id);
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
