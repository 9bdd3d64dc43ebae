import { toError } from '../errors.ts';
import { RateLimiter } from '../rate-limiter.ts';
import { sendPacket, watchChannel } from './data-channel.ts';
import { Gatherer } from './gatherer.ts';
import type { IceServers } from './ice-servers.ts';
import type { LinkCommand, LinkReport } from './messages.ts';

const CONSTRUCTOR_RETRY_DELAY_MS = 5000;
/** A browser refreshes the mappings of a spare connection in a NAT. This bounds the effect of a change of the public address. */
const SPARE_LIFETIME_MS = 60_000;

// Chromium allows 500 connections per page and counts closed ones until garbage collection. The
// limiter belongs to the page, like that limit, and still admits all links of a joining tab at once.
const creationLimiter = /* @__PURE__ */ new RateLimiter(80, 10_000);

// A closed connection keeps about 150 KB of native memory until garbage collection, which Chromium does not schedule
// for that memory: a page that allocates little holds 100 of them. A buffer with the same lifetime is counted, and costs
// no physical memory while it is not written, if it is large enough to be mapped by itself. See journal/browser-driver.md.
const MEMORY_PRESSURE_BYTES = 1 << 20;
const memoryPressure = /* @__PURE__ */ new WeakMap<RTCPeerConnection, ArrayBuffer>();

function closeConnection(peerConnection: RTCPeerConnection | undefined): void {
  if (!peerConnection) return;
  peerConnection.close();
  memoryPressure.set(peerConnection, new ArrayBuffer(MEMORY_PRESSURE_BYTES));
}

interface Connection {
  readonly abortController: AbortController;
  peerConnection?: RTCPeerConnection;
  /** Set if the channel could not be transferred to the Worker. */
  relayedChannel?: RTCDataChannel;
}

/** Sends a message to the Worker. Throws if an object in `transfer` is not transferable. */
type Post = (report: LinkReport, transfer?: Transferable[]) => void;

/** Reports whether a setting or an extension has removed WebRTC. */
export function lacksWebRtc(): boolean {
  return typeof RTCPeerConnection !== 'function';
}

/** Owns the RTCPeerConnections, which only the main thread can create. */
export class ConnectionPool {
  private readonly connections = new Map<number, Connection>();
  private readonly gatherer = new Gatherer();
  private constructorRetryTime = 0;
  /** Connections that gather their candidates ahead of a link, which saves it the round trip to the STUN server. Firefox gathers none. */
  private readonly spares: { peerConnection: RTCPeerConnection; createdAt: number }[] = [];
  private spareCount = 0;
  private readonly iceServers: IceServers;
  private readonly post: Post;
  private readonly onError: (error: Error) => void;

  constructor(iceServers: IceServers, post: Post, onError: (error: Error) => void) {
    this.iceServers = iceServers;
    this.post = post;
    this.onError = onError;
  }

  handleCommand(command: LinkCommand): void {
    const { link } = command;
    const connection = this.connections.get(link);
    switch (command.type) {
      case 'open_link':
        this.openLink(link, command.offer, command.allowsTurn).catch(() => this.failLink(link));
        break;
      case 'accept_answer':
        connection?.peerConnection?.setRemoteDescription({ type: 'answer', sdp: command.answer }).catch(() => this.failLink(link));
        break;
      case 'send':
        if (connection?.relayedChannel) sendPacket(connection.relayedChannel, command.packet);
        break;
      case 'close_channel':
        connection?.relayedChannel?.close();
        break;
      case 'close_link':
        this.closeLink(link);
    }
  }

  /** Closes all connections synchronously, so that it also works in `pagehide`. */
  close(): void {
    for (const link of this.connections.keys()) this.closeLink(link);
    this.setSpareCount(0);
  }

  /** Takes over connections that have no description yet. A mesh that is created again finds them closed. */
  addSpares(peerConnections: readonly RTCPeerConnection[]): void {
    for (const peerConnection of peerConnections) {
      if (peerConnection.signalingState === 'stable' && !peerConnection.localDescription) this.spares.push({ peerConnection, createdAt: performance.now() });
    }
  }

  /** Closes the spare connections that are old or beyond `count`, and creates the missing ones. The caller limits their rate. */
  setSpareCount(count: number): void {
    const now = performance.now();
    while (this.spares.length > count || now - (this.spares[0]?.createdAt ?? now) >= SPARE_LIFETIME_MS) closeConnection(this.spares.shift()?.peerConnection);
    this.spareCount = count;
    if (this.spares.length === count) return;
    const createSpares = (configuration: RTCConfiguration): void => {
      // With that policy a spare would hold a TURN allocation.
      if (!configuration.iceServers?.length || configuration.iceTransportPolicy === 'relay') return;
      while (this.spares.length < this.spareCount) this.spares.push({ peerConnection: new RTCPeerConnection({ ...configuration, iceCandidatePoolSize: 1 }), createdAt: now });
    };
    this.iceServers.getConfiguration(false).then(createSpares).catch(() => undefined); // The next link reports the same error.
  }

  private async openLink(link: number, offer: string | undefined, allowsTurn: boolean): Promise<void> {
    const connection: Connection = { abortController: new AbortController() };
    const { signal } = connection.abortController;
    this.connections.set(link, connection);
    const configuration = await this.iceServers.getConfiguration(allowsTurn);
    await creationLimiter.acquire(signal);
    signal.throwIfAborted();

    const peerConnection = (allowsTurn ? undefined : this.spares.shift()?.peerConnection) ?? this.createPeerConnection(configuration);
    connection.peerConnection = peerConnection;
    peerConnection.addEventListener(
      'connectionstatechange',
      () => {
        if (['failed', 'closed'].includes(peerConnection.connectionState)) this.failLink(link);
      },
      { signal },
    );
    const channel = peerConnection.createDataChannel('', { negotiated: true, id: 0, ordered: false, maxRetransmits: 0 });
    try {
      // A channel can be transferred only in the task that created it.
      this.post({ type: 'channel', link, channel }, [channel]);
    } catch {
      connection.relayedChannel = channel;
      watchChannel(channel, link, signal, this.post);
    }

    if (offer !== undefined) await peerConnection.setRemoteDescription({ type: 'offer', sdp: offer });
    await peerConnection.setLocalDescription();
    const description = await this.gatherer.gather(peerConnection, signal, allowsTurn);
    this.post({ type: 'description', link, description });
  }

  private createPeerConnection(configuration: RTCConfiguration): RTCPeerConnection {
    if (performance.now() < this.constructorRetryTime) throw new Error('RTCPeerConnection failed recently');
    try {
      return new RTCPeerConnection(configuration);
    } catch (error) {
      this.constructorRetryTime = performance.now() + CONSTRUCTOR_RETRY_DELAY_MS;
      this.onError(new Error(`cannot create an RTCPeerConnection: ${toError(error).message}`, { cause: error }));
      throw error;
    }
  }

  private failLink(link: number): void {
    if (!this.connections.has(link)) return;
    this.closeLink(link);
    this.post({ type: 'link_closed', link });
  }

  private closeLink(link: number): void {
    const connection = this.connections.get(link);
    this.connections.delete(link);
    // Aborting removes every listener, so that the connection can be garbage collected.
    connection?.abortController.abort();
    closeConnection(connection?.peerConnection);
  }
}
