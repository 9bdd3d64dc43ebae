// A newcomer's first announce and its answers, as internal/tracker/wire and network.encodeSignal have them. early-join.test.ts compares the two.
import { sha256 } from '@noble/hashes/sha2.js';
import { concatBytes } from '@noble/hashes/utils.js';
import { expandDescription } from './compact-description.ts';

/** network.ProtocolVersion. */
const PROTOCOL_VERSION = 7;
const FLAG_FROM_ROUTER = 1;
const FLAG_RECEIVE_ONLY = 2;
/** The size of a share.Advertisement, which follows the flags of a router. */
const ADVERTISEMENT_BYTES = 6;

/** The members of a tracker's message that this file reads. */
export interface TrackerMessage {
  info_hash?: unknown;
  peer_id?: unknown;
  offer_id?: unknown;
  offers?: { offer_id: string }[];
  answer?: { sdp?: unknown } | null;
}

const formatId = (id: bigint | number): string => `-FM-${id.toString(16).padStart(16, '0')}`;
const hashToId = (text: string, suffix: Uint8Array = new Uint8Array()): bigint => new DataView(sha256(concatBytes(new TextEncoder().encode(text), suffix)).buffer).getBigUint64(0);

/** Returns the id that the core derives from `seed`. */
export function computePeerId(seed: Uint8Array): bigint {
  return hashToId('fetchmesh peer', seed) | 1n;
}

/** Returns the index of the tracker that the core dials first. The lowest bit is 1 in every id. */
export function selectFirstTracker(seed: Uint8Array, trackerCount: number): number {
  return Number((computePeerId(seed) >> 1n) % BigInt(trackerCount));
}

/** Returns an announce with one offer for each link of `descriptions`, whose id is the offer's. */
export function buildAnnounce(namespace: string, peerId: bigint, isReceiveOnly: boolean, descriptions: Map<number, number[]>): TrackerMessage {
  const offers = [...descriptions].map(([link, description]) => ({
    offer_id: formatId(link),
    offer: { type: 'offer', sdp: btoa(String.fromCharCode(0, isReceiveOnly ? FLAG_RECEIVE_ONLY : 0, ...description)) },
  }));
  const swarm = hashToId(`fetchmesh swarm ${PROTOCOL_VERSION}\0${namespace}`);
  const announce = { action: 'announce', info_hash: formatId(swarm), peer_id: formatId(peerId), uploaded: 0, downloaded: 0, left: 1, numwant: offers.length, offers };
  return announce;
}

/** Returns the link and the SDP of an answer to `announce`, or undefined for any other message. */
export function parseAnswer(text: string, announce: TrackerMessage): { link: number; answer: string } | undefined {
  try {
    const { info_hash: swarm, offer_id: offerId, answer } = JSON.parse(text) as TrackerMessage;
    const offer = announce.offers?.find(({ offer_id: id }) => id === offerId);
    if (swarm !== announce.info_hash || !offer || typeof answer?.sdp !== 'string') return undefined;
    const payload = Uint8Array.from(atob(answer.sdp), (character) => character.charCodeAt(0));
    // The flags follow the answerer's id, which is a varint.
    const flagsOffset = payload.findIndex((byte) => byte < 0x80) + 1;
    const sdp = expandDescription(payload.subarray(flagsOffset + 1 + ((payload[flagsOffset] ?? 0) & FLAG_FROM_ROUTER ? ADVERTISEMENT_BYTES : 0)));
    return sdp === undefined ? undefined : { link: parseInt(offer.offer_id.slice(-16), 16), answer: sdp };
  } catch {
    return undefined; // It is no JSON object, or has no base64.
  }
}
