// The rules of internal/provider/selecting_headers.go.
import type { CommonSourceOptions } from './common-options.ts';
import { listPlaceholders } from './template.ts';

/** These end the name of a header that has a credential. */
const CREDENTIAL_HEADER_WORDS = 'auth authorization authentication bearer jwt key apikey secret password passphrase credential credentials cookie session csrf xsrf signature'.split(' ');
/** These may follow one of those, as in X-Password-Hash. Any other word may name the data, as in X-Session-Date. */
const QUALIFIER = /^(id|uid|uuid|guid|email|login|account|pass|ticket|assertion|hash|value|header|expires|expiry|v?\d*)$/;
/** The final qualifiers that can also belong to an asset, as in X-Pool-Key-Hash. */
const ASSET_QUALIFIERS = /([-_.~](id|uid|uuid|guid|hash|value|header|v?\d*))+$/;
/** These end the name of a header that says who sends a request, or which request it is. */
const CALLER_WORDS = 'sig sign nonce timestamp user username agent client device peer process tab project app application origin referer request correlation trace traceparent tracestate baggage'.split(' ');
const CALLER_SUFFIX = /(key|token|secret)$/;
/** These make a token, a key or a session that follows them a choice of data, as in X-Quote-Token. */
const ASSET_WORDS = 'quote base from to in out input output buy sell pay payment fee collateral asset market pair pool trading sort'.split(' ');
/** These, like the words of a credential, make it a credential again, as in X-Api-Market-Key. */
const ACCESS_WORDS = [...CREDENTIAL_HEADER_WORDS, 'api', 'access', 'sign', 'login'];
/** These change no response that a source can read. */
const NEUTRAL_HEADERS = ['accept-encoding', 'cache-control', 'content-type', 'pragma', 'x-requested-with'];
const NEUTRAL_ACCEPT_VALUES = ['*/*', 'application/json', 'text/event-stream'];

const splitWords = (name: string): string[] => name.toLowerCase().split(/[-_.~]/).filter(Boolean);
const isCallerWord = (word = ''): boolean => CREDENTIAL_HEADER_WORDS.includes(word) || CALLER_WORDS.includes(word) || CALLER_SUFFIX.test(word);

function isAssetName(words: string[]): boolean {
  return ['token', 'key', 'session'].includes(words.at(-1) ?? '') && ASSET_WORDS.includes(words.at(-2) ?? '') && !words.slice(0, -1).some((word) => ACCESS_WORDS.includes(word));
}

/** Reports whether `name`, without a final "id", ends with a word for the caller, or with a credential and its qualifiers. */
function isCallerHeader(name: string): boolean {
  const words = splitWords(name.replace(/id$/, ''));
  const last = words.at(-1) ?? '';
  if (isAssetName(words) || isAssetName(splitWords(name.replace(ASSET_QUALIFIERS, '')))) return false;
  const subject = splitWords(name).filter((word) => !QUALIFIER.test(word));
  return isCallerWord(last) || (subject.some((word) => CREDENTIAL_HEADER_WORDS.includes(word)) && isCallerWord(subject.at(-1)));
}

/** Returns the headers that may select a public source's data, such as a currency, in a standard form. They are part of its feeds' identity. */
export function listSelectingHeaders({ scope, headers, secrets }: CommonSourceOptions): string[] {
  return Object.entries((scope === 'public' && headers) || {}).flatMap(([key, text]) => {
    const [name, value] = [key.toLowerCase(), String(text ?? '').trim()];
    const isNeutral = NEUTRAL_HEADERS.includes(name) || (name === 'accept' && NEUTRAL_ACCEPT_VALUES.includes(value));
    return isNeutral || isCallerHeader(name) || listPlaceholders(value).some((placeholder) => Object.hasOwn(secrets ?? {}, placeholder)) ? [] : `${name}: ${value}`;
  }).sort();
}
