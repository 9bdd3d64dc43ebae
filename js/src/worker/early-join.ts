import type { EngineOptions, LinkCommand, SocketCommand } from '../engine/messages.ts';
import type { WasmCalls } from './abi.ts';
import { compactDescription } from './compact-description.ts';
import { buildAnnounce, computePeerId, parseAnswer, selectFirstTracker, type TrackerMessage } from './first-signals.ts';
import { Links } from './links.ts';
import { PageSocket, TrackerSockets } from './tracker-sockets.ts';
import type { PeerEvents } from './wasm-peer.ts';

/** The ids that the core gives its first bootstrap.FirstOfferCount links, and its first connection to the trackers. */
const FIRST_LINKS = [1, 2, 3];
const FIRST_CONNECTION = 1;
/** A neighbor closes a link that has been open for 5 s without a hello. */
const TIMEOUT_MS = 4000;
const SUBSCRIPTION_TIMEOUT_MS = 100;
const MAX_EVENT_COUNT = 256;
const MAX_SEED_COUNT = 256;

const createSeed = (): Uint8Array => crypto.getRandomValues(new Uint8Array(32));

/**
 * Makes the core's first attempt to join while the module loads: on the socket that the page has dialed, it sends the offers and applies their answers.
 * It decides nothing. The core then starts the same attempt, gets the recorded events, and judges each as if it had just arrived.
 * An effect that has already happened is skipped, and any other is carried out, so a core that starts differently loses only time.
 */
export class EarlyJoin implements PeerEvents {
  /** The core must start with it, because the peer's id follows from it. */
  seed = createSeed();
  readonly links: Links;
  readonly firstSocket: PageSocket;
  private readonly trackers: TrackerSockets;
  /** Unset once the core gets events directly. */
  private events: { isFromTracker: boolean; deliver(): void }[] | undefined;
  private hasCoreStarted = false;
  private isReplaying = false;
  private timer: ReturnType<typeof setTimeout> | undefined;
  /** The tracker and the links that are open, and that the core has yet to ask for. */
  private unclaimedTracker: number | undefined;
  private readonly unclaimedLinks = new Set<number>();
  private openTracker: number | undefined;
  private hasOpenLink = false;
  private readonly descriptions = new Map<number, number[]>();
  /** Sent on the socket of `announcedTracker`, until that is dialed again. */
  private announce: TrackerMessage | undefined;
  private announcedTracker: number | undefined;
  private readonly answers = new Map<number, string>();
  private readonly options: EngineOptions;
  private readonly peer: PeerEvents;
  private readonly post: (command: LinkCommand) => void;

  constructor(options: EngineOptions, peer: PeerEvents, post: (command: LinkCommand | SocketCommand) => void) {
    this.options = options;
    this.peer = peer;
    this.post = post;
    this.links = new Links(this, post);
    this.firstSocket = new PageSocket(post);
    this.trackers = new TrackerSockets(options.trackers, this);
  }

  start(trackerIndex: number): void {
    this.events = [];
    // The core's first tracker follows from its id.
    for (let count = 0; count < MAX_SEED_COUNT && selectFirstTracker(this.seed, this.options.trackers.length) !== trackerIndex; count++) this.seed = createSeed();
    this.unclaimedTracker = trackerIndex;
    this.trackers.dial(FIRST_CONNECTION, trackerIndex, this.firstSocket);
    for (const link of FIRST_LINKS) {
      this.unclaimedLinks.add(link);
      this.links.open(link, undefined, false);
    }
    this.restartTimer();
  }

  /** Follows the core's start, in which it has asked for its tracker and its links. The hello on an open link should name the page's feeds. */
  handleCoreStart(): void {
    this.discardUnclaimed();
    this.hasCoreStarted = true;
    if (this.hasOpenLink) this.timer = setTimeout(() => this.replayEvents(), SUBSCRIPTION_TIMEOUT_MS);
    else this.replayEvents();
  }

  /** Gives the recorded events to the core, which must have started. */
  replayEvents(): void {
    clearTimeout(this.timer);
    const { events = [] } = this;
    [this.events, this.isReplaying] = [undefined, true];
    for (const event of events) event.deliver();
    this.isReplaying = false;
  }

