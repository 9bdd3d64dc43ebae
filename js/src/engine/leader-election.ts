import { createRandomId, openChannel } from '../broadcast-channel.ts';
import type { FollowerMessage, GroupMessage, LeaderBatch, PageMessage, WorkerMessage } from './messages.ts';

/**
 * A follower probes after the first time without a message, and takes the lock after the second. The second has its own timer,
 * because after a long task the first is due at once, and precedes the messages that are queued.
 */
type Timeouts = readonly [probeMs: number, takeoverMs: number];
/** Three heartbeats. With the join of a new peer, that is about the shortest remainder of a lease. */
const RUNNING_LEADER_TIMEOUTS: Timeouts = [1000, 500];
/** A page that is loading has long tasks. */
const STARTING_LEADER_TIMEOUTS: Timeouts = [2000, 3000];
/** Each takeover that a page makes or suffers doubles its timeouts for this long, because on an overloaded device the next leader is as slow. */
const BACKOFF_DURATION_MS = 60_000;
const MAX_BACKOFF_COUNT = 3;

/** What a page needs of its own Worker, or of the leader's. */
export interface WorkerPort {
  onmessage: ((event: MessageEvent<WorkerMessage[]>) => void) | null;
  postMessage(message: PageMessage, transfer: Transferable[]): void;
  terminate(): void;
}

export interface ElectionHandlers {
  /** The page must end its session and start a Worker, which serves the group if `isShared`. */
  onLead(isShared: boolean): void;
  /** The page must end its session and start one on `port`. */
  onFollow(port: WorkerPort): void;
}

/** One session with the leader's Worker, on a channel that no other page listens to. */
class FollowerPort implements WorkerPort {
  onmessage: WorkerPort['onmessage'] = null;
  /** The first Worker that has answered. Two can run during a takeover. */
  leaderId: string | undefined;
  readonly channelName: string;
  private channel: BroadcastChannel | undefined;

  constructor(groupName: string, onBatch: (batch: LeaderBatch) => void) {
    this.channelName = `${groupName}/${createRandomId()}`;
    this.channel = new BroadcastChannel(this.channelName);
    this.channel.onmessage = ({ data: batch }: MessageEvent<LeaderBatch>) => {
      if (batch.leaderId !== (this.leaderId ??= batch.leaderId)) return;
      this.onmessage?.({ data: batch.messages } as MessageEvent<WorkerMessage[]>);
      if (this.channel) onBatch(batch);
    };
  }

  postMessage(message: PageMessage): void {
    this.channel?.postMessage({ leaderId: this.leaderId, message } satisfies FollowerMessage);
  }

  terminate(): void {
    this.channel?.close();
    this.channel = undefined;
  }
}

/**
 * Decides whether this page runs the peer of its group or follows another's: the holder of the group's lock leads.
 * The lock saves work, and no promise rests on it. Two leaders are two ordinary peers on one device, and each page keeps its own leases and floors.
 */
export class LeaderElection {
  /** Set while this page leads and its Worker, which sends the heartbeats, is loading. */
  isWorkerStarting = false;
  /** Aborts the request for the lock, or releases it. It is unset while the page is no candidate. */
  private candidacy: AbortController | undefined;
  /** Unset while the page leads. */
  private port: FollowerPort | undefined;
  private timer: ReturnType<typeof setTimeout> | undefined;
  /** The `performance.now()` of each of those takeovers. */
  private takeoverTimes: number[] = [];
  private readonly channel: BroadcastChannel;
  private readonly handlers: ElectionHandlers;

  /** Returns undefined where tabs cannot coordinate: in an insecure context, or if the browser blocks site data. */
  static open(groupName: string, handlers: ElectionHandlers): LeaderElection | undefined {
    const channel = navigator.locks ? openChannel(groupName) : undefined;
    return channel && new LeaderElection(channel, handlers);
  }

  private constructor(channel: BroadcastChannel, handlers: ElectionHandlers) {
    this.channel = channel;
    this.handlers = handlers;
    channel.onmessage = ({ data }: MessageEvent<GroupMessage>) => this.handleMessage(data);
  }

