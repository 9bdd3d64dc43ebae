import { describeLayout, HttpFormat } from '../direct/http-format.ts';
import { parseJson } from '../direct/json.ts';
import { checkKeys, checkVerdict } from '../errors.ts';
import type { Feed, FeedParameters, Source } from '../types.ts';
import { describeBatch, type HttpBatchOptions } from './batch-options.ts';
import { checkHttpDocument, countBytes, MAX_LABEL_BYTES } from './check-document.ts';
import { hashEndpoint } from './endpoint.ts';
import { defineFeed, readDocument, type CommonSourceOptions, type Sharing } from './feed-definition.ts';
import { escapeComponent, expandTemplate, type PlaceholderNames } from './template.ts';

export type NumberFormat = 'decimal' | 'hex' | 'unixMs' | 'unixSeconds' | 'rfc3339';

/** A dot-separated path in the body, or a path or a header with a format. */
export type ResponseField = string | { path: string; format?: NumberFormat } | { header: string; format?: NumberFormat };

/** Where the parts of a response are. docs/sources.md specifies each key. */
export interface ResponseLayout {
  version?: ResponseField;
  content?: string;
  encoding?: 'json' | 'base64' | 'text';
  select?: readonly string[];
  omit?: readonly string[];
  publishedAt?: ResponseField;
  asOf?: ResponseField;
  nextAt?: ResponseField;
  signature?: ResponseField;
  unchanged?: ResponseField;
  error?: ResponseField;
}

export type HttpSourceOptions<T> = HttpSourceMembers<T> & Sharing;

export interface HttpSourceMembers<T> extends CommonSourceOptions {
  /** Names the data and its format, such as `prices/v1`. */
  key: string;
  /** The template of the feed's name, which a provider's signature covers. */
  feed?: string;
  method?: 'GET' | 'POST';
  /** A JSON body, whose strings may have placeholders. */
  body?: object;
  /** Default: the whole body is the content, with no version. */
  response?: ResponseLayout | 'envelope';
  hasReorgs?: boolean;
  /** Lets one request name several feeds. */
  batch?: HttpBatchOptions;
  /** Turns content into the argument of `parse`. Default: JSON, or a string for the encoding `text`. */
  decode?: (content: Uint8Array) => unknown;
  /** Turns decoded content into the feed's data. In JSON, an integer beyond 2^53 is a bigint. */
  // eslint-disable-next-line @typescript-eslint/no-explicit-any -- As with JSON.parse, the application names the type.
  parse?: (decoded: any) => T | Promise<T>;
  /** Data is shown, and shared if this tab fetched it, only if this returns `true` or a promise of `true`. */
  validate?: (data: T) => boolean | Promise<boolean>;
}

const MAX_PARAMETER_BYTES = 4096;

/** `feed` has every parameter if it is set. */
type ParameterNames<Name, Templates, SecretName> = [Name] extends [never]
  ? string extends SecretName
    ? string
    : Exclude<PlaceholderNames<Templates>, SecretName>
  : PlaceholderNames<Name>;

/**
 * Declares a JSON API. Without `timing`, a source with `pollIntervalMs` is sampled at that interval.
 * The names of the parameters are inferred from literal templates, unless `T` is given explicitly.
 */
export function httpSource<
  T = unknown,
  const Url extends string = string,
  const Name extends string = never,
  const Body extends object = never,
  const Layout extends ResponseLayout | 'envelope' = never,
  SecretName extends string = never,
>(
  declared: Omit<HttpSourceMembers<T>, 'url' | 'feed' | 'body' | 'response' | 'secrets'> &
    Sharing & { url: Url; feed?: Name | string; body?: Body | object; response?: Layout | ResponseLayout | 'envelope'; secrets?: Readonly<Record<SecretName, string>> },
): Source<T, Extract<ParameterNames<Name, Url | Body | Layout, SecretName>, string>>;
export function httpSource<T>(declared: HttpSourceOptions<T>): Source<T> {
  checkKeys('the argument of httpSource', declared);
  let names: string[] = [];
  const { document, options, schedule } = readDocument(declared, ['fetch', 'decode', 'parse', 'validate'], (root) => {
    root.getChoice('kind', ['http']);
    names = checkHttpDocument(root);
  });
  const { key, pollIntervalMs, body, response, batch, decode, parse, validate } = options;
  const timing = schedule ?? (pollIntervalMs === undefined ? undefined : { mode: 'sampled', periodMs: pollIntervalMs });
  const method = options.method?.toUpperCase() ?? (body ? 'POST' : 'GET');
  const endpoint = hashEndpoint(options, [method, body, describeLayout(response), ...describeBatch(batch, { separator: ',', items: '', allowedValues: [] })]);
  const version = response === 'envelope' ? 'version' : response?.version;
  const isText = response !== 'envelope' && response?.encoding === 'text';

  const parseContent = async (content: Uint8Array): Promise<T> => {
    const decoded = decode ? await decode(content) : isText ? new TextDecoder().decode(content) : parseJson(content);
    const data = parse ? await parse(decoded) : (decoded as T);
    if (validate) checkVerdict('validate', await validate(data));
    return data;
  };
  const withParameters = (values: FeedParameters): Feed<T> => {
    const parameters = { ...values };
    checkParameters(key, parameters, names);
    const { parameter, separator = ',' } = batch ?? {};
    if (parameter !== undefined && String(parameters[parameter]).includes(separator)) {
      throw new TypeError(`source "${key}": parameter "${parameter}" contains batch.separator, so the provider would read several values`);
    }
    // A name that is too long is hashed, unless the provider signs it.
    const name = expandTemplate(options.feed ?? names.map((each) => `${each}={${each}}`).join('&'), parameters, escapeComponent);
    if (typeof options.trust === 'object' && 'publicKey' in options.trust && countBytes(name) > MAX_LABEL_BYTES) {
      throw new TypeError(`source "${key}": Name has ${countBytes(name)} bytes, expected at most ${MAX_LABEL_BYTES}`);
    }
    const format = new HttpFormat(options, parameters);
    return defineFeed({ key, parameters, options, timing, document, endpoint, identity: options.feed, format1Identity: version, isVersioned: version !== undefined, format, batchedParameter: parameter, parse: parseContent });
  };
  return { ...(names.length === 0 ? withParameters({}) : { id: key, key, parameters: {} }), withParameters };
}

export function checkParameters(key: string, parameters: FeedParameters, names: string[]): void {
  checkKeys(`source "${key}": parameters`, parameters, names);
  for (const name of names) {
    const value = parameters[name];
    const text = typeof value === 'string' || Number.isFinite(value) ? String(value) : '';
    // "." and ".." would change the URL's path.
    if (/^\.{0,2}$/.test(text) || countBytes(text) > MAX_PARAMETER_BYTES || /\p{Surrogate}/u.test(text)) {
      const shown = String(value).slice(0, 40);
      throw new TypeError(`source "${key}": parameter "${name}" is "${shown}", expected a number or 1 to 4096 bytes of text other than "." and ".."`);
    }
  }
}
