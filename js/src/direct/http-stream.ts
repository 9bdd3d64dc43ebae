// The messages of an HTTP source's stream, with the results of internal/provider/connection.go.
import { toError } from '../errors.ts';
import { isSwapped } from '../lease/history.ts';
import { toSample } from '../lease/stream.ts';
import type { DirectFormat, EventRole, StreamEvent, StreamFormat, StreamItem, StreamReading } from '../sources/feed-definition.ts';
import type { HttpSourceOptions, ResponseField } from '../sources/http-options.ts';
import { DEFAULT_PING_INTERVAL_MS, type HttpStreamOptions, type StreamMatch, type StreamMessage } from '../sources/stream-options.ts';
import { expandTemplate, listPlaceholders, listStrings } from '../sources/template.ts';
import { MAX_MESSAGE_BYTES } from '../stream-socket.ts';
import type { FeedParameters } from '../types.ts';
import { expandBatchBody, hasPlaceholder, normalizeItemKey } from './http-batch.ts';
import { findNode, parseTree, type JsonNode } from './json.ts';
import { ProviderError } from './provider-error.ts';

/** The part of one feed's format that reads a parsed message. */
export interface MessageReader extends DirectFormat {
  readonly options: Pick<HttpSourceOptions<unknown>, 'url' | 'secrets' | 'batch' | 'response' | 'hasReorgs'>;
  readonly parameters: FeedParameters;
  /** Returns the feed's value of `batch.parameter`, or "" without batches. */
  getBatchedValue(): string;
  expandPath(path: string): string[];
  /** Returns undefined unless `field` has a valid time. */
  readOptionalTime(document: JsonNode, field: ResponseField): number | undefined;
  /** Throws if the message has an error that is not one feed's. */
  checkMessageFailure(document: JsonNode): void;
  /** Reports whether `response.content` is a path, at which the message has a value for the feed. */
  hasContent(document: JsonNode): boolean;
  /** Returns undefined if the message is not about the feed, and throws if its value is invalid. */
  readMessageItem(document: JsonNode, data: Uint8Array): StreamReading | undefined;
}

