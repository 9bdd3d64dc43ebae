import type { SocketCommand, SocketReport } from './messages.ts';

/** bootstrap.FirstOfferCount. */
export const FIRST_OFFER_COUNT = 3;

/** The page's side of a Worker's first connection to a tracker. The page dials it, because the dial's three round trips then overlap the loading of the Worker. */
export class FirstSocket {
  readonly trackerIndex: number;
  private socket: WebSocket | undefined;

  /** `opened` is a socket from the page's HTML. It is used if it leads to one of `trackers`, and has not closed. */
  constructor(trackers: readonly string[], opened: WebSocket | undefined, onError: (error: Error) => void) {
    const openedIndex = opened ? trackers.findIndex((url) => isSameUrl(url, opened.url)) : -1;
    if (opened && openedIndex < 0) onError(new Error(`preconnection.socket has the URL ${JSON.stringify(opened.url)}, expected one of trackers`));
    const isUsable = opened !== undefined && openedIndex >= 0 && opened.readyState <= opened.OPEN;
    if (!isUsable) opened?.close();
    this.trackerIndex = isUsable ? openedIndex : Math.floor(Math.random() * trackers.length);
    try {
      this.socket = isUsable ? opened : new WebSocket(trackers[this.trackerIndex] ?? '');
    } catch {
      // The constructor throws for ws: on an https: page.
    }
  }

  /** Passes the socket's state and its later events to `post`. */
  relayEvents(post: (report: SocketReport) => void): void {
    const { socket } = this;
    if (!socket) return post({ type: 'socket_event', event: 'close' });
    // A socket that the Content Security Policy blocks may fire only `error`.
    socket.onclose = socket.onerror = () => post({ type: 'socket_event', event: 'close' });
    socket.onopen = () => post({ type: 'socket_event', event: 'open' });
    socket.onmessage = ({ data }: MessageEvent<unknown>) => typeof data === 'string' && post({ type: 'socket_event', event: 'message', text: data });
    if (socket.readyState === socket.OPEN) post({ type: 'socket_event', event: 'open' });
  }

  handleCommand({ text }: SocketCommand): void {
    const { socket } = this;
    if (text === undefined) this.close();
    else if (socket && socket.readyState === socket.OPEN) socket.send(text);
  }

  close(): void {
    this.socket?.close();
    this.socket = undefined;
  }
}

function isSameUrl(a: string, b: string): boolean {
  try {
    return new URL(a).href === new URL(b).href;
  } catch {
    return false;
  }
}
