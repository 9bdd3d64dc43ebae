// The rules of internal/provider/selecting_headers.go.
import type { CommonSourceOptions } from './common-options.ts';
import { listPlaceholders } from './template.ts';

/** These are anywhere in the name of a header that has a credential. */
const CREDENTIAL_HEADER_WORDS = 'auth authorization authentication bearer jwt key apikey secret password passphrase credential credentials cookie session csrf xsrf signature'.split(' ');
/** These end the name of a header that says who sends a request, or which request it is. */
const CALLER_WORDS = 'sig sign nonce timestamp user username agent client device peer process tab project app application origin referer request correlation trace traceparent tracestate baggage'.split(' ');
const CALLER_SUFFIX = /(key|token|secret)$/;
/** These make a token or a key that follows them an asset, as in X-Quote-Token. */
const ASSET_WORDS = 'quote base from to in out input output buy sell pay payment fee collateral asset market pair pool'.split(' ');
/** These, like the words of a credential, make it a credential again, as in X-Api-Market-Key. */
const ACCESS_WORDS = [...CREDENTIAL_HEADER_WORDS, 'api', 'access', 'sign', 'login'];
/** These change no response that a source can read. */
const NEUTRAL_HEADERS = ['accept-encoding', 'cache-control', 'content-type', 'pragma', 'x-requested-with'];
const NEUTRAL_ACCEPT_VALUES = ['*/*', 'application/json', 'text/event-stream'];

/** Reports whether a word of `name`, without a final "id", names a credential, or its last word the caller. */
export function isCallerHeader(name: string): boolean {
  const words = name.toLowerCase().replace(/id$/, '').split(/[-_.~]/).filter(Boolean);
  const last = words.at(-1) ?? '';
  if (['token', 'key'].includes(last) && ASSET_WORDS.includes(words.at(-2) ?? '') && !words.slice(0, -1).some((word) => ACCESS_WORDS.includes(word))) return false;
  return words.some((word) => CREDENTIAL_HEADER_WORDS.includes(word)) || CALLER_WORDS.includes(last) || CALLER_SUFFIX.test(last);
}

/** Returns the headers that may select a public source's data, such as a currency, in a standard form. They are part of its feeds' identity. */
export function listSelectingHeaders({ scope, headers, secrets }: CommonSourceOptions): string[] {
  return Object.entries((scope === 'public' && headers) || {}).flatMap(([key, text]) => {
    const [name, value] = [key.toLowerCase(), String(text ?? '').trim()];
    const isNeutral = NEUTRAL_HEADERS.includes(name) || (name === 'accept' && NEUTRAL_ACCEPT_VALUES.includes(value));
    return isNeutral || isCallerHeader(name) || listPlaceholders(value).some((placeholder) => Object.hasOwn(secrets ?? {}, placeholder)) ? [] : `${name}: ${value}`;
  }).sort();
}
