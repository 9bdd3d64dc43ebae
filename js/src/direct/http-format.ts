import { toError } from '../errors.ts';
import type { DirectFormat, HttpRequest, Reading } from '../sources/feed-definition.ts';
import type { HttpSourceOptions, NumberFormat, ResponseField, ResponseLayout } from '../sources/http-source.ts';
import { quote } from '../sources/section.ts';
import { escapeComponent, expandTemplate } from '../sources/template.ts';
import type { FeedParameters } from '../types.ts';
import { readCacheHeaders } from './headers.ts';
import { filterNode, findNode, formatNode, parseTree, type JsonNode } from './json.ts';
import { ProviderError } from './provider-error.ts';

const ENVELOPE: ResponseLayout = {
  version: 'version', content: 'content', encoding: 'base64', publishedAt: 'published_at', asOf: 'as_of', nextAt: 'next_at', unchanged: 'unchanged',
};
const MAX_CONTENT_BYTES = 256 << 10;
/** A time outside this range, 1973 to 2109, is in another unit than declared. */
const MIN_UNIX_MS = 100_000_000_000n;
const MAX_UNIX_MS = 2n ** 42n;

type Options = Pick<HttpSourceOptions<unknown>, 'url' | 'headers' | 'secrets' | 'method' | 'body' | 'response' | 'trust'>;

export function buildHttpRequest({ url, headers = {}, secrets = {}, method }: Options, parameters: FeedParameters, body: string | undefined): HttpRequest {
  // An HTTP client decodes only the encodings that it has requested itself.
  const pairs = Object.entries(headers)
    .filter(([name]) => name.toLowerCase() !== 'accept-encoding')
    .map(([name, value]): [string, string] => [name, expandTemplate(value, secrets)]);
  if (body && !pairs.some(([name]) => name.toLowerCase() === 'content-type')) pairs.push(['Content-Type', 'application/json']);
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
    if (/^\d{4}-\d\d-\d\d.\d\d:\d\d:\d\d(\.\d+)?(Z|[+-]\d\d:\d\d)$/i.test(text)) {
      value = BigInt(Date.parse(`${text.slice(0, 10)}T${text.slice(11).toUpperCase()}`) || -1);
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

export class HttpFormat implements DirectFormat {
  private readonly options: Options;
  private readonly layout: ResponseLayout;
  private readonly parameters: FeedParameters;

  constructor(options: Options, parameters: FeedParameters) {
    this.options = options;
    this.layout = resolveLayout(options.response);
    this.parameters = parameters;
  }

  buildRequest(): HttpRequest {
    const { options, parameters } = this;
    const expandValue = (_: string, value: unknown): unknown => (typeof value === 'string' ? expandTemplate(value, { ...options.secrets, ...parameters }) : value);
    return buildHttpRequest(options, parameters, options.body && JSON.stringify(options.body, expandValue));
  }

  parseResponse(body: Uint8Array, headers: Headers): Reading {
    const { layout } = this;
    const isWholeText = layout.encoding === 'text' && !layout.content;
    let document: JsonNode | undefined;
    try {
      document = parseTree(new TextDecoder().decode(body));
    } catch (error) {
      if (!isWholeText) throw new Error('response: text is not valid JSON', { cause: error });
    }
    const findField = (field: ResponseField | undefined): JsonNode | undefined => {
      if (field === undefined) return undefined;
      if (typeof field === 'string' || 'path' in field) return findNode(document, this.expandPath(typeof field === 'string' ? field : field.path));
      const text = headers.get(field.header);
      return text ? { kind: 'string', raw: text, text, children: [] } : undefined;
    };

    const failure = findField(layout.error);
    // APIs report success as null, false, 0, "", [] or {}.
    if (failure && (failure.children.length > 0 || !['', 'false', '0'].includes(failure.text))) {
      throw new Error(`provider returned the error ${formatNode(failure).slice(0, 160)}`);
    }
    try {
      const reading = this.mapResponse(findField, isWholeText ? body : undefined);
      if (reading.content.length > MAX_CONTENT_BYTES) throw new Error(`content has ${reading.content.length} bytes, expected at most ${MAX_CONTENT_BYTES}`);
      return { ...reading, ...readCacheHeaders(headers) };
    } catch (error) {
      // The provider reports success, so the mapping does not fit it, and a retry does not help. The members' values could be private.
      const names = document?.kind === 'object' && document.children.filter(([, child]) => child.raw !== 'null').map(([name]) => name);
      throw new ProviderError(toError(error).message + (names ? `; the body has the members ${quote(names.join(' '))}` : ''), 'rejected');
    }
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
  private expandPath(path: string): string[] {
    if (path === '') return [];
    return path.replaceAll('\\.', '\0').split('.').map((segment) => expandTemplate(segment.replaceAll('\0', '.'), this.parameters));
  }

  private extractContent(node: JsonNode | undefined): Uint8Array {
    const { encoding = 'json', select = [], omit = [] } = this.layout;
    const { trust } = this.options;
    const encoder = new TextEncoder();
    if (!node) throw new Error('response has no value at response.content');
    if (encoding !== 'json' && node.kind !== 'string') throw new Error('value at response.content is not a string');
    if (encoding === 'text') return encoder.encode(node.text);
    if (encoding === 'base64') {
      if (!/^([\w-]*|[A-Za-z0-9+/]*)=*$/.test(node.text.replace(/[\r\n]/g, ''))) throw new Error('value at response.content is not base64');
      const binary = atob(node.text.replaceAll('-', '+').replaceAll('_', '/'));
      return Uint8Array.from(binary, (character) => character.charCodeAt(0));
    }
    // A signature covers the provider's exact bytes.
    if (typeof trust === 'object' && 'publicKey' in trust) return encoder.encode(node.raw);
    let filtered = node;
    if (select.length > 0) {
      filtered = filterNode(filtered, select.map((path) => this.expandPath(path)), false);
      if (filtered.children.length === 0) throw new Error('response has no value at any path of response.select');
    }
    if (omit.length > 0) filtered = filterNode(filtered, omit.map((path) => this.expandPath(path)), true);
    return encoder.encode(formatNode(filtered));
  }
}
