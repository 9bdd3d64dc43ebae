import { decodeBase64 } from '../bytes.ts';
import { toError } from '../errors.ts';
import { isWebSocketUrl } from '../sources/endpoint.ts';
import type { BatchFormat, DirectFormat, HttpRequest, Reading, StreamFormat, StreamReading } from '../sources/feed-definition.ts';
import type { HttpSourceOptions, NumberFormat, ResponseField, ResponseLayout } from '../sources/http-options.ts';
import { quote } from '../sources/section.ts';
import { escapeComponent, expandTemplate, listPlaceholders } from '../sources/template.ts';
import { PROTOCOL_HEADER } from '../stream-socket.ts';
import type { FeedParameters } from '../types.ts';
import { readCacheHeaders } from './headers.ts';
import { expandBatchBody, selectItem } from './http-batch.ts';
import { HttpStream, type MessageReader } from './http-stream.ts';
import { filterNode, findNode, formatNode, parseTree, type JsonNode } from './json.ts';
import { ProviderError } from './provider-error.ts';
import { redactCredentials } from './redact.ts';
import type { SignatureCheck } from './signature-check.ts';

const ENVELOPE: ResponseLayout = {
  version: 'version', content: 'content', encoding: 'base64', publishedAt: 'published_at', asOf: 'as_of', nextAt: 'next_at', signature: 'signature', unchanged: 'unchanged',
};
/** A stream's message has none. */
const NO_HEADERS = new Headers();
/** The words of an error about a rate limit or a credential. */
const REQUEST_WORDS = /limit|key|auth/;
/** A time outside this range, 1973 to 2109, is in another unit than declared. */
const MIN_UNIX_MS = 100_000_000_000n;
const MAX_UNIX_MS = 2n ** 42n;

type Options = Pick<HttpSourceOptions<unknown>, 'url' | 'headers' | 'secrets' | 'method' | 'body' | 'response' | 'batch' | 'stream'>;

export function buildHttpRequest({ url, headers = {}, secrets = {}, method, stream }: Omit<Options, 'batch'>, parameters: FeedParameters, body: string | undefined): HttpRequest {
  // An HTTP client decodes only the encodings that it has requested itself.
  const pairs = Object.entries(headers)
    .filter(([name]) => name.toLowerCase() !== 'accept-encoding')
    .map(([name, value]): [string, string] => [name, expandTemplate(value, secrets)]);
  const addDefault = (name: string, value: string): unknown => pairs.some(([other]) => other.toLowerCase() === name.toLowerCase()) || pairs.push([name, value]);
  if (stream && !isWebSocketUrl(url)) addDefault('Accept', 'text/event-stream');
  if (stream?.protocols?.length) addDefault(PROTOCOL_HEADER, expandTemplate(stream.protocols.join(', '), secrets));
  if (body) addDefault('Content-Type', 'application/json');
  return { method: method?.toUpperCase() ?? (body ? 'POST' : 'GET'), url: expandTemplate(url, { ...secrets, ...parameters }, escapeComponent), headers: pairs, body };
}

const isTime = (format: NumberFormat): boolean => format !== 'decimal' && format !== 'hex';

function getFormat(field: ResponseField | undefined, fallback: NumberFormat): NumberFormat {
  return (typeof field === 'object' && field.format) || fallback;
}

/** Returns the layout with its defaults. A version that is a time is also the publish time. */
function resolveLayout(response: Options['response']): ResponseLayout {
  const layout = response === 'envelope' ? ENVELOPE : (response ?? {});
  return isTime(getFormat(layout.version, 'decimal')) ? { publishedAt: layout.version, ...layout } : layout;
}

/** Returns a value that is equal for layouts that give the same readings. */
export function describeLayout(response: Options['response']): unknown {
  const { content = '', encoding = 'json', select = [], omit = [], ...fields } = resolveLayout(response);
  const describeField = (field: ResponseField | undefined, fallback: NumberFormat): unknown =>
    field !== undefined && [typeof field === 'string' ? field : 'path' in field ? field.path : [field.header.toLowerCase()], getFormat(field, fallback)];
  return [
    [content, encoding, [...select].sort(), [...omit].sort()],
    [fields.version, fields.unchanged, fields.error].map((field) => describeField(field, 'decimal')),
    [fields.publishedAt, fields.asOf, fields.nextAt].map((field) => describeField(field, 'unixMs')),
  ];
}

