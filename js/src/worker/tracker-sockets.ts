import type { WasmPeer } from './wasm-peer.ts';

const DIAL_TIMEOUT_MS = 10_000;
/** How long one tracker may delay the result of the others. */
const SLOW_TRACKER_TIMEOUT_MS = 1000;

/** One WebSocket per tracker. */
export class TrackerSockets {
  private sockets: WebSocket[] = [];
  private dialTimer: ReturnType<typeof setTimeout> | undefined;
  private slowTrackerTimer: ReturnType<typeof setTimeout> | undefined;
  private readonly urls: readonly string[];
  private readonly peer: WasmPeer;

  constructor(urls: readonly string[], peer: WasmPeer) {
    this.urls = urls;
    this.peer = peer;
  }

  connect(): void {
    const sockets: WebSocket[] = [];
    this.sockets = sockets;
    this.urls.forEach((url, index) => {
      const reportState = (isOpen: boolean): void => {
        if (this.sockets === sockets) this.peer.call('handleTrackerState', [index, isOpen]);
      };
      try {
        const socket = new WebSocket(url);
        sockets[index] = socket;
        socket.onopen = () => reportState(true);
        // A socket that the Content Security Policy blocks may fire only `error`.
        socket.onclose = socket.onerror = () => reportState(false);
        socket.onmessage = ({ data }: MessageEvent<unknown>) => {
          if (this.sockets === sockets && typeof data === 'string') this.peer.call('handleTrackerMessage', [index], data);
        };
      } catch {
        // The constructor throws for ws: on an https: page.
        queueMicrotask(() => reportState(false));
      }
    });
    this.dialTimer = setTimeout(() => {
      for (const socket of sockets.filter(({ readyState }) => readyState === WebSocket.CONNECTING)) socket.close();
    }, DIAL_TIMEOUT_MS);
  }

  disconnect(): void {
    clearTimeout(this.dialTimer);
    this.cancelTimeout();
    this.sockets.forEach((socket) => socket.close());
    this.sockets = [];
  }

  send(index: number, message: string): void {
    this.sockets[index]?.send(message);
  }

  startTimeout(): void {
    this.slowTrackerTimer ??= setTimeout(() => {
      this.slowTrackerTimer = undefined;
      this.peer.call('handleTrackerTimeout', []);
    }, SLOW_TRACKER_TIMEOUT_MS);
  }

  cancelTimeout(): void {
    clearTimeout(this.slowTrackerTimer);
    this.slowTrackerTimer = undefined;
  }
}
