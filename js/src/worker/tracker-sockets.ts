import type { WasmPeer } from './wasm-peer.ts';

const DIAL_TIMEOUT_MS = 10_000;
/** How long one tracker may delay the result of the others. */
const SLOW_TRACKER_TIMEOUT_MS = 1000;

/** One WebSocket per tracker. */
export class TrackerSockets {
  private sockets: WebSocket[] = [];
  /** For each tracker, the timeout of its dial or the delay before it. */
  private readonly dialTimers: ReturnType<typeof setTimeout>[] = [];
  private slowTrackerTimer: ReturnType<typeof setTimeout> | undefined;
  private readonly urls: readonly string[];
  private readonly peer: WasmPeer;

  constructor(urls: readonly string[], peer: WasmPeer) {
    this.urls = urls;
    this.peer = peer;
  }

  connect(): void {
    this.sockets = [];
    this.urls.forEach((_, index) => this.dial(index));
  }

  redial(index: number, delayMs: number): void {
    this.dialTimers[index] = setTimeout(() => this.dial(index), delayMs);
  }

  private dial(index: number): void {
    const { sockets } = this;
    let hasEnded = false;
    const reportState = (isOpen: boolean): void => {
      if (this.sockets !== sockets || hasEnded) return;
      hasEnded = !isOpen;
      clearTimeout(this.dialTimers[index]);
      this.peer.call('handleTrackerState', [index, isOpen]);
    };
    try {
      const socket = new WebSocket(this.urls[index] ?? '');
      sockets[index] = socket;
      socket.onopen = () => reportState(true);
      // A socket that the Content Security Policy blocks may fire only `error`.
      socket.onclose = socket.onerror = () => reportState(false);
      socket.onmessage = ({ data }: MessageEvent<unknown>) => {
        if (this.sockets === sockets && typeof data === 'string') this.peer.call('handleTrackerMessage', [index], data);
      };
      this.dialTimers[index] = setTimeout(() => socket.close(), DIAL_TIMEOUT_MS);
    } catch {
      // The constructor throws for ws: on an https: page.
      queueMicrotask(() => reportState(false));
    }
  }

  disconnect(): void {
    this.dialTimers.forEach((timer) => clearTimeout(timer));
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
