/** How a tab gets a source: not at all, by its own polling, by polling compared with the mesh, or from the mesh. */
export type Mode = 'off' | 'direct' | 'shadow' | 'mesh';

/**
 * Why a public source's content can be believed: the provider's Ed25519 key in hex or base64, a
 * function that checks a proof inside the content, or an explicit decision to believe any peer.
 */
export type Trust =
  | { publicKey: string }
  | { verify: (content: Uint8Array, parameters: FeedParameters) => boolean | Promise<boolean> }
  | 'trustPeers';

/** A `fetchmesh proxy`, which adds the provider's credentials and signs the results. It takes the place of a source's `trust` and `url`. */
export interface SigningProxy {
  /** The base URL of each instance, in the order in which they are tried. */
  url: string | readonly string[];
  /** What `fetchmesh proxy keygen` has printed. It is part of the feeds' identity: rotate with the mesh's `signers`. An oracle needs none. */
  publicKey?: string;
}

/** Accepts a proof that `threshold` of its `keys` have signed. A key is an Ethereum address or an Ed25519 public key, in hex. */
export interface SignerSet {
  threshold: number;
  keys: readonly string[];
}

/** The signer sets that a tab accepts for each oracle or signing proxy, by source key or by the proxy's `publicKey`. A proof must satisfy one of them. */
export type Signers = Readonly<Record<string, readonly SignerSet[]>>;

/** What a source declares about its publish times. Freshness and cost both follow from it. */
export type Timing = (
  | { mode: 'declared'; periodMs: number; jitterMs?: number; hasSlotTimes?: boolean }
  | { mode: 'sampled'; periodMs: number }
  | { mode: 'none' }
  | { mode: 'hint' }
  | { mode: 'long_poll'; afterParameter?: string }
) & { minIntervalMs?: number; maxIntervalMs?: number; maxLagMs?: number } & Partial<PublishDelay>;

/** As a whole `timing`, it keeps the source's default mode. */
export interface PublishDelay {
  /** The least time from a version's timestamp to its publication, which `fetchmesh doctor` measures. */
  publishDelayMs: number;
}

/** The values of a source's `{name}` placeholders. */
export type FeedParameters = Readonly<Record<string, string | number>>;

/** One stream of versions. */
export interface Feed<T> {
  /** Equal for two objects that are the same feed. It has a hash of the URL, and no header or secret. */
  readonly id: string;
  /** The source's key, such as `prices/v1`. */
  readonly key: string;
  readonly parameters: FeedParameters;
  /** Never set: it only carries the type of the feed's data. */
  readonly dataType?: readonly [T];
}

/** A source without placeholders is its own only feed. */
export interface Source<T, ParameterName extends string = string> extends Feed<T> {
  /** Returns the feed with these values for the source's placeholders. */
  withParameters(parameters: Readonly<[ParameterName] extends [never] ? Record<string, never> : Record<ParameterName, string | number>>): Feed<T>;
}

/** Where a value came from: another tab, this tab's own request or, for `cached`, storage. */
export type Origin = 'peer' | 'provider' | 'storage';

/** One version of a feed. */
export interface FeedValue<T> {
  data: T;
  /** The bytes that `data` was parsed from. */
  content: Uint8Array;
  /** The SHA-256 of `content`, as 64 lowercase hex digits. With `version` it names this value for `Mesh.get`. */
  hash: string;
  /** Grows at each page load, and when the provider withdraws or restarts its numbering, or contradicts a forged version. The pair (`epoch`, `version`) never decreases. */
  epoch: number;
  /** The provider's version or, if it has none, the Unix millisecond at which changed content was fetched. */
  version: bigint;
  origin: Origin;
  /** Unix milliseconds on the provider's clock, if the provider reports it. */
  publishedAt: number | undefined;
}

/** Why a feed is not live. docs/integration.md explains each reason. */
export type StaleReason =
  | 'unconfirmed'
  | 'expired'
  | 'tracker_unreachable'
  | 'isolated'
  | 'provider_throttled'
  | 'provider_failed'
  | 'invalid_content'
  | 'request_capped'
  | 'below_stored_version'
  | 'off'
  | 'outdated'
  | 'offline'
  | 'suspended'
  | 'worker_unresponsive';

type NoValue = { [Key in keyof FeedValue<never>]?: undefined };

interface BeforeFirstValue<T> extends NoValue {
  /** The last value that this browser stored for a public feed. No promise covers it: it can precede one that was shown. Its `epoch` is 0. */
  cached?: FeedValue<T> | undefined;
}

type WithValue<T> = FeedValue<T> & { cached?: undefined };

/** The state of a feed, keyed by `status`. A state is immutable, and replaced only when it changes. */
export type FeedState<T> =
  | ({ status: 'loading'; staleReason?: StaleReason; error?: undefined } & BeforeFirstValue<T>)
  | ({ status: 'live'; staleReason?: undefined; error?: undefined } & WithValue<T>)
  | ({ status: 'stale'; staleReason: StaleReason; error?: undefined } & WithValue<T>)
  | ({ status: 'error'; staleReason?: undefined; error: Error } & (WithValue<T> | BeforeFirstValue<T>));