/** Returns an integer, or a time in Unix milliseconds. */
export function parseNumber(name: string, text: string, format: NumberFormat): bigint {
  const [, whole, fraction = ''] = /^(\d+)(?:\.(\d*))?$/.exec(text) ?? [];
  let value = -1n;
  if (format === 'rfc3339') {
    if (/^\d{4}-\d\d-\d\d.([01]\d|2[0-3]):\d\d:([0-5]\d|60)(\.\d+)?(Z|[+-]\d\d:\d\d)$/i.test(text)) {
      // Date.parse refuses a leap second.
      value = BigInt(Date.parse(`${text.slice(0, 10)}T${text.slice(11, 17)}00${text.slice(19).toUpperCase()}`) + 1000 * Number(text.slice(17, 19)) || -1);
    }
  } else if (format === 'hex' || /^0x/i.test(text)) {
    if (/^(0x)?[0-9a-f]+$/i.test(text)) value = BigInt(text.replace(/^(0x)?/i, '0x')) * (format === 'unixSeconds' ? 1000n : 1n);
  } else if (whole !== undefined && (format !== 'decimal' || whole === text)) {
    value = BigInt(format === 'unixSeconds' ? whole + fraction.padEnd(3, '0').slice(0, 3) : whole);
  }
  if (isTime(format) ? value < MIN_UNIX_MS || value > MAX_UNIX_MS : value < 0n || value >= 2n ** 64n) {
    throw new Error(`value at ${name} is ${JSON.stringify(text.slice(0, 160))}, expected the format ${format}`);
  }
  return value;
}

/** Reports whether the provider's error `text` may be about one of `values`. Bisection must not multiply the requests of an outage, a rate limit or a bad credential. */
function mayBlameAValue(text: string, values: string[]): boolean {
  // The text may repeat a value such as MONKEY.
  const ownWords = values
    .map((value) => value.toLowerCase())
    .filter((value) => REQUEST_WORDS.test(value))
    .reduce((remainder, value) => remainder.replace(new RegExp(`(?<![a-z])${value.replace(/[^a-z0-9]/g, '\\$&')}(?![a-z])`, 'g'), ' '), text.toLowerCase());
  return /unknown|invalid|found|support|exist/i.test(text) && !REQUEST_WORDS.test(ownWords);
}

export class HttpFormat implements DirectFormat, MessageReader {
  readonly batch: BatchFormat | undefined;
  readonly stream: StreamFormat | undefined;
  readonly options: Options;
  readonly parameters: FeedParameters;
  private readonly layout: ResponseLayout;
  /** Set for a source with `trust.publicKey`. */
  private readonly signatures: SignatureCheck | undefined;

  constructor(options: Options, parameters: FeedParameters, signatures: SignatureCheck | undefined) {
    this.signatures = signatures;
    this.options = options;
    this.layout = resolveLayout(options.response);
    this.parameters = parameters;
    const { batch } = options;
    this.batch = batch && {
      key: JSON.stringify([{ ...options, batch: { ...batch, allowedValues: undefined } }, Object.entries({ ...parameters, [batch.parameter]: '' }).map(([name, value]) => [name, String(value)]).sort()]),
      weight: 1 / batch.limit,
      buildRequest: (formats) => this.buildBatchRequest(formats as HttpFormat[]),
      parseResponse: (formats, body, headers) => {
        const document = this.parseDocument(body);
        if (!this.hasErrorPerItem()) this.checkFailure(document, headers, (formats as HttpFormat[]).map((format) => String(format.parameters[batch.parameter])));
        return (index) => (formats[index] as HttpFormat).readDocument(document, body, headers);
      },
    };
    this.stream = options.stream && new HttpStream(this, options.stream, Boolean(this.layout.publishedAt ?? this.layout.asOf ?? options.stream.heartbeatTime));
  }

  buildRequest(): HttpRequest {
    return this.buildBatchRequest([this]);
  }

  parseResponse(body: Uint8Array, headers: Headers): Reading {
    return this.readDocument(this.parseDocument(body), body, headers);
  }

  getBatchedValue(): string {
    return String(this.parameters[this.options.batch?.parameter ?? ''] ?? '');
  }

