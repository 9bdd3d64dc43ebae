import type { HttpBatchOptions } from './batch-options.ts';
import type { CommonSourceOptions, Sharing } from './common-options.ts';
import type { HttpStreamOptions } from './stream-options.ts';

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
  /** Makes `url` a WebSocket or a source of server-sent events, whose messages have the layout `response`. */
  stream?: HttpStreamOptions;
  /** Turns content into the argument of `parse`. Default: JSON, or a string for the encoding `text`. */
  decode?: (content: Uint8Array) => unknown;
  /** Turns decoded content into the feed's data. In JSON, an integer beyond 2^53 is a bigint. */
  // eslint-disable-next-line @typescript-eslint/no-explicit-any -- As with JSON.parse, the application names the type.
  parse?: (decoded: any) => T | Promise<T>;
  /** Data is shown, and shared if this tab fetched it, only if this returns `true` or a promise of `true`. */
  validate?: (data: T) => boolean | Promise<boolean>;
}
