import { HttpFormat } from '../direct/http-format.ts';
import { parseJson } from '../direct/json.ts';
import { checkKeys, checkVerdict } from '../errors.ts';
import type { Feed, FeedParameters, Source } from '../types.ts';
import { checkSourceOptions, defineFeed, type CommonSourceOptions } from './feed-definition.ts';
import { listPlaceholders } from './template.ts';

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

export interface HttpSourceOptions<T> extends CommonSourceOptions {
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
  /** Turns content into the argument of `parse`. Default: JSON, or a string for the encoding `text`. */
  decode?: (content: Uint8Array) => unknown;
  /** Turns decoded content into the feed's data. In JSON, an integer beyond 2^53 is a bigint. */
  // eslint-disable-next-line @typescript-eslint/no-explicit-any -- As with JSON.parse, the application names the type.
  parse?: (decoded: any) => T | Promise<T>;
  /** Data is shown, and shared if this tab fetched it, only if this returns `true` or a promise of `true`. */
  validate?: (data: T) => boolean | Promise<boolean>;
}

const OPTION_KEYS =
  'key scope trust url headers provider timing pollIntervalMs maxRequestsPerMinute maxVersionsPerSecond fetch feed method body response hasReorgs decode parse validate';
const MAX_PARAMETER_LENGTH = 4096;

/** Declares a JSON API. Without `timing`, a source with `pollIntervalMs` is sampled at that interval. */
export function httpSource<T = unknown>(declared: HttpSourceOptions<T>): Source<T> {
  checkKeys('the argument of httpSource', declared, OPTION_KEYS.split(' '));
  const { key, pollIntervalMs, response, decode, parse, validate } = declared;
  checkSourceOptions(key, declared);
  const timing = declared.timing ?? (pollIntervalMs === undefined ? undefined : { mode: 'sampled' as const, periodMs: pollIntervalMs });
  const options = { ...declared, timing };
  const names = [...new Set(listPlaceholders(JSON.stringify([options.url, options.feed, options.body, response])))];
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
    const format = new HttpFormat(options, parameters);
    return defineFeed({ key, parameters, options, document: options, identity: version, isVersioned: version !== undefined, format, parse: parseContent });
  };
  return { ...(names.length === 0 ? withParameters({}) : { id: key, key, parameters: {} }), withParameters };
}

function checkParameters(key: string, parameters: FeedParameters, names: string[]): void {
  checkKeys(`source "${key}": parameters`, parameters, names);
  for (const name of names) {
    const value = parameters[name];
    const text = typeof value === 'string' || Number.isFinite(value) ? String(value) : '';
    // "." and ".." would change the URL's path.
    if (/^\.{0,2}$/.test(text) || text.length > MAX_PARAMETER_LENGTH) {
      const shown = String(value).slice(0, 40);
      throw new TypeError(`source "${key}": parameter "${name}" is "${shown}", expected a number or 1 to 4096 characters other than "." and ".."`);
    }
  }
}