  readOptionalTime(document: JsonNode, field: ResponseField): number | undefined {
    try {
      return Number(parseNumber('', this.findField(document, NO_HEADERS, field)?.text ?? '', getFormat(field, 'unixMs')));
    } catch {
      return undefined;
    }
  }

  checkMessageFailure(document: JsonNode): void {
    if (!this.hasErrorPerItem()) this.checkFailure(document, NO_HEADERS);
  }

  hasContent(whole: JsonNode): boolean {
    return !!this.layout.content && !!this.findField(this.selectOwnItem(whole), NO_HEADERS, this.layout.content);
  }

  readMessageItem(whole: JsonNode, data: Uint8Array): StreamReading | undefined {
    const { content = '', unchanged } = this.layout;
    const document = this.selectOwnItem(whole);
    const end = content.replaceAll('\\.', '\0').split('.').findIndex((segment) => listPlaceholders(segment).includes(this.options.batch?.parameter ?? '')) + 1;
    if (!findNode(document, this.options.batch?.itemKey === undefined ? this.expandPath(content).slice(0, end) : [])) return undefined;
    if (this.findField(document, NO_HEADERS, unchanged)?.text !== 'true') return this.readDocument(whole, data, NO_HEADERS);
    return this.verifyReading({ ...this.mapResponse((field) => this.findField(document, NO_HEADERS, field), new Uint8Array()), isUnchanged: true }, document, NO_HEADERS);
  }

  /** Returns `whole` without the elements of `batch.items` that are other feeds', or undefined if none is this one's. */
  private selectOwnItem(whole: JsonNode | undefined): JsonNode | undefined {
    const { items = '', itemKey } = this.options.batch ?? {};
    const keyPath = this.expandPath(itemKey ?? '');
    return itemKey === undefined ? whole : selectItem(whole, this.expandPath(items), (item) => findNode(item, keyPath)?.text ?? '', this.getBatchedValue());
  }

  private buildBatchRequest(formats: HttpFormat[]): HttpRequest {
    const { options, parameters } = this;
    const { batch = { parameter: '', limit: 1 } } = options;
    // Sorted values give a stable URL, whose preflight the browser can cache.
    const values = [...new Set(formats.map((format) => String(format.parameters[batch.parameter])))].sort();
    const expand = (text: string, list: string): string => expandTemplate(text, { ...options.secrets, ...parameters, [batch.parameter]: list });
    const url = expandTemplate(options.url, { [batch.parameter]: values.map(escapeComponent).join(batch.separator ?? ',') });
    return buildHttpRequest({ ...options, url }, parameters, options.body && JSON.stringify(expandBatchBody(options.body, batch, values, expand)));
  }

  /** Reports whether the path of `response.error` leads into the feed's own item. */
  private hasErrorPerItem(): boolean {
    const { error = '' } = this.layout;
    const { parameter = '', items = '', itemKey } = this.options.batch ?? {};
    const path = typeof error === 'string' ? error : 'path' in error ? error.path : '';
    return listPlaceholders(path).includes(parameter) || (itemKey !== undefined && `${path}.`.startsWith(items === '' ? '0.' : `${items}.0.`));
  }

  private isWholeText(): boolean {
    return this.layout.encoding === 'text' && !this.layout.content;
  }

  private parseDocument(body: Uint8Array): JsonNode | undefined {
    try {
      return parseTree(new TextDecoder().decode(body));
    } catch (error) {
      if (this.isWholeText()) return undefined;
      if (error instanceof RangeError) throw new ProviderError(`response: ${error.message}`, 'failed', 0, this.batch !== undefined);
      throw new Error('response: text is not valid JSON', { cause: error });
    }
  }

  private findField(document: JsonNode | undefined, headers: Headers, field: ResponseField | undefined): JsonNode | undefined {
    if (field === undefined) return undefined;
    if (typeof field === 'string' || 'path' in field) return findNode(document, this.expandPath(typeof field === 'string' ? field : field.path));
    const text = headers.get(field.header);
    return text ? { kind: 'string', raw: text, text, children: [] } : undefined;
  }

