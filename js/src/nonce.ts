// A nonce in a URL tells one request of the library from every other request.
const NONCE_PARAMETER = '_fetchmesh';
/** A source's `fetch` may have encoded the URL as a parameter of its proxy's. */
const NONCE_PATTERN = /_fetchmesh(=|%3D)[0-9a-f]{16}/;

export function createNonce(): string {
  return Array.from(crypto.getRandomValues(new Uint32Array(2)), (part) => part.toString(16).padStart(8, '0')).join('');
}

export const hasNonce = (url: string): boolean => NONCE_PATTERN.test(url);

export const removeFragment = (url: string): string => url.replace(/#.*/s, '');

/** Leaves the other parameters as they are spelled, which `URLSearchParams` would not. */
export function addQueryNonce(url: string, nonce: string): string {
  const address = removeFragment(url);
  return `${address}${address.includes('?') ? '&' : '?'}${NONCE_PARAMETER}=${nonce}`;
}

/** `hasNonce` is false for the URL of a replacement, so its entry in Cache Storage counts as the application's. */
export function buildFragment(nonce: string, isReplacement: boolean): string {
  return `#${NONCE_PARAMETER}${isReplacement ? '_replacement' : ''}=${nonce}`;
}