  call<Name extends keyof WasmCalls>(name: Name, parameters: WasmCalls[Name], ...byteArguments: (string | Uint8Array)[]): void {
    if (!this.events) return this.peer.call(name, parameters, ...byteArguments);
    this.recordEvent(name.startsWith('handleTracker'), () => this.peer.call(name, parameters, ...byteArguments));
    if (this.events) this.advanceAttempt(name, parameters, String(byteArguments[0]));
  }

  receivePacket(link: number, packet: ArrayBuffer): void {
    if (this.events) this.recordEvent(false, () => this.peer.receivePacket(link, packet));
    else this.peer.receivePacket(link, packet);
  }

  dialTracker(connection: number, index: number): void {
    if (connection === FIRST_CONNECTION && index === this.unclaimedTracker) {
      this.unclaimedTracker = undefined;
    } else {
      this.discardUnclaimedTracker();
      if (index === this.announcedTracker) this.announce = undefined;
      this.trackers.dial(connection, index);
    }
  }

  /** The core disconnects before it connects. */
  disconnectTrackers(): void {
    if (this.unclaimedTracker === undefined) this.trackers.disconnect();
  }

  openLink(link: number, offer: string | undefined, allowsTurn: boolean): void {
    if (!this.unclaimedLinks.delete(link)) this.links.open(link, offer, allowsTurn);
  }

  acceptAnswer(link: number, answer: string): void {
    if (this.answers.get(link) !== answer) this.post({ type: 'accept_answer', link, answer });
  }

  /** Leaves out the offers that have been sent. The reply to an announce with only those is among the recorded events. */
  sendToTracker(index: number, text: string): void {
    const announce = index === this.announcedTracker ? this.announce : undefined;
    const message = announce && (JSON.parse(text) as TrackerMessage);
    if (!announce || !message?.offers?.length || message.info_hash !== announce.info_hash || message.peer_id !== announce.peer_id) return this.trackers.send(index, text);
    const offers = message.offers.filter(({ offer_id: id }) => !announce.offers?.some((sent) => sent.offer_id === id));
    if (offers.length > 0 || !this.isReplaying) this.trackers.send(index, JSON.stringify({ ...message, numwant: offers.length, offers }));
  }

  private recordEvent(isFromTracker: boolean, deliver: () => void): void {
    if ((this.events?.push({ isFromTracker, deliver }) ?? 0) <= MAX_EVENT_COUNT) return;
    if (this.hasCoreStarted) this.replayEvents();
    else this.abandon();
  }

  private advanceAttempt(name: keyof WasmCalls, [first = 0, second, third]: readonly unknown[], text: string): void {
    if (name === 'handleTrackerState') {
      this.openTracker = third ? Number(second) : undefined;
    } else if (name === 'handleDescription') {
      const description = compactDescription(text);
      if (description) this.descriptions.set(Number(first), description);
    } else if (name === 'handleLinkOpen' && !this.hasOpenLink) {
      this.hasOpenLink = true;
      this.restartTimer();
    } else if (name === 'handleTrackerMessage' && this.announce) {
      const parsed = parseAnswer(text, this.announce);
      if (!parsed || this.answers.has(parsed.link)) return;
      this.answers.set(parsed.link, parsed.answer);
      this.post({ type: 'accept_answer', ...parsed });
    }
    if (this.announce || this.openTracker === undefined || this.descriptions.size < FIRST_LINKS.length) return;
    this.announce = buildAnnounce(this.options.namespace, computePeerId(this.seed), this.options.isReceiveOnly, this.descriptions);
    this.announcedTracker = this.openTracker;
    this.trackers.send(this.openTracker, JSON.stringify(this.announce));
  }

  private restartTimer(): void {
    clearTimeout(this.timer);
    this.timer = setTimeout(() => this.abandon(), TIMEOUT_MS);
  }

  /** Frees the neighbors' links if the module is too late for them. The core then joins by itself, under another id. */
  private abandon(): void {
    this.discardUnclaimed();
    this.events = undefined;
    this.answers.clear();
    this.seed = createSeed();
  }

  private discardUnclaimed(): void {
    clearTimeout(this.timer);
    this.discardUnclaimedTracker();
    for (const link of this.unclaimedLinks) this.links.discard(link);
    this.unclaimedLinks.clear();
  }

  private discardUnclaimedTracker(): void {
    if (this.unclaimedTracker === undefined) return;
    this.trackers.disconnect();
    this.unclaimedTracker = this.announce = undefined;
    this.events = this.events?.filter(({ isFromTracker }) => !isFromTracker);
  }
}