/** The feed that an event is about. */
export interface FeedReference {
  key: string;
  parameters: FeedParameters;
}

/** One item of telemetry. */
export type MeshEvent =
  | { type: 'joined' | 'isolated' }
  | ({ type: 'fetched' | 'stored' | 'rejected'; feedId: string; version: bigint } & Partial<FeedReference>)
  /** `hash` names the content, as in {@link FeedValue}. */
  | ({ type: 'held' | 'saved'; feedId: string; version: bigint; hash: string } & Partial<FeedReference>)
  | ({ type: 'request'; mode: Mode; durationMs: number; error: Error | undefined } & FeedReference)
  | ({ type: 'shadow_compared'; version: bigint; result: 'match' | 'mismatch' | 'mesh_missed' } & FeedReference)
  | { type: 'mode_changed'; key: string; mode: Mode }
  /** This page's `release` is before the `minRelease` of the remote configuration, and its public feeds have stopped. Reload it. */
  | { type: 'outdated'; minRelease: string | number }
  | { type: 'error'; error: Error };

/** A snapshot of a tab's counters, at most 1.5 s old. */
export interface MeshStats {
  /** `failed` means that the Worker or the WebAssembly module could not run. */
  engine: 'stopped' | 'starting' | 'running' | 'failed';
  /** Set if this tab runs the peer. The other tabs of the browser report that peer's figures, except its bytes. */
  isLeader: boolean;
  /** 16 hex digits; empty until the engine runs. */
  peerId: string;
  isJoined: boolean;
  isRouter: boolean;
  linkCount: number;
  /** The estimated number of routers. */
  peerCountEstimate: number;
  /** The peers in the whole deployment, or in this side of a split; 0 while that is unknown. Tabs that share a peer count once. */
  tabCountEstimate: number;
  /** Their paid requests for public feeds in `mesh` and `shadow` mode, without polls; 0 while that is unknown. */
  requestsPerMinuteEstimate: number;
  watchedFeedCount: number;
  relayedFeedCount: number;
  heldVersionCount: number;
  /** Every request that this tab sent to a provider, in any mode. */
  paidRequestCount: number;
  /** New versions received through the mesh engine. */
  displayCount: number;
  /** Those of `displayCount` that another peer fetched. */
  sharedDisplayCount: number;
  sentBytes: number;
  receivedBytes: number;
  /** The current mode of each subscribed source, by key. */
  modes: Record<string, Mode>;
}

/** Why a feed has its state, as plain JSON for a support ticket. Times are Unix milliseconds on the device's clock. The mesh's fields are at most 1.5 s old. */
export interface FeedInspection extends FeedReference {
  inspectedAt: number;
  isSubscribed: boolean;
  mode: Mode | null;
  status: FeedState<unknown>['status'];
  staleReason: StaleReason | null;
  error: string | null;
  epoch: number | null;
  /** In decimal digits. */
  version: string | null;
  origin: Origin | null;
  /** On the provider's clock. */
  publishedAt: number | null;
  /** When the value turns stale unless it is confirmed or replaced, or when the last live value did. */
  leaseEndsAt: number | null;
  /** The status of the last response to this tab's own requests for the feed, or for its batch. */
  lastHttpStatus: number | null;
  lastResponseAt: number | null;
  /** Why this tab's last request for the feed failed. */
  lastRequestError: string | null;
  /** When the next request is planned: by this tab if it polls or `isFetcher`, and otherwise by the feed's fetchers. */
  nextRequestAt: number | null;
  /** The `peerId` of the peer that forwards the feed to this one. */
  parent: string | null;
  /** Set if this peer is one of the few that may request the feed. */
  isFetcher: boolean;
  /** Why the cost limit allows or delays the next request. Unless `isFetcher`, it is null or names a limit of the version. */
  ledgerReason: string | null;
  /** The requests that count toward the limit of 8 for the current version. */
  versionRequestCount: number | null;
}

/** A mode, or the percentages of browsers in `mesh` and in `shadow` mode; the others are `direct`. */
export type Rollout = Mode | { mesh?: number; shadow?: number };

/** The JSON document at `remoteConfigUrl`. */
export interface RemoteConfig {
  mode: Rollout;
  /** Replaces `mode` for the sources with these keys. */
  sources?: Record<string, Rollout>;
  /** A tab with an earlier `release`, or with none, gets an `outdated` event and stops its public feeds. */
  minRelease?: string | number;
  /** Each tab goes from `mesh` mode to polling, or becomes outdated, at a random time within this window. Default 60,000. */
  rollbackWindowMs?: number;
  /** Caps each tab's requests for all public sources together, in every mode, except those of `fetchDirect`. It may be a fraction or zero. */
  maxRequestsPerMinute?: number;
  /** Caps the requests of all tabs in `mesh` mode together, to within about 10% of a minute's. The least watched feeds slow down first. At least 1. */
  maxTotalRequestsPerMinute?: number;
  /** Replaces the `signers` of {@link MeshOptions} for the sources with these keys, also in tabs that are open. */
  signers?: Signers;
}

