import type { SocketCommand, SocketReport } from '../engine/messages.ts';
import type { PeerEvents } from './wasm-peer.ts';

const DIAL_TIMEOUT_MS = 10_000;

/** The Worker's side of the socket that the page has dialed, with the members of a WebSocket that TrackerSockets uses. */
export class PageSocket {
  onopen: (() => void) | null = null;
  onclose: (() => void) | null = null;
  onerror: unknown;
  onmessage: ((event: { data: unknown }) => void) | null = null;
  private readonly post: (command: SocketCommand) => void;

  constructor(post: (command: SocketCommand) => void) {
    this.post = post;
  }

  handleReport({ event, text }: SocketReport): void {
    this[`on${event}`]?.({ data: text });
  }

  send(text: string): void {
    this.post({ type: 'socket_command', text });
  }

  close(): void {
    this.post({ type: 'socket_command' });
  }
}

/** At most one WebSocket per tracker. The module decides which to dial. */
export class TrackerSockets {
  private sockets: (WebSocket | PageSocket)[] = [];
  private readonly dialTimers: ReturnType<typeof setTimeout>[] = [];
  private readonly urls: readonly string[];
  private readonly peer: PeerEvents;

  constructor(urls: readonly string[], peer: PeerEvents) {
    this.urls = urls;
    this.peer = peer;
  }

  /** `connection` is returned to the module with each event of the socket. */
  dial(connection: number, index: number, dialed?: PageSocket): void {
    const { sockets } = this;
    let hasEnded = false;
    const reportState = (isOpen: boolean): void => {
      if (this.sockets !== sockets || hasEnded) return;
      hasEnded = !isOpen;
      clearTimeout(this.dialTimers[index]);
      this.peer.call('handleTrackerState', [connection, index, isOpen]);
    };
    try {
      const socket = dialed ?? new WebSocket(this.urls[index] ?? '');
      sockets[index] = socket;
      socket.onopen = () => reportState(true);
      // A socket that the Content Security Policy blocks may fire only `error`.
      socket.onclose = socket.onerror = () => reportState(false);
      socket.onmessage = ({ data }: { data: unknown }) => {
        if (this.sockets === sockets && !hasEnded && typeof data === 'string') this.peer.call('handleTrackerMessage', [connection, index], data);
      };
      this.dialTimers[index] = setTimeout(() => socket.close(), DIAL_TIMEOUT_MS);
    } catch {
      // The constructor throws for ws: on an https: page.
      queueMicrotask(() => reportState(false));
    }
  }

  disconnect(): void {
    this.dialTimers.forEach((timer) => clearTimeout(timer));
    this.sockets.forEach((socket) => socket.close());
    this.sockets = [];
  }

  send(index: number, message: string): void {
    this.sockets[index]?.send(message);
  }
}