  /** Releases the lock, and follows the next leader. */
  resign(): void {
    this.candidacy?.abort();
    this.candidacy = undefined;
    this.follow();
  }

  /** Waits for the lock or, with `isTakeover`, takes it from its holder. */
  requestLock(isTakeover = false): void {
    this.candidacy?.abort();
    const candidacy = (this.candidacy = new AbortController());
    const { signal } = candidacy;
    let isGranted = false;
    if (isTakeover) this.takeoverTimes.push(performance.now());
    if (this.port) this.restartTimer(STARTING_LEADER_TIMEOUTS);
    const holdLock = (): Promise<unknown> | undefined => {
      if (signal.aborted) return undefined;
      isGranted = true;
      const released = new Promise((resolve) => signal.addEventListener('abort', resolve));
      this.stopFollowing();
      this.post({ type: 'elected' });
      this.handlers.onLead(true);
      return released;
    };
    navigator.locks.request(this.channel.name, isTakeover ? { steal: true } : { signal }, holdLock).catch((error: unknown) => {
      if (signal.aborted) return;
      // Another page has taken the lock, possibly before the grant was delivered.
      if (isGranted || (error as Error).name === 'AbortError') {
        this.takeoverTimes.push(performance.now());
        return this.rejoin();
      }
      // Chromium denies locks if it blocks site data.
      this.stopFollowing();
      this.handlers.onLead(false);
    });
  }

  /** Follows the next leader, as a candidate. */
  rejoin(): void {
    this.resign();
    this.requestLock();
  }

  /**
   * Follows the leader whose Worker has replaced this page's, and takes the lock only if that one falls silent.
   * After site data has been cleared, Chromium grants a lock to the earlier and to the later pages at once, and the two would replace each other without end.
   */
  yieldToLeader(): void {
    this.resign();
    this.candidacy = new AbortController();
  }

  /** Releases the lock and the channels synchronously, so that the back-forward cache admits the page. */
  close(): void {
    this.candidacy?.abort();
    this.stopFollowing();
    this.channel.close();
  }

  private post(message: GroupMessage): void {
    this.channel.postMessage(message);
  }

  private follow(): void {
    this.port = new FollowerPort(this.channel.name, (batch) => this.handleBatch(batch));
    this.handlers.onFollow(this.port);
    this.post({ type: 'join', channelName: this.port.channelName });
    this.restartTimer(STARTING_LEADER_TIMEOUTS);
  }

  private stopFollowing(): void {
    clearTimeout(this.timer);
    this.port = undefined;
  }

  private handleBatch({ command }: LeaderBatch): void {
    if (command === 'rejoin') this.follow();
    else if (command === 'take_over' && this.candidacy) this.requestLock(true);
    else this.restartTimer(RUNNING_LEADER_TIMEOUTS);
  }

  private handleMessage(message: GroupMessage): void {
    const { port } = this;
    if (!port) {
      if (message.type === 'probe' && this.isWorkerStarting) this.post({ type: 'elected' });
    } else if (message.type === 'elected') {
      this.restartTimer(STARTING_LEADER_TIMEOUTS);
    } else if (message.type === 'ready' && message.leaderId !== port.leaderId) {
      this.follow();
    }
  }

  private restartTimer([probeMs, takeoverMs]: Timeouts): void {
    this.takeoverTimes = this.takeoverTimes.filter((time) => performance.now() - time < BACKOFF_DURATION_MS);
    // A visible tab goes first: it needs the values, and no browser freezes it.
    const factor = 2 ** Math.min(this.takeoverTimes.length, MAX_BACKOFF_COUNT) * (document.visibilityState === 'hidden' ? 2 : 1);
    clearTimeout(this.timer);
    this.timer = setTimeout(() => {
      this.post({ type: 'probe' });
      this.timer = setTimeout(() => this.candidacy && this.requestLock(true), factor * takeoverMs);
    }, factor * probeMs);
  }
}
