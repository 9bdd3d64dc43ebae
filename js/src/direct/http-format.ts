import type { DirectFormat, HttpRequest, Reading } from '../sources/feed-definition.ts';
import type { HttpSourceOptions, NumberFormat, ResponseField, ResponseLayout } from '../sources/http-source.ts';
import { escapeComponent, expandTemplate } from '../sources/template.ts';
import type { FeedParameters } from '../types.ts';
import { filterNode, findNode, formatNode, parseTree, type JsonNode } from './json.ts';

const ENVELOPE: ResponseLayout = { version: 'version', content: 'content', encoding: 'base64', publishedAt: 'published_at', asOf: 'as_of', nextAt: 'next_at' };
/** A time outside this range, 1973 to 2109, is in another unit than declared. */
const MIN_UNIX_MS = 100_000_000_000n;
const MAX_UNIX_MS = 2n ** 42n;

type Options = Pick<HttpSourceOptions<unknown>, 'url' | 'headers' | 'method' | 'body' | 'response' | 'trust'>;

export function buildHttpRequest(url: string, headers: Options['headers'], body: string | undefined, method = body ? 'POST' : 'GET'): HttpRequest {
  const pairs = Object.entries(headers ?? {});
  if (body && !pairs.some(([name]) => name.toLowerCase() === 'content-type')) pairs.push(['Content-Type', 'application/json']);
  return { method: method.toUpperCase(), url, headers: pairs, body };
}

const isTime = (format: NumberFormat): boolean => format !== 'decimal' && format !== 'hex';

function getFormat(field: ResponseField | undefined, fallback: NumberFormat): NumberFormat {
  return (typeof field === 'object' && field.format) || fallback;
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
    this.layout = options.response === 'envelope' ? ENVELOPE : (options.response ?? {});
    this.parameters = parameters;
  }

  buildRequest(): HttpRequest {
    const { url, headers, body, method } = this.options;
    const text = body && JSON.stringify(body, (_, value: unknown) => (typeof value === 'string' ? expandTemplate(value, this.parameters) : value));
    return buildHttpRequest(expandTemplate(url, this.parameters, escapeComponent), headers, text, method);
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
    const versionNode = findField(layout.version);
    if (layout.version !== undefined && !versionNode) throw new Error('response has no value at response.version');
    const versionFormat = getFormat(layout.version, 'decimal');
    const readTime = (key: 'publishedAt' | 'asOf' | 'nextAt'): number | undefined => {
      const field = layout[key] ?? (key === 'publishedAt' && isTime(versionFormat) ? layout.version : undefined);
      const node = findField(field);
      return node && node.text !== '0' ? Number(parseNumber(`response.${key}`, node.text, getFormat(field, 'unixMs'))) : undefined;
    };
    return {
      version: versionNode && parseNumber('response.version', versionNode.text, versionFormat),
      publishedAt: readTime('publishedAt'),
      asOf: readTime('asOf'),
      nextAt: readTime('nextAt'),
      content: isWholeText ? body : this.extractContent(findField(layout.content ?? '')),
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
