import type { CommonSourceOptions } from './common-options.ts';
import { listSelectingHeaders } from './selecting-headers.ts';

type Location = Pick<CommonSourceOptions, 'url' | 'endpointGroup' | 'proxy'>;

/**
 * Returns the `endpointGroup` for the mesh engine, which does not know the page's origin: by default, a relative URL's
 * absolute form. Requests keep the relative URL, because the application's `fetch` may expect it.
 */
export function resolveEndpointGroup({ url, endpointGroup }: Location): string | undefined {
  if (endpointGroup !== undefined || !url.startsWith('/')) return endpointGroup;
  // A server that renders the page has no location, and requests nothing.
  const { protocol, host } = new URL(globalThis.document?.baseURI ?? globalThis.location?.href ?? 'http://localhost');
  return `${protocol}//${host}${url}`;
}

export const isWebSocketUrl = (url: string): boolean => /^wss?:\/\//i.test(url);

/** Removes the user information, and the differences of spelling in the scheme, the host and the port. */
export function normalizeUrl(text: string): string {
  return text.replace(/^(https?|wss?):\/\/(?:[^/?]*@)?([^/?]*)\/?/i, (_, scheme: string, host: string) =>
    `${scheme}://${host.replace(/^(https|wss)$/i.test(scheme) ? /:443$/ : /:80$/, '')}/`.toLowerCase(),
  );
}

export function sortMembers(_: string, value: unknown): unknown {
  if (typeof value !== 'object' || value === null || Array.isArray(value)) return value;
  return Object.fromEntries(Object.entries(value).sort(([a], [b]) => (a < b ? -1 : 1)));
}

/**
 * Returns a hash of a source's location and of `identity`, which is all else that decides its answers. It separates the
 * same sources as the engine's Descriptor.Endpoint. It stays in this browser, so it is FNV-1a: WebCrypto is asynchronous.
 */
export function hashEndpoint(location: CommonSourceOptions, ...identity: unknown[]): string {
  const { proxy } = location;
  // Instances of a proxy come and go.
  const url = normalizeUrl(resolveEndpointGroup(location) ?? (proxy ? '' : location.url));
  const text = JSON.stringify([url, ...identity, ...(proxy?.publicKey === undefined ? [] : [proxy.publicKey])], sortMembers);
  const headers = listSelectingHeaders(location);
  return headers.length === 0 ? hashText(text) : `${hashText(text)}+${hashText(JSON.stringify(headers))}`;
}

/** Returns a feed's `id` or `storageId` without its headers, as it was up to release 0.4.0. */
export function removeHeadersFromId(id: string): string {
  return id.replace(/(,"[0-9a-f]{8,16})\+[0-9a-f]{8,16}"/, '$1"');
}

function hashText(text: string): string {
  let hash = 0xcbf29ce484222325n;
  for (const byte of new TextEncoder().encode(text)) hash = BigInt.asUintN(64, (hash ^ BigInt(byte)) * 0x100000001b3n);
  return hash.toString(16);
}
