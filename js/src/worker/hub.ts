import { createRandomId } from '../broadcast-channel.ts';
import type { FollowerMessage, GroupMessage, LeaderBatch, PageMessage, SettingMessage, WorkerMessage } from '../engine/messages.ts';
import type { EntryLogWriter } from './entry-log-writer.ts';

/** The longest time between two batches to a follower. */
const HEARTBEAT_INTERVAL_MS = 500;
/** A tab that has not answered this many pings, which come once a second, has crashed, hangs or is frozen. */
const MAX_UNANSWERED_PING_COUNT = 2;

interface Tab {
  /** Zero for the leader, whose Worker this is. */
  readonly id: number;
  /** Unset for the leader. */
  readonly channel?: BroadcastChannel;
  readonly queue: WorkerMessage[];
  /** The driver's handle for each of the tab's. */
  readonly handles: Map<number, number>;
  readonly settings: Map<SettingMessage['type'], SettingMessage>;
  isHidden: boolean;
  unansweredPingCount: number;
}

/** A subscription or a `get`. */
interface Call {
  readonly tab: Tab;
  readonly tabHandle: number;
  /** For a `get`, the number of records that end it. */
  remainingRecordCount: number | undefined;
  /** The `performance.now()` at which the last lease that was queued for the tab ends. */
  leaseEndsAt: number;
}

export interface HubDriver {
  readonly entryLog: Pick<EntryLogWriter, 'append'>;
  handleMessage(message: PageMessage): void;
}

const isTelemetry = ({ type }: WorkerMessage): boolean => type === 'stats' || type === 'inspection';
const createTab = (id: number, channel?: BroadcastChannel): Tab => ({ id, channel, queue: [], handles: new Map(), settings: new Map(), isHidden: false, unansweredPingCount: 0 });

/**
 * Lets the tabs of a group use one driver, each as if the Worker were its own. It translates their handles, and passes the
 * messages about a request only to the tab whose subscription the request is for.
 */
export class Hub {
  private readonly id = createRandomId();
  private readonly leader = createTab(0);
  /** By the name of their channels. */
  private readonly followers = new Map<string, Tab>();
  private readonly calls = new Map<number, Call>();
  private readonly requesters = new Map<number, Tab>();
  private readonly appliedSettings = new Map<SettingMessage['type'], SettingMessage>();
  /** The last statistics and the last `joined` or `isolated`, with which a follower starts. */
  private readonly greeting = new Map<string, WorkerMessage>();
  private nextHandle = 1;
  private nextTabId = 1;
  private readonly driver: HubDriver;
  private groupChannel: BroadcastChannel | undefined;
  private heartbeatTimer: ReturnType<typeof setInterval> | undefined;
  private readonly postToLeader: (messages: WorkerMessage[]) => void;

  constructor(driver: HubDriver, postToLeader: (messages: WorkerMessage[]) => void) {
    this.driver = driver;
    this.postToLeader = postToLeader;
  }

  /** Starts to serve followers. The driver must have started. */
  openGroup(groupName: string): void {
    this.groupChannel = new BroadcastChannel(groupName);
    this.groupChannel.onmessage = ({ data }: MessageEvent<GroupMessage>) => {
      if (data.type === 'join') this.addFollower(data.channelName);
      if (data.type !== 'ready') return;
      // The leader's page may hang, and then cannot end this Worker.
      this.handleLeaderMessage({ type: 'close' });
      this.postToLeader([{ type: 'replaced' }]);
    };
    this.groupChannel.postMessage({ type: 'ready', leaderId: this.id } satisfies GroupMessage);
  }

  handleLeaderMessage(message: PageMessage): void {
    if (message.type === 'close') {
      // The followers keep their leases, and one of them gets the lock.
      this.groupChannel?.close();
      for (const { channel } of this.followers.values()) channel?.close();
      this.followers.clear();
      clearInterval(this.heartbeatTimer);
    }
    this.handleMessage(this.leader, message);
  }

