// The key `stream` of a source document, with the rules of internal/provider/stream_source.go.
import { isWebSocketUrl } from './endpoint.ts';
import { getJsonType, type Section } from './section.ts';
import { expandTemplate, listPlaceholders, listStrings } from './template.ts';

/** JSON, or a string that is sent as it is. Its strings may have placeholders. */
export type StreamMessage = object | string;

/** The values, by their dot-separated paths, that mark a message. A string may have placeholders. */
export type StreamMatch = Readonly<Record<string, string | number | boolean>>;

/** How a WebSocket (`wss://`) or server-sent events (`https://`) carry a source's feeds. docs/sources.md specifies each key. */
export interface HttpStreamOptions {
  /** Subscribes to feeds. It is sent once per feed, or once for all if `batch.parameter` is in an array. */
  subscribe?: StreamMessage;
  /** Its opposite. Without it, the mesh replaces a connection to remove a feed. */
  unsubscribe?: StreamMessage;
  /** Marks a data message. */
  match?: StreamMatch;
  /** The types of the server-sent events that have data, with "message" for those without a type. */
  events?: readonly string[];
  /** Sent first, for example to log in. */
  onOpen?: readonly StreamMessage[];
  /** Marks the reply to `onOpen` for which `subscribe` waits. */
  ready?: StreamMatch;
  /** The WebSocket's subprotocols, which may name secrets. */
  protocols?: readonly string[];
  /** Marks a message that shows the connection to be current. It needs one of `ping`, `heartbeatTime` and `heartbeatIntervalMs`. */
  heartbeat?: StreamMatch;
  /** A message that the provider answers with one `heartbeat`. Default interval: 1,000 ms. */
  ping?: { send: StreamMessage; intervalMs?: number };
  /** The provider's time in a heartbeat. */
  heartbeatTime?: string | { path: string; format?: 'unixMs' | 'unixSeconds' | 'rfc3339' };
  /** The fixed interval of heartbeats without a time. */
  heartbeatIntervalMs?: number;
}

export const DEFAULT_PING_INTERVAL_MS = 1000;
const MIN_INTERVAL_MS = 100;
const MAX_INTERVAL_MS = 2000;

/** Returns the part of `stream` that a feed's identity covers, with one spelling for each meaning. */
export function describeStream({ heartbeatTime, ping, ...stream }: HttpStreamOptions): object {
  return {
    ...stream, onOpen: undefined, protocols: undefined, unsubscribe: undefined,
    heartbeatTime: typeof heartbeatTime === 'object' && (heartbeatTime.format ?? 'unixMs') === 'unixMs' ? heartbeatTime.path : heartbeatTime,
    ping: ping?.intervalMs === DEFAULT_PING_INTERVAL_MS ? { send: ping.send } : ping,
  };
}

function checkMessage(parent: Section, key: string, message: unknown): void {
  if (message === null || (message !== undefined && typeof message !== 'object' && typeof message !== 'string')) {
    parent.fail(key, `has type ${getJsonType(message)}, expected object, array or string`);
  }
}

function listNames(value: unknown): string[] {
  return listStrings(value).flatMap(listPlaceholders);
}

function checkInterval(parent: Section, key: string): void {
  const intervalMs = parent.getMilliseconds(key);
  if (parent.has(key) && (intervalMs < MIN_INTERVAL_MS || intervalMs > MAX_INTERVAL_MS)) parent.fail(key, `is ${intervalMs}, expected ${MIN_INTERVAL_MS} to ${MAX_INTERVAL_MS}`);
}

/** The placeholders of a stream: those of the messages that the client sends, of `subscribe` alone, of all matches, and of `match` alone. */
export interface StreamNames {
  sent: string[];
  subscribed: string[];
  matched: string[];
  routing: string[];
}

