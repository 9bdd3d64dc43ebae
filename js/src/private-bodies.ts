// Some responses have nothing in their URL or headers to show that they are new. A copy of the previous owner's has the same body.
import { sha256 } from '@noble/hashes/sha2.js';
import { bytesToHex } from '@noble/hashes/utils.js';
import { ProviderError } from './direct/provider-error.ts';
import { getFloorKey } from './floor-store.ts';
import { FINGERPRINT_LENGTH } from './private-dates.ts';
import type { CommonSourceOptions, HttpRequest } from './sources/feed-definition.ts';
import { hasUserData } from './sources/request-settings.ts';
import { hashStorageKey } from './value-store.ts';

const COPY_MESSAGE =
  "the response equals the previous owner's, and a cache in the browser may have answered: " +
  "have the source's fetch pass on url and init, and the provider send Cache-Control: no-store; or set cacheBusting to false if nothing caches this URL";

/** The responses without a nonce, of which a later one may be a copy. The value says whether this one can be. */
export const unprovenResponses = new WeakMap<Response, boolean | Promise<boolean>>();

/** Throws if `body` may be a copy of another owner's, and otherwise records it. The record is in localStorage, because a sign-in may load another page. */
export async function checkPrivateBody(options: CommonSourceOptions, request: HttpRequest, response: Response, body: Uint8Array): Promise<void> {
  const mayBeCopy = unprovenResponses.get(response);
  if (mayBeCopy === undefined || options.owner === undefined || options.cacheBusting === false || !hasUserData(options)) return;
  const key = getFloorKey(JSON.stringify(['body', request.url, request.body]));
  const [ownerFingerprint, bodyFingerprint] = [options.owner, bytesToHex(sha256(body))].map((text) => hashStorageKey(key + text).slice(0, FINGERPRINT_LENGTH));
  let isCopy = false;
  try {
    const [, lastOwner, lastBody] = localStorage.getItem(key)?.split(' ') ?? [];
    isCopy = lastOwner !== ownerFingerprint && lastBody === bodyFingerprint && (await mayBeCopy);
    // The item has the prefix and the leading time of a floor, so `deleteOldestFloors` covers it.
    if (!isCopy) localStorage.setItem(key, [Date.now(), ownerFingerprint, bodyFingerprint].join(' '));
  } catch {
    // The user blocks site data, or localStorage is full.
  }
  if (isCopy) throw new ProviderError(COPY_MESSAGE, 'rejected');
}
