import { describeLayout, HttpFormat } from '../direct/http-format.ts';
import { parseJson } from '../direct/json.ts';
import { SignatureCheck } from '../direct/signature-check.ts';
import { VerifiedFormat } from '../direct/verified-format.ts';
import { checkKeys, checkVerdict } from '../errors.ts';
import type { Feed, FeedParameters, SigningProxy, Source, Timing } from '../types.ts';
import { describeBatch } from './batch-options.ts';
import { checkHttpDocument, countBytes, MAX_LABEL_BYTES } from './check-document.ts';
import type { Proxied, Sharing } from './common-options.ts';
import { hashEndpoint } from './endpoint.ts';
import { defineFeed, readDocument } from './feed-definition.ts';
import type { HttpSourceMembers, HttpSourceOptions, ResponseLayout } from './http-options.ts';
import { checkProxiedTiming } from './proxy.ts';
import { describeStream, type HttpStreamOptions } from './stream-options.ts';
import { escapeComponent, expandTemplate, type PlaceholderNames } from './template.ts';

export type * from './http-options.ts';

const MAX_PARAMETER_BYTES = 4096;
const DEFAULT_SAMPLE_PERIOD_MS = 2000;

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
  const Stream extends HttpStreamOptions = never,
>(
  declared: Omit<HttpSourceMembers<T>, 'url' | 'feed' | 'body' | 'response' | 'secrets' | 'stream'> &
    ((Sharing & { url: Url }) | { proxy: SigningProxy; url?: Url; trust?: undefined }) & { feed?: Name | string; body?: Body | object; response?: Layout | ResponseLayout | 'envelope'; secrets?: Readonly<Record<SecretName, string>>; stream?: Stream | HttpStreamOptions },
): Source<T, Extract<ParameterNames<Name, Url | Body | Layout | Stream, SecretName>, string>>;
export function httpSource<T>(declared: HttpSourceOptions<T> | Proxied<HttpSourceMembers<T>>): Source<T> {
  checkKeys('the argument of httpSource', declared);
  let names: string[] = [];
  let isSample = false;
  const { document, options, schedule } = readDocument<HttpSourceMembers<T>>(declared, ['fetch', 'decode', 'parse', 'validate'], (root) => {
    root.getChoice('kind', ['http']);
    names = checkHttpDocument(root);
    isSample = root.has('proxy') && checkProxiedTiming(root);
  });
  const { key, pollIntervalMs, body, response, batch, stream, decode, parse, validate } = options;
  const timing = selectTiming(schedule, stream ? undefined : pollIntervalMs, isSample);
  const method = options.method?.toUpperCase() ?? (body ? 'POST' : 'GET');
  const endpoint = hashEndpoint(options, [method, body, describeLayout(response), ...describeBatch(batch, { separator: ',', items: '', allowedValues: [] }), ...(stream ? [describeStream(stream)] : [])]);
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
    const publicKey = typeof options.trust === 'object' && 'publicKey' in options.trust ? options.trust.publicKey : undefined;
    if (publicKey !== undefined && countBytes(name) > MAX_LABEL_BYTES) {
      throw new TypeError(`source "${key}": Name has ${countBytes(name)} bytes, expected at most ${MAX_LABEL_BYTES}`);
    }
    const unsigned = new HttpFormat(options, parameters, publicKey === undefined ? undefined : new SignatureCheck(publicKey, key, name));
    const format = options.proxy ? new VerifiedFormat(document, parameters, unsigned.batch) : unsigned;
    const isVersioned = version !== undefined || options.proxy !== undefined;
    return defineFeed({ key, parameters, options, timing, document, endpoint, identity: options.feed, format1Identity: version, isVersioned, hasSampleVersions: isSample, format, batchedParameter: parameter, parse: parseContent });
  };
  return { ...(names.length === 0 ? withParameters({}) : { id: key, key, parameters: {} }), withParameters };
}

/** `isSample` means that a proxy makes each response a new version, so that the source must be sampled. */
function selectTiming(schedule: Timing | undefined, pollIntervalMs: number | undefined, isSample: boolean): Timing | undefined {
  if (!isSample || schedule?.mode === 'sampled') return schedule ?? (pollIntervalMs === undefined ? undefined : { mode: 'sampled', periodMs: pollIntervalMs });
  const minIntervalMs = schedule && 'minIntervalMs' in schedule ? (schedule.minIntervalMs ?? 0) : 0;
  return { ...schedule, mode: 'sampled', periodMs: pollIntervalMs ?? Math.max(minIntervalMs, DEFAULT_SAMPLE_PERIOD_MS) };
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