  /** Throws if `document` has a value at `response.error`. `batchValues` is set if that is the error of a whole batch. */
  private checkFailure(document: JsonNode | undefined, headers: Headers, batchValues?: string[]): void {
    const failure = this.findField(document, headers, this.layout.error);
    // APIs report success as null, false, 0, "", [] or {}.
    if (failure && (failure.children.length > 0 || !['', 'false', '0'].includes(failure.text))) {
      const text = formatNode(failure);
      const message = `provider returned the error ${redactCredentials(this.options, text).slice(0, 160)}`;
      throw new ProviderError(message, 'failed', 0, batchValues !== undefined && mayBlameAValue(text, batchValues));
    }
  }

  private readDocument(whole: JsonNode | undefined, body: Uint8Array, headers: Headers): Reading {
    const document = this.selectOwnItem(whole);
    this.checkFailure(document, headers);
    if (this.findField(document, headers, this.layout.unchanged)?.text === 'true') throw new ProviderError('response has no content', 'failed');
    let reading: Reading;
    try {
      if (this.options.batch?.itemKey !== undefined && !document) throw new Error(`response has no element for ${quote(this.getBatchedValue())} at batch.items`);
      reading = this.mapResponse((field) => this.findField(document, headers, field), this.isWholeText() ? body : undefined);
    } catch (error) {
      // The provider reports success, so the mapping does not fit it, and a retry does not help. The members' values could be private.
      const names = whole?.kind === 'object' && whole.children.filter(([, child]) => child.raw !== 'null').map(([name]) => name);
      throw new ProviderError(toError(error).message + (names ? `; the body has the members ${quote(names.join(' '))}` : ''), 'rejected');
    }
    return this.verifyReading({ ...reading, ...readCacheHeaders(headers) }, document, headers);
  }

  /** Returns `reading`, or throws if the source is signed and `document` lacks a valid signature on it. */
  private verifyReading(reading: StreamReading, document: JsonNode | undefined, headers: Headers): StreamReading {
    this.signatures?.verifyReading(reading, this.findField(document, headers, this.layout.signature)?.text ?? '');
    return reading;
  }

  private mapResponse(findField: (field: ResponseField | undefined) => JsonNode | undefined, wholeText: Uint8Array | undefined): Reading {
    const { layout } = this;
    const versionNode = findField(layout.version);
    if (layout.version !== undefined && !versionNode) throw new Error('response has no value at response.version');
    const readTime = (key: 'publishedAt' | 'asOf' | 'nextAt'): number | undefined => {
      const node = findField(layout[key]);
      return node && node.text !== '0' ? Number(parseNumber(`response.${key}`, node.text, getFormat(layout[key], 'unixMs'))) : undefined;
    };
    return {
      version: versionNode && parseNumber('response.version', versionNode.text, getFormat(layout.version, 'decimal')),
      publishedAt: readTime('publishedAt'),
      asOf: readTime('asOf'),
      nextAt: readTime('nextAt'),
      content: wholeText ?? this.extractContent(findField(layout.content ?? '')),
    };
  }

  /** Splits `path` at each dot that has no backslash before it. "" is the whole document. */
  expandPath(path: string): string[] {
    if (path === '') return [];
    return path.replaceAll('\\.', '\0').split('.').map((segment) => expandTemplate(segment.replaceAll('\0', '.'), this.parameters));
  }

  private extractContent(node: JsonNode | undefined): Uint8Array {
    const { encoding = 'json', select = [], omit = [] } = this.layout;
    const encoder = new TextEncoder();
    if (!node) throw new Error('response has no value at response.content');
    if (encoding !== 'json' && node.kind !== 'string') throw new Error('value at response.content is not a string');
    if (encoding === 'text') return encoder.encode(node.text);
    if (encoding === 'base64') {
      const bytes = decodeBase64(node.text);
      if (!bytes) throw new Error('value at response.content is not base64');
      return bytes;
    }
    // A signature covers the provider's exact bytes.
    if (this.signatures) return encoder.encode(node.raw);
    let filtered = node;
    if (select.length > 0) {
      filtered = filterNode(filtered, select.map((path) => this.expandPath(path)), false);
      if (filtered.children.length === 0) throw new Error('response has no value at any path of response.select');
    }
    if (omit.length > 0) filtered = filterNode(filtered, omit.map((path) => this.expandPath(path)), true);
    return encoder.encode(formatNode(filtered));
  }
}
