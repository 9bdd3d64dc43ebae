import type { PeerEvents } from './wasm-peer.ts';

const DIAL_TIMEOUT_MS = 10_000;

/** At most one WebSocket per tracker. The module decides which to dial. */
export class TrackerSockets {
  private sockets: WebSocket[] = [];
  private readonly dialTimers: ReturnType<typeof setTimeout>[] = [];
  private readonly urls: readonly string[];
  private readonly peer: PeerEvents;

  constructor(urls: readonly string[], peer: PeerEvents) {
    this.urls = urls;
    this.peer = peer;
  }

  /** `connection` is returned to the module with each event of the socket. */
  dial(connection: number, index: number): void {
    const { sockets } = this;
    let hasEnded = false;
    const reportState = (isOpen: boolean): void => {
      if (this.sockets !== sockets || hasEnded) return;
      hasEnded = !isOpen;
      clearTimeout(this.dialTimers[index]);
      this.peer.call('handleTrackerState', [connection, index, isOpen]);
    };
    try {
      const socket = new WebSocket(this.urls[index] ?? '');
      sockets[index] = socket;
      socket.onopen = () => reportState(true);
      // A socket that the Content Security Policy blocks may fire only `error`.
      socket.onclose = socket.onerror = () => reportState(false);
      socket.onmessage = ({ data }: MessageEvent<unknown>) => {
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
