// The messages between the pages and the Worker. Each `postMessage` of the Worker is an array.
import type { RetryHint } from '../direct/retry-after.ts';
import type { Entry, Row } from '../entry.ts';
import type { HttpRequest } from '../sources/feed-definition.ts';
import type { FeedInspection, MeshStats, Origin } from '../types.ts';

export type Bytes = Uint8Array<ArrayBuffer>;

export interface EngineOptions {
  namespace: string;
  trackers: readonly string[];
  device: number;
  isMobile: boolean;
  isReceiveOnly: boolean;
  hasDirectFallback: boolean;
  curveUrl: string;
  /** The accepted signer sets by source key, in JSON. */
  signers: string;
}

/** The names of core.Status. */
export type CoreStatus =
  | 'live'
  | 'unconfirmed'
  | 'expired'
  | 'tracker_unreachable'
  | 'isolated'
  | 'provider_throttled'
  | 'provider_failed'
  | 'provider_rejected'
  | 'request_capped';

/** The names of core.EventKind. */
export type CoreEventKind = 'joined' | 'isolated' | 'fetched' | 'stored' | 'held' | 'saved' | 'rejected';

export type CoreStats = Omit<MeshStats, 'engine' | 'isLeader' | 'modes' | 'paidRequestCount' | 'displayCount' | 'sharedDisplayCount'>;

export type CoreInspection = Pick<FeedInspection, 'nextRequestAt' | 'parent' | 'isFetcher' | 'ledgerReason' | 'versionRequestCount'>;

export type ChannelReport = { type: 'link_open' | 'link_closed'; link: number } | { type: 'packet'; link: number; packet: ArrayBuffer };

export type LinkReport =
  | ChannelReport
  | { type: 'channel'; link: number; channel: RTCDataChannel }
  | { type: 'description'; link: number; description: string };

export type LinkCommand =
  | { type: 'open_link'; link: number; offer: string | undefined; allowsTurn: boolean }
  | { type: 'accept_answer'; link: number; answer: string }
  | { type: 'send'; link: number; packet: Bytes }
  | { type: 'close_channel' | 'close_link'; link: number };

/** An event of the first socket to a tracker, which is the page's. */
export type SocketReport = { type: 'socket_event'; event: 'open' | 'close' | 'message'; text?: string };
/** Sends `text` on that socket, or without one closes it. */
export type SocketCommand = { type: 'socket_command'; text?: string };

export type RequestReport =
  | { type: 'extra_request'; request: number }
  | { type: 'response'; request: number; status: number; headers: string; body: Bytes }
  | { type: 'stream_line'; request: number; headers: string; line: Bytes }
  /** A message of a WebSocket or a chunk of events. The first of a connection is empty, and reports the handshake. */
  | { type: 'stream_data'; request: number; data: Bytes }
  | { type: 'content_accepted'; request: number }
  | { type: 'items_checked'; request: number; verdicts: boolean[] }
  | { type: 'request_failed'; request: number; message: string; isOversized?: boolean };

/** One item of a batch, with its value of the batched parameter. */
export interface ItemCheck {
  parameter: string;
  content: Bytes;
}

export type RequestCommand =
  /** `requestCap` is the `perMinute` of the last `set_request_cap` that the Worker has applied. */
  | { type: 'fetch'; request: number; handle: number; httpRequest: HttpRequest; isStream: boolean; requestCap?: number | undefined }
  | { type: 'fetch_sent'; request: number; handle: number }
  | { type: 'stream_send'; request: number; text: string }
  | { type: 'check_content'; request: number; content: Bytes }
  | { type: 'check_items'; request: number; items: ItemCheck[] }
  | { type: 'finish_fetch'; request: number; message: string; durationMs?: number; retryHint?: RetryHint | undefined };

/** A value from the remote configuration, which the page has had since the Unix millisecond `changedAt`. */
export type SettingMessage = Setting & { changedAt: number };
export type Setting =
  | { type: 'set_request_cap'; perMinute: number }
  | { type: 'set_request_limits'; maxTotalPerMinute: number; optionalBudget: number }
  | { type: 'set_signers'; signers: string };

export type PageMessage =
  | SettingMessage
  | LinkReport
  | SocketReport
  | RequestReport
  /** With `groupName` the Worker also serves the followers of that group. The page has dialed the tracker at `firstTrackerIndex`. */
  | { type: 'start'; wasmUrl: string; options: EngineOptions; groupName: string | undefined; firstTrackerIndex: number }
  | { type: 'subscribe'; handle: number; tab?: number; document: string; parameters: string; restored: Uint8Array | undefined; restoredEpoch?: number; restoredAgeMs?: number; credentialsNumber?: number; workerBaseUrl?: string }
  | { type: 'append_entry'; storageKey: string; row: Row }
  | { type: 'unsubscribe'; handle: number }
  | { type: 'get'; handle: number; document: string; parameters: string; version: bigint; hash: string | undefined; elapsedMs: number }
  /** The bounds on UTC when the page's wall clock read `sentAtWallMs`. */
  | { type: 'set_reference_clock'; earliestMs: number; latestMs: number; sentAtWallMs: number }
  | { type: 'charge_request'; key: string; isTabWide: boolean }
  | { type: 'visibility'; isHidden: boolean }
  /** Follows the subscriptions that the leader had when its Worker started. */
  | { type: 'subscriptions_sent' }
  | { type: 'pong' | 'online' | 'service_worker_found' | 'close' };

export type WorkerMessage =
  | LinkCommand
  | SocketCommand
  | RequestCommand
  | { type: 'record'; handle: number; entry: Entry; origin: Origin }
  /** Answers the tab's oldest `append_entry`. */
  | { type: 'entry_appended'; isStored: boolean }
  /** With `isCatchingUp` the core has delivered no record since it last subscribed, so the status is about none that the page has. */
  | { type: 'freshness'; handle: number; status: CoreStatus; itemError?: string; leaseMs: number; sentAtWallMs: number; isCatchingUp?: boolean }
  | { type: 'inspection'; handle: number; inspection: CoreInspection }
  /** Answers a second `subscribe` while a request with the previous credentials is open. */
  | { type: 'request_outdated'; handle: number }
  | { type: 'subscription_failed' | 'get_failed'; handle: number; message: string }
  /** The next `count` records of the call are the contents that it has found. */
  | { type: 'get_unconfirmed'; handle: number; count: number }
  | { type: 'preconnect'; handle: number }
  | { type: 'event'; kind: CoreEventKind; handle: number; feedId: string; version: bigint; hash: string }
  | { type: 'reference_clock_lost' | 'ping' }
  /** The Worker has closed its peer, because that of another leader has started. */
  | { type: 'replaced' }
  | { type: 'stats'; stats: CoreStats; hasEntryLog?: boolean }
  | { type: 'error' | 'crashed'; message: string };

/** A message on the channel of a group. A page sends the first three, and a Worker `ready` when its peer has started. */
export type GroupMessage =
  | { type: 'join'; channelName: string }
  /** A follower has heard nothing. The leader's page answers with `elected` while its Worker loads. */
  | { type: 'probe' }
  | { type: 'elected' }
  | { type: 'ready'; leaderId: string };

/** A Worker's message on the channel of one follower. An empty batch is a heartbeat. */
export interface LeaderBatch {
  leaderId: string;
  messages: WorkerMessage[];
  /** `rejoin`: the Worker has removed the follower. `take_over`: the leader's page does not answer. */
  command?: 'rejoin' | 'take_over' | undefined;
}

/** A follower's message on its channel. */
export interface FollowerMessage {
  leaderId: string | undefined;
  message: PageMessage;
}
