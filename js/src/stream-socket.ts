// The I/O of a stream, for direct mode and for the mesh engine: a WebSocket, or a response with server-sent events.
import { ProviderError } from './direct/provider-error.ts';
import type { ProviderClient } from './provider-client.ts';
import { isWebSocketUrl } from './sources/endpoint.ts';
import type { FeedDefinition, HttpRequest } from './sources/feed-definition.ts';

/** Longer messages are cut to this size plus one byte, which marks them as oversized. */
export const MAX_MESSAGE_BYTES = 2 << 20;
/** A browser cannot set this header, so it stands for the subprotocols of a WebSocket. */
export const PROTOCOL_HEADER = 'Sec-WebSocket-Protocol';

export interface SocketListener {
  /** `send` does nothing for server-sent events. */
  onOpen(send: (text: string) => void): void;
  /** Gets each message of a WebSocket, or each chunk of an event stream. */
  onData(data: Uint8Array<ArrayBuffer>): void;
}

/** Sends one paid request and reads its stream. Resolves with the response that has refused it, and rejects when the stream ends or `signal` aborts. */
export async function readStream(client: ProviderClient, feed: FeedDefinition, request: HttpRequest, signal: AbortSignal, listener: SocketListener): Promise<Response> {
  signal.throwIfAborted();
  if (isWebSocketUrl(request.url)) {
    client.requestCount++;
    return readWebSocket(request, signal, listener);
  }
  const response = await client.send(feed, request, signal, true);
  if (response.status !== 200 || !/^text\/event-stream/i.test(response.headers.get('Content-Type') ?? '')) {
    response.body?.cancel().catch(() => undefined);
    return response;
  }
  const reader = response.body?.getReader();
  // The source's own `fetch` may ignore the signal.
  signal.addEventListener('abort', () => void reader?.cancel().catch(() => undefined));
  signal.throwIfAborted();
  listener.onOpen(() => undefined);
  for (let chunk; (chunk = (await reader?.read())?.value) && !signal.aborted; ) listener.onData(chunk);
  throw new ProviderError('provider closed the stream', 'failed');
}

function readWebSocket({ url, headers }: HttpRequest, signal: AbortSignal, listener: SocketListener): Promise<never> {
  return new Promise((_, reject) => {
    let socket: WebSocket;
    try {
      socket = new WebSocket(url, headers.find(([name]) => name === PROTOCOL_HEADER)?.[1].split(', '));
    } catch {
      // The browser's message has the URL, which can hold credentials.
      return reject(new ProviderError('the browser refuses the WebSocket, as it does for ws:// in an https:// page', 'rejected'));
    }
    let isOpen = false;
    socket.binaryType = 'arraybuffer';
    socket.onopen = () => {
      isOpen = true;
      listener.onOpen((text) => socket.readyState === WebSocket.OPEN && socket.send(text));
    };
    socket.onmessage = ({ data }: MessageEvent<string | ArrayBuffer>) => {
      const bytes = typeof data === 'string' ? new TextEncoder().encode(data.slice(0, MAX_MESSAGE_BYTES + 1)) : new Uint8Array(data);
      listener.onData(bytes.length > MAX_MESSAGE_BYTES ? bytes.slice(0, MAX_MESSAGE_BYTES + 1) : bytes);
    };
    // A browser hides the status of a refused handshake.
    socket.onclose = ({ code }) => reject(new ProviderError(isOpen ? `provider closed the stream with code ${code}` : 'WebSocket handshake failed', 'failed'));
    signal.addEventListener('abort', () => {
      socket.onopen = socket.onmessage = null;
      socket.close();
      reject(new ProviderError('stream was closed', 'failed'));
    });
  });
}