  /** Distributes one batch of the driver. */
  routeMessages(messages: WorkerMessage[]): void {
    // One tab gets each version at once, and stores it before the hidden ones do.
    const isLeaderUrgent = [...this.followers.values()].every(({ isHidden }) => isHidden);
    const urgentTabs = new Set(isLeaderUrgent ? [this.leader] : []);
    const cap = this.appliedSettings.get('set_request_cap');
    for (const message of messages) {
      if (message.type === 'fetch' && cap?.type === 'set_request_cap') message.requestCap = cap.perMinute;
      const call = 'handle' in message ? this.calls.get(message.handle) : undefined;
      const isDeferrable = this.isDeferrable(message, call);
      for (const tab of this.listRecipients(message, call)) {
        tab.queue.push('handle' in message ? { ...message, handle: call?.tabHandle ?? 0 } : message);
        if (!isDeferrable || (!tab.isHidden && !isTelemetry(message))) urgentTabs.add(tab);
      }
      this.updateRoutes(message, call);
    }
    for (const tab of urgentTabs) if (tab.queue.length > 0) this.flushQueue(tab);
  }

  private listRecipients(message: WorkerMessage, call: Call | undefined): Tab[] {
    if ('link' in message || message.type === 'socket_command' || message.type === 'crashed') return [this.leader];
    if ('request' in message) return [call?.tab ?? this.requesters.get(message.request) ?? this.leader];
    const isAboutPeer = message.type === 'event' && (message.kind === 'joined' || message.kind === 'isolated');
    if ('handle' in message && !isAboutPeer) return [call?.tab ?? this.leader];
    if (isAboutPeer || message.type === 'stats') this.greeting.set(message.type, message);
    return [this.leader, ...this.followers.values()];
  }

  /**
   * Reports whether a hidden tab may get `message` with its next heartbeat, because its value stays live until then.
   * That saves the tab most of its tasks, and it finds that another tab has stored the version.
   */
  private isDeferrable(message: WorkerMessage, call: Call | undefined): boolean {
    if (message.type !== 'freshness') return isTelemetry(message) || (message.type === 'record' && call?.remainingRecordCount === undefined);
    if (!call) return true;
    const [previousEndsAt, now] = [call.leaseEndsAt, performance.now()];
    call.leaseEndsAt = message.status === 'live' && !message.isCatchingUp ? now + message.leaseMs : 0;
    return Math.min(previousEndsAt, call.leaseEndsAt) > now + 2 * HEARTBEAT_INTERVAL_MS;
  }

  private updateRoutes(message: WorkerMessage, call: Call | undefined): void {
    if (message.type === 'stats' && this.followers.size > 0) this.pingTabs();
    else if (message.type === 'finish_fetch') this.requesters.delete(message.request);
    else if (!call) return;
    else if ('request' in message) this.requesters.set(message.request, call.tab);
    else if (message.type === 'get_unconfirmed') call.remainingRecordCount = message.count;
    else if (message.type === 'get_failed' || (message.type === 'record' && call.remainingRecordCount && --call.remainingRecordCount === 0)) this.removeCall(call.tab, call.tabHandle);
  }

  private handleMessage(tab: Tab, message: PageMessage): void {
    const { driver } = this;
    if (message.type === 'pong') {
      tab.unansweredPingCount = 0;
    } else if (message.type === 'append_entry') {
      tab.queue.push({ type: 'entry_appended', isStored: driver.entryLog.append(message.storageKey, message.row) });
      this.flushQueue(tab);
    } else if ('changedAt' in message) {
      tab.settings.set(message.type, message);
      this.applySettings();
    } else if ('handle' in message) {
      const handle = tab.handles.get(message.handle) ?? this.addCall(tab, message.handle, message.type === 'get');
      driver.handleMessage(message.type === 'subscribe' ? { ...message, handle, tab: tab.id } : { ...message, handle });
      if (message.type === 'unsubscribe') this.removeCall(tab, message.handle);
    } else if (message.type === 'visibility') {
      tab.isHidden = message.isHidden;
      if (tab.queue.length > 0) this.flushQueue(tab);
      if (!tab.channel) driver.handleMessage(message);
    } else if (tab.channel && message.type === 'close') {
      this.removeFollower(tab);
    } else {
      driver.handleMessage(message);
    }
  }