export interface MeshOptions {
  /** Separates deployments, such as staging and production. */
  namespace: string;
  /** WebSocket URLs of WebTorrent trackers, for first contact. */
  trackers: readonly string[];
  /**
   * STUN and TURN servers. Without STUN only peers on one network can link. TURN is used only after direct links have failed, for two links.
   * A function is called at the start, and again before TURN is used if its result is over 30 s old, so its credentials may expire.
   */
  iceServers?: readonly RTCIceServer[] | (() => readonly RTCIceServer[] | Promise<readonly RTCIceServer[]>);
  iceTransportPolicy?: RTCIceTransportPolicy;
  /** The mode while no remote configuration is known. Default `mesh`, or `direct` with `remoteConfigUrl`. */
  mode?: Mode;
  /** The URL of a static {@link RemoteConfig} file. */
  remoteConfigUrl?: string;
  /** How often that file is read. Default 30,000. */
  remoteConfigIntervalMs?: number;
  /** A URL whose `Date` header is the reference clock. Default: the page's own path. Another origin must expose that header. */
  clockUrl?: string;
  /** The mean of requests per update, from 1 to 1.5, up to which the most watched feeds get a second fetcher. That lowers their p99 latency. 1 means none. Default 1.25. */
  optionalRequestBudget?: number;
  /**
   * Makes the tab a leaf that never pays for a public feed in `mesh` mode, which saves its upload and CPU time.
   * It is off by default because a feed needs a watcher that pays. Turn it on for a minority of tabs, such as
   * those without a key or on a metered network; see journal/switches.md.
   */
  receiveOnly?: boolean;
  /**
   * Lets a tab that cannot reach the mesh pay for the sources that have `maxRequestsPerMinute`.
   * It keeps such a tab live, and is off by default because 1% of tabs doing so cost several
   * times the whole budget. Turn it on where few tabs are cut off; see journal/joining.md.
   */
  directFallback?: boolean;
  /** Makes the tab a leaf as long as routers accept it. Default: detected. */
  isMobile?: boolean;
  /** False gives this tab a peer of its own. By default the tabs of a browser that have the same release and options share one. */
  sharePeer?: boolean;
  /** The application's release, such as `2.14.0` or a build number, for the `minRelease` of the {@link RemoteConfig}. */
  release?: string | number;
  /** What a script in the HTML has started while the application loads: a socket to one of `trackers`, and unused connections that gather candidates. The mesh closes them. */
  preconnection?: { socket?: WebSocket; peerConnections?: readonly RTCPeerConnection[] } | undefined;
  /** Replaces the URL of the package's `worker.js`. It may have another origin, or be a `TrustedScriptURL`. */
  workerUrl?: string | URL | { toString(): string };
  /** Replaces the URL of the package's `fetchmesh.wasm`. */
  wasmUrl?: string | URL;
  /** Replaces the URL of the package's `secp256k1.js`, which only some oracles need. */
  secp256k1Url?: string | URL;
  /** Replaces the signers of oracles, also in the feeds that this tab only relays or holds. It changes no feed's identity. */
  signers?: Signers;
  onEvent?: (event: MeshEvent) => void;
}

export interface GetOptions {
  /** The `hash` of a value or of a `saved` event. The first holder that has this content ends the call. */
  hash?: string | undefined;
}

export interface Mesh {
  /** Calls `listener` with the current state, and then with each change. Returns the function that unsubscribes. */
  subscribe<T>(feed: Feed<T>, listener: (state: FeedState<T>) => void): () => void;
  /** Returns the current state of a feed; `loading` if it has no subscriber. */
  getState<T>(feed: Feed<T>): FeedState<T>;
  /**
   * Asks the holders for one version, and never pays. Resolves to undefined if it is not found in 30 s.
   * Without `hash` it rejects with an `UnconfirmedVersionError`, which has the contents found, except for an oracle, a source without versions,
   * and a source without reorgs if the tab's peer is live and has shown that version and every later one.
   */
  get<T>(feed: Feed<T>, version: bigint | number, options?: GetOptions): Promise<FeedValue<T> | undefined>;
  /** Sends one paid request from this tab, in any mode. */
  fetchDirect<T>(feed: Feed<T>): Promise<FeedValue<T>>;
  /** Says why a feed has its state. It changes nothing, and needs no answer from the Worker. */
  inspect(feed: Feed<unknown>): FeedInspection;
  getStats(): MeshStats;
  /** Leaves the mesh and ends all subscriptions. */
  close(): void;
}
