// The functions of cmd/wasm. A Go string parameter is two numbers, an address and a size; a bool is 0 or 1.

export interface WasmExports {
  memory: WebAssembly.Memory;
  _initialize(): void;
  pushArgument(size: number): number;
  finishCall(): number;
  getPacketAddress(): number;
  getMaxPacketBytes(): number;
}

/** The exports that take the time as their first parameter, with their other parameters. */
export interface WasmCalls {
  start: [wallMs: number, device: number, trackerCount: number, isMobile: boolean, isReceiveOnly: boolean, hasDirectFallback: boolean];
  handleTimer: [];
  handleSleep: [];
  setReferenceClock: [earliestMs: number, latestMs: number];
  setTimersThrottled: [isThrottled: boolean];
  setRequestCap: [perMinute: number];
  setRequestLimits: [maxTotalPerMinute: number, optionalBudget: number];
  chargeRequest: [isTabWide: boolean];
  closePeer: [];
  readStats: [];
  handlePacket: [link: number, size: number];
  handleDescription: [link: number];
  handleLinkOpen: [link: number];
  handleLinkClosed: [link: number];
  handleTrackerState: [connection: number, index: number, isOpen: boolean];
  handleTrackerMessage: [connection: number, index: number];
  handleWriteResult: [isSuccess: boolean];
  restoreHeld: [];
  subscribe: [handle: number, tab: number, restoredEpoch: number, restoredAgeMs: number, credentialsNumber: number];
  unsubscribe: [handle: number];
  get: [handle: number, version: bigint, elapsedMs: number];
  countRedirect: [request: number];
  handleResponse: [request: number, status: number];
  handleStreamLine: [request: number];
  handleStreamData: [request: number];
  acceptContent: [request: number];
  acceptItems: [request: number];
  failRequest: [request: number, isOversized: boolean];
  setSigners: [];
  buildDirectRequest: [];
  verifyDirectResponse: [];
}

type Slice = [address: number, size: number];

export interface WasmImports {
  send(link: number, ...packet: Slice): void;
  openLink(link: number, allowsTurn: number, ...offer: Slice): void;
  acceptAnswer(link: number, ...answer: Slice): void;
  closeLink(link: number): void;
  dialTracker(connection: number, index: number): void;
  disconnectTrackers(): void;
  sendToTracker(index: number, ...message: Slice): void;
  deliverRecord(handle: number, epoch: number, version: bigint, revision: bigint, publishedAt: number, asOf: number, origin: number, ...contentAndRecord: [...Slice, ...Slice]): void;
  reportFreshness(handle: number, ...statusItemErrorStaleTimeAndIsCatchingUp: [...Slice, ...Slice, number, number]): void;
  failSubscription(handle: number, ...message: Slice): void;
  reportUnconfirmed(handle: number, count: number): void;
  failGet(handle: number, ...message: Slice): void;
  deleteHeld(...key: Slice): void;
  putHeld(...keyAndValue: [...Slice, ...Slice]): void;
  commitHeld(): void;
  preconnect(handle: number): void;
  /** The slices are the method, the URL, the headers and the body. For a signing proxy the URL is that of every instance, each followed by a space. */
  fetch(request: number, handle: number, ...slicesAndIsStream: [...Slice, ...Slice, ...Slice, ...Slice, number]): void;
  sendStreamMessage(request: number, ...text: Slice): void;
  countStreamedVersion(request: number): void;
  checkContent(request: number, ...content: Slice): void;
  addItemCheck(...parameterAndContent: [...Slice, ...Slice]): void;
  /** Has the page check the items that were added since the last call. */
  checkItems(request: number): void;
  finishFetch(request: number, ...message: Slice): void;
  /** Reports whether `hashKeccak256` and `recoverAddress` may be called, and otherwise starts to load them. */
  loadCurve(): boolean;
  hashKeccak256(...dataAndHashAddress: [...Slice, number]): void;
  recoverAddress(digestAddress: number, signatureAddress: number, signerAddress: number): boolean;
  /** The current call has done nothing, and must be repeated when the curve is loaded. */
  deferCall(): void;
  deliverReading(version: bigint, publishedAt: number, asOf: number, nextAt: number, date: number, hasAge: number, ageMs: number, ageBoundMs: number, lagMs: number, ...content: Slice): void;
  failDirect(...messageAndIsRejected: [...Slice, number]): void;
  /** `nextRequestMs` is NaN if it is unknown, and `parent` zero. */
  reportInspection(handle: number, parent: bigint, isFetcher: number, nextRequestMs: number, versionRequestCount: number, ...ledgerReason: Slice): void;
  reportStats(
    peer: bigint,
    isJoined: number,
    isRouter: number,
    linkCount: number,
    peerCountEstimate: number,
    watchedFeedCount: number,
    relayedFeedCount: number,
    heldVersionCount: number,
    sentBytes: number,
    receivedBytes: number,
    tabCountEstimate: number,
    requestsPerMinuteEstimate: number,
  ): void;
  reportEvent(...kindHandleFeedVersionHash: [...Slice, number, bigint, bigint, ...Slice]): void;
  reportError(...message: Slice): void;
}