  private addCall(tab: Tab, tabHandle: number, isGet: boolean): number {
    const handle = this.nextHandle++;
    tab.handles.set(tabHandle, handle);
    this.calls.set(handle, { tab, tabHandle, remainingRecordCount: isGet ? 1 : undefined, leaseEndsAt: 0 });
    return handle;
  }

  private removeCall(tab: Tab, tabHandle: number): void {
    this.calls.delete(tab.handles.get(tabHandle) ?? 0);
    tab.handles.delete(tabHandle);
  }

  /** Each tab reads the remote configuration at its own times, so the value that a tab has learned last is the newest. */
  private applySettings(): void {
    const latest = new Map<SettingMessage['type'], SettingMessage>();
    for (const { settings } of [this.leader, ...this.followers.values()]) {
      for (const [type, setting] of settings) if (setting.changedAt > (latest.get(type)?.changedAt ?? -Infinity)) latest.set(type, setting);
    }
    for (const [type, setting] of latest) {
      if (this.appliedSettings.get(type) === setting) continue;
      // The driver may start a request at once.
      this.appliedSettings.set(type, setting);
      this.driver.handleMessage(setting);
    }
  }

  private addFollower(channelName: string): void {
    const channel = new BroadcastChannel(channelName);
    const tab = createTab(this.nextTabId++, channel);
    channel.onmessage = ({ data }: MessageEvent<FollowerMessage>) => data.leaderId === this.id && this.handleMessage(tab, data.message);
    if (this.followers.size === 0) {
      this.leader.unansweredPingCount = 0;
      this.heartbeatTimer = setInterval(() => this.sendHeartbeats(), HEARTBEAT_INTERVAL_MS);
    }
    this.followers.set(channelName, tab);
    tab.queue.push(...this.greeting.values());
    this.flushQueue(tab);
  }

  /** Discards the tab's subscriptions and with them its credentials, and fails the requests that it has yet to answer. */
  private removeFollower(tab: Tab): void {
    this.followers.delete(tab.channel?.name ?? '');
    tab.channel?.close();
    if (this.followers.size === 0) clearInterval(this.heartbeatTimer);
    if (this.leader.queue.length > 0) this.flushQueue(this.leader);
    for (const handle of [...tab.handles.keys()]) this.handleMessage(tab, { type: 'unsubscribe', handle });
    for (const [request, requester] of this.requesters) {
      if (requester !== tab) continue;
      this.requesters.delete(request);
      this.driver.handleMessage({ type: 'request_failed', request, message: 'the tab that sent the request has stopped' });
    }
    this.applySettings();
  }

  private sendHeartbeats(): void {
    for (const follower of this.followers.values()) this.flushQueue(follower);
    if (this.leader.queue.length > 0) this.flushQueue(this.leader);
  }

  /** Pings count the Worker's own running time, so a pause of the whole browser removes no tab. */
  private pingTabs(): void {
    for (const tab of [this.leader, ...this.followers.values()]) {
      tab.queue.push({ type: 'ping' });
      if (++tab.unansweredPingCount <= MAX_UNANSWERED_PING_COUNT || !tab.channel) continue;
      this.flushQueue(tab, 'rejoin');
      this.removeFollower(tab);
    }
    if (this.leader.unansweredPingCount <= MAX_UNANSWERED_PING_COUNT) return;
    // Only the leader's page can create connections.
    const [successor] = [...this.followers.values()].sort((a, b) => a.unansweredPingCount - b.unansweredPingCount || Number(a.isHidden) - Number(b.isHidden));
    if (successor) this.flushQueue(successor, 'take_over');
  }

  private flushQueue({ channel, queue }: Tab, command?: LeaderBatch['command']): void {
    const messages = queue.splice(0);
    if (!channel) this.postToLeader(messages);
    else if (this.followers.has(channel.name)) channel.postMessage({ leaderId: this.id, messages, command } satisfies LeaderBatch);
  }
}
