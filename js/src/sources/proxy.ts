// The rules of internal/provider/proxy.go for a source with the key `proxy`.
import type { SigningProxy } from '../types.ts';
import { isPublicKey } from './check-document.ts';
import type { Section } from './section.ts';
import { listPlaceholders, listStrings } from './template.ts';

const MAX_URL_COUNT = 8;
const PROXY_URL = /^https?:\/\/(\[[^\]@/]+\]|[^@/:[]+)(:\d*)?(\/.*)?$/i;
/** The keys that describe the provider's endpoint, which only the proxy uses. */
const ENDPOINT_KEYS = ['url', 'method', 'body', 'headers', 'secrets'];

/** The members that differ between a checked document and its source. */
export interface ProxyMembers {
  /** For the source document. */
  document: object;
  /** For the page, to which the proxy's first instance is the source's URL. */
  options: { url: string; trust: undefined; proxy: SigningProxy };
}

function checkProxy(root: Section): string[] {
  const proxy = root.getSection('proxy');
  proxy.checkKeys('url publicKey allowedParameters');
  const urls = proxy.hasString('url') ? [proxy.getString('url')] : proxy.getStrings('url');
  if (urls.length === 0 || urls.length > MAX_URL_COUNT) proxy.fail('url', `has ${urls.length} URLs, expected 1 to ${MAX_URL_COUNT}`);
  if (urls.some((url) => !PROXY_URL.test(url) || Number(PROXY_URL.exec(url)?.[2]?.slice(1)) > 65535 || /[^!-\uffff]|[#?{}]/.test(url))) proxy.fail('url', 'is invalid, expected http:// or https://, a host, and optionally a port and a path');
  if (root.has('trust')) root.fail('trust', 'is set together with proxy, whose signature replaces it: remove one of them');
  if (root.has('scheme')) return urls;
  if (!proxy.has('publicKey')) proxy.fail('publicKey', 'is missing: set the key that `fetchmesh proxy keygen` has printed');
  if (!isPublicKey(proxy.getString('publicKey'))) proxy.fail('publicKey', 'is invalid, expected 32 bytes in base64 or hex');
  return urls;
}

/** Every placeholder of an HTTP source that is not in its feed's name is a secret. */
function listParameters(root: Section): string[] {
  if (root.has('feed')) return listPlaceholders(root.getString('feed'));
  if (root.has('scheme') || root.has('chainId')) return [];
  const secrets = root.getSection('secrets');
  return [root.getString('url'), ...listStrings(root.members.body)].flatMap(listPlaceholders).filter((name) => !secrets.has(name));
}

/** Checks the key `proxy`, and turns `root` into the document of an unsigned source without the provider's endpoint, to which the checks of its kind apply. */
export function replaceEndpoint(root: Section): ProxyMembers {
  const urls = checkProxy(root);
  const { members } = root;
  const proxy = { ...(members.proxy as SigningProxy), url: urls };
  const endpoint = Object.fromEntries(ENDPOINT_KEYS.map((key) => [key, members[key]]));
  const url = `http://proxy/${listParameters(root).map((name) => `{${name}}/`).join('')}`;
  for (const key of ENDPOINT_KEYS) Reflect.deleteProperty(members, key);
  Object.assign(members, { url }, !root.has('scheme') && { trust: 'trustPeers' });
  return { document: { ...endpoint, trust: undefined, proxy }, options: { url: urls[0] as string, trust: undefined, proxy } };
}

/** Checks the timing of an HTTP source with a proxy, and reports whether each of its responses is a new version. */
export function checkProxiedTiming(root: Section): boolean {
  const timing = root.getSection('timing');
  const isSample = !root.hasString('response') && !root.getSection('response').has('version') && !root.getSection('response').has('publishedAt');
  const mode = timing.getString('mode', 'sampled');
  if (mode === 'long_poll') timing.fail('mode', 'is "long_poll", which a proxy does not relay: expected another mode');
  if (isSample && mode !== 'sampled') timing.fail('mode', 'must be "sampled" with a proxy, unless response has version or publishedAt: each response is then a new version');
  return isSample;
}
