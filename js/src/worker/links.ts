import { sendPacket, watchChannel } from '../engine/data-channel.ts';
import type { Bytes, LinkCommand, LinkReport } from '../engine/messages.ts';
import type { PeerEvents } from './wasm-peer.ts';

/** The time that a closing channel gets to transmit what is queued, before its connection closes. */
const FLUSH_DELAY_MS = 300;

interface Link {
  readonly abortController: AbortController;
  /** Unset if the page relays the link's packets. */
  channel?: RTCDataChannel;
  isOpen: boolean;
}

/** The Worker's side of the connections. The page's side is ConnectionPool. */
export class Links {
  private readonly links = new Map<number, Link>();
  private readonly peer: PeerEvents;
  private readonly post: (command: LinkCommand) => void;

  constructor(peer: PeerEvents, post: (command: LinkCommand) => void) {
    this.peer = peer;
    this.post = post;
  }

  open(link: number, offer: string | undefined, allowsTurn: boolean): void {
    this.links.set(link, { abortController: new AbortController(), isOpen: false });
    this.post({ type: 'open_link', link, offer, allowsTurn });
  }

  send(link: number, packet: Bytes): void {
    const state = this.links.get(link);
    if (state?.channel) sendPacket(state.channel, packet);
    else if (state) this.post({ type: 'send', link, packet: packet.slice() });
  }

  close(link: number): void {
    const state = this.links.get(link);
    if (!state) return;
    this.links.delete(link);
    state.abortController.abort();
    if (state.channel) state.channel.close();
    else this.post({ type: 'close_channel', link });
    setTimeout(() => this.post({ type: 'close_link', link }), state.isOpen ? FLUSH_DELAY_MS : 0);
  }

  /** Closes a link at once, so that its id can be used again. */
  discard(link: number): void {
    this.links.get(link)?.abortController.abort();
    this.links.delete(link);
    this.post({ type: 'close_link', link });
  }

  handleReport(report: LinkReport): void {
    const { link } = report;
    const state = this.links.get(link);
    if (!state) return;
    switch (report.type) {
      case 'packet':
        this.peer.receivePacket(link, report.packet);
        break;
      case 'channel':
        state.channel = report.channel;
        watchChannel(report.channel, link, state.abortController.signal, (channelReport) => this.handleReport(channelReport));
        break;
      case 'description':
        this.peer.call('handleDescription', [link], report.description);
        break;
      case 'link_open':
        state.isOpen = true;
        this.peer.call('handleLinkOpen', [link]);
        break;
      case 'link_closed':
        state.isOpen = false;
        this.close(link);
        this.peer.call('handleLinkClosed', [link]);
    }
  }
}