/** Checks the members of the key `stream`. */
export function checkStreamKeys(root: Section): StreamNames {
  const stream = root.getSection('stream');
  stream.checkKeys('subscribe unsubscribe match events onOpen ready protocols heartbeat heartbeatTime heartbeatIntervalMs ping');
  const ping = stream.getSection('ping');
  ping.checkKeys('send intervalMs');
  const { subscribe, unsubscribe, onOpen, match } = stream.members;
  checkMessage(stream, 'subscribe', subscribe);
  checkMessage(stream, 'unsubscribe', unsubscribe);
  checkMessage(ping, 'send', ping.members.send);
  const matches = ['ready', 'match', 'heartbeat'].map((key) => {
    const conditions = stream.getSection(key);
    for (const [path, value] of Object.entries(conditions.members)) {
      if (typeof value === 'object') conditions.fail(path, `has type ${getJsonType(value)}, expected string, number or boolean: separate the segments of a path with dots`);
    }
    if (stream.has(key) && conditions.listKeys().length === 0) stream.fail(key, 'is empty, expected paths with the values that mark the message');
    return conditions.members;
  });
  if (stream.has('events') && stream.getStrings('events').length === 0) stream.fail('events', 'is empty, expected the types of the events that have data');
  checkInterval(stream, 'heartbeatIntervalMs');
  checkInterval(ping, 'intervalMs');
  stream.getValue('onOpen', 'array')?.forEach((message, index) => checkMessage(stream, `onOpen.${index}`, message));
  const protocols = stream.getStrings('protocols').map((protocol) => expandTemplate(protocol, root.getSection('secrets').members as Record<string, string>));
  if (new Set(protocols).size < protocols.length || protocols.some((protocol) => !/^[\w!#$%&'*+.^`|~-]+$/.test(protocol))) {
    stream.fail('protocols', 'is invalid as WebSocket subprotocols, expected distinct HTTP tokens');
  }
  if (stream.has('ping') && !ping.has('send')) ping.fail('send', 'is missing');
  return { sent: listNames([subscribe, unsubscribe, onOpen, ping.members.send]), subscribed: listNames(subscribe), matched: listNames(matches), routing: listNames(match) };
}

/** What the rules of a stream need to know of the other keys. */
interface StreamContext {
  isSigned: boolean;
  hasTimes: boolean;
  hasHeaderField: boolean;
  /** Set if `batch.itemKey` or `response.content` tells a data message from others. */
  hasItemPath: boolean;
}

/** Checks the rules of the key `stream` that span keys. */
export function checkStreamRules(root: Section, { isSigned, hasTimes, hasHeaderField, hasItemPath }: StreamContext): void {
  const stream = root.getSection('stream');
  const isWebSocket = isWebSocketUrl(root.getString('url'));
  const clientKey = ['subscribe', 'unsubscribe', 'onOpen', 'ready', 'protocols', 'ping'].find((key) => stream.has(key));
  if (clientKey && !isWebSocket) stream.fail(clientKey, 'needs a url that starts with ws:// or wss://: server-sent events flow only to the client');
  if (isWebSocket && (root.getSection('headers').listKeys().length > 0 || root.has('body') || root.getString('method', 'GET').toUpperCase() !== 'GET')) {
    root.fail('url', 'is a WebSocket, to which a browser can send no headers, method or body: put credentials in stream.protocols, in stream.onOpen, or as secrets in url');
  }
  if (isWebSocket && stream.has('events')) stream.fail('events', 'needs server-sent events: the messages of a WebSocket have no type');
  if (isWebSocket && !stream.has('match') && !hasItemPath) stream.fail('match', 'is missing: name paths and values that mark a data message, because a WebSocket also carries replies');
  if (hasHeaderField) root.fail('response', "names a header, and a stream's messages have none");
  if (root.getSection('timing').getString('mode') === 'long_poll') root.fail('stream', 'excludes the timing mode "long_poll"');
  if (['ping', 'heartbeatTime', 'heartbeatIntervalMs'].filter((key) => stream.has(key)).length !== Number(stream.has('heartbeat'))) {
    stream.fail('heartbeat', 'needs exactly one of stream.ping, stream.heartbeatTime and stream.heartbeatIntervalMs, and each of those needs it');
  }
  if (stream.has('heartbeat') && isSigned) stream.fail('heartbeat', 'is not signed, and only signed data extends the lease of a source with trust.publicKey: use response.unchanged');
  if (!stream.has('heartbeat') && !hasTimes) {
    root.fail('stream', 'needs response.publishedAt, response.asOf or stream.heartbeat, or a delayed message could not be told from a current one');
  }
  const parameter = root.getSection('batch').getString('parameter');
  if (stream.has('unsubscribe') && ![stream.members.subscribe, stream.members.unsubscribe].every((message) => listNames(message).includes(parameter))) {
    stream.fail('unsubscribe', 'needs the placeholder of batch.parameter, in itself and in stream.subscribe');
  }
}