const JSON_START = /^\s*[[{]/;

function containsToken(text: string, token: string): boolean {
  return token !== '' && new RegExp(`(?<![A-Za-z0-9])${token.replace(/[^A-Za-z0-9]/g, '\\$&')}(?![A-Za-z0-9])`).test(text);
}

/** Fails the feeds of which `text` may have been a version, so that no heartbeat confirms the version before it. */
function failNamedItems(formats: readonly MessageReader[], text: string, error: ProviderError): StreamItem[] {
  return formats.flatMap((format, index) => ((formats.length === 1 && JSON_START.test(text)) || containsToken(text, format.getBatchedValue()) ? [{ index, outcome: error }] : []));
}

export class HttpStream implements StreamFormat {
  readonly ping: StreamFormat['ping'];
  readonly heartbeatIntervalMs: number | undefined;
  readonly needsReady: boolean;
  readonly hasTimes: boolean;
  private readonly format: MessageReader;
  private readonly settings: HttpStreamOptions;

  constructor(format: MessageReader, settings: HttpStreamOptions, hasTimes: boolean) {
    const { ping } = settings;
    this.hasTimes = hasTimes;
    this.format = format;
    this.settings = settings;
    this.ping = ping && { text: this.buildMessages(ping.send, [format]).join(''), intervalMs: ping.intervalMs ?? DEFAULT_PING_INTERVAL_MS };
    this.heartbeatIntervalMs = settings.heartbeatIntervalMs;
    this.needsReady = settings.ready !== undefined;
  }

  listOpeningMessages(formats: readonly DirectFormat[]): string[] {
    return (this.settings.onOpen ?? []).flatMap((message) => this.buildMessages(message, formats as MessageReader[]));
  }

  listSubscriptions(formats: readonly DirectFormat[]): string[] {
    const { subscribe } = this.settings;
    const { url, batch } = this.format.options;
    const isNamedInUrl = batch && [[url], listStrings(subscribe)].every((texts) => texts.flatMap(listPlaceholders).includes(batch.parameter));
    return subscribe === undefined || isNamedInUrl ? [] : this.buildMessages(subscribe, formats as MessageReader[]);
  }

  listResubscriptions(format: DirectFormat): string[] | undefined {
    const { unsubscribe, subscribe } = this.settings;
    return unsubscribe === undefined || subscribe === undefined ? undefined : [unsubscribe, subscribe].flatMap((message) => this.buildMessages(message, [format as MessageReader]));
  }

  classifyEvent(type: string): EventRole {
    const { events, match } = this.settings;
    if (events) return events.includes(type || 'message') ? 'data' : 'other';
    if (['', 'error', 'ping'].includes(type)) return type === '' ? 'data' : 'other';
    const { response = {} } = this.format.options;
    // A value of `match` with a placeholder only says which feed an event is about.
    const hasMarker = Object.values(match ?? {}).some((value) => listPlaceholders(String(value)).length === 0);
    return hasMarker || response === 'envelope' || response.content || response.version ? 'candidate' : 'timed_candidate';
  }

  parseMessage(directFormats: readonly DirectFormat[], data: Uint8Array): StreamEvent {
    const formats = directFormats as MessageReader[];
    const { ready, heartbeat, heartbeatTime, match } = this.settings;
    const text = new TextDecoder().decode(data);
    if (data.length > MAX_MESSAGE_BYTES) return { items: failNamedItems(formats, text, new ProviderError(`message has more than ${MAX_MESSAGE_BYTES} bytes`, 'failed')), isUnreadable: true };
    let document: JsonNode;
    try {
      document = parseTree(text);
    } catch {
      const isHeartbeat = heartbeat && this.matches(heartbeat, { kind: 'string', raw: text, text: text.trim(), children: [] }, this.format);
      return isHeartbeat ? { heartbeat: {} } : { items: failNamedItems(formats, text, new ProviderError('message: text is not valid JSON', 'failed')), isUnreadable: JSON_START.test(text) };
    }
    if (ready && this.matches(ready, document, this.format)) return { isReady: true };
    if (heartbeat && this.matches(heartbeat, document, this.format)) {
      const sentAt = heartbeatTime && this.format.readOptionalTime(document, heartbeatTime);
      return heartbeatTime && !sentAt ? {} : { heartbeat: { sentAt: sentAt || undefined } };
    }
    try {
      this.format.checkMessageFailure(document);
    } catch (error) {
      // One value that the provider does not know must not end the connection for all.
      const items = failNamedItems(formats, text, error as ProviderError);
      if (items.length === 0 || formats.length === 1) throw error;
      return { items, isRefusal: true };
    }
    const { items: listPath = '', itemKey } = this.format.options.batch ?? {};
    const found = findNode(document, this.format.expandPath(listPath));
    const list = itemKey !== undefined && found?.kind === 'array' ? found : undefined;
    // A message can have several events of one feed, of which the last is its latest value unless they are swapped.
    list?.children.reverse();
    const items = formats.flatMap((format, index): StreamItem[] => {
      try {
        const last = this.matches(match ?? {}, document, format) ? format.readMessageItem(document, data) : undefined;
        const latest = last && list && this.findLaterEvent(format, document, list, last, data);
        return [latest, last].flatMap((outcome) => (outcome ? [{ index, outcome }] : []));
      } catch (error) {
        const outcome = error instanceof ProviderError ? error : new ProviderError(toError(error).message, 'failed');
        return [{ index, outcome, hasInvalidField: outcome.kind === 'rejected' && format.hasContent(document) }];
      }
    });
    return { items };
  }

  /** Returns the latest event of one feed that was swapped with `last`. `list` is a part of `document`, and has the last event first. */
  private findLaterEvent(format: MessageReader, document: JsonNode, list: JsonNode, last: StreamReading, data: Uint8Array): StreamReading | undefined {
    let latest: StreamReading | undefined;
    const events = list.children;
    const contract = { isUnversioned: last.version === undefined, hasReorgs: this.format.options.hasReorgs === true };
    for (const event of events.slice(1)) {
      list.children = [event];
      try {
        const earlier = format.readMessageItem(document, data);
        if (earlier && isSwapped(contract, toSample(earlier), toSample(latest ?? last))) latest = earlier;
      } catch {
        // A later event has replaced the invalid one.
      }
    }
    list.children = events;
    return latest;
  }

  private matches(conditions: StreamMatch, document: JsonNode, format: MessageReader): boolean {
    return Object.entries(conditions).every(([path, value]) => {
      const found = findNode(document, format.expandPath(path));
      return found !== undefined && normalizeItemKey(found.text) === normalizeItemKey(expandTemplate(String(value), format.parameters));
    });
  }

  /** A list in an array gives one message, and any other use of the batched parameter one per feed. */
  private buildMessages(template: StreamMessage, formats: readonly MessageReader[]): string[] {
    const { batch = { parameter: '', limit: 1 }, secrets } = this.format.options;
    const values = [...new Set(formats.map((format) => format.getBatchedValue()))].sort();
    const expand = (text: string, list: string): string => expandTemplate(text, { ...secrets, ...this.format.parameters, [batch.parameter]: list });
    return (hasPlaceholder(template, batch.parameter) ? values.map((value) => [value]) : [values]).map((list) => {
      const message = expandBatchBody(template, batch, list, expand);
      return typeof message === 'string' ? message : JSON.stringify(message);
    });
  }
}
