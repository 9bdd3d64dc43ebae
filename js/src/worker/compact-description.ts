// The format of internal/sdp, for the join that precedes the module. early-join.test.ts compares the two.
import { bytesToHex, hexToBytes } from '@noble/hashes/utils.js';

const MAX_COMPACT_BYTES = 374;
const DESCRIPTION_FORMAT = 1;
const FINGERPRINT_BYTES = 32;
const SETUP_ROLES = ['actpass', 'active', 'passive'];
const CANDIDATE_TYPES = ['host', 'srflx', 'prflx', 'relay'];
const TEXT_ATTRIBUTES = [['mid', /^[\w-]{1,64}$/], ['ice-ufrag', /^[a-z\d+/]{1,64}$/i], ['ice-pwd', /^[a-z\d+/]{1,64}$/i]] as const;
const ADDRESS_PATTERN = /^[a-z\d.:-]{1,64}$/i;

const encodeString = (text: string): number[] => [text.length, ...new TextEncoder().encode(text)];
const encodeNumber = (value: number, byteCount: number): number[] => Array.from({ length: byteCount }, (_, index) => (value >>> (8 * (byteCount - 1 - index))) & 255);

/** Encodes every address as text. Returns undefined for an unusual SDP, and if its candidates do not all fit: only the module ranks them. */
export function compactDescription(sdp: string): number[] | undefined {
  const getAttribute = (prefix: string): string => new RegExp(`^a=${prefix}(.*)`, 'm').exec(sdp)?.[1] ?? '';
  const [role, fingerprint] = [SETUP_ROLES.indexOf(getAttribute('setup:')), getAttribute('fingerprint:sha-256 ').replaceAll(':', '')];
  const texts = TEXT_ATTRIBUTES.map(([name]) => getAttribute(`${name}:`));
  if (role < 0 || getAttribute('sctp-port:') !== '5000' || !/^[\da-f]{64}$/i.test(fingerprint) || TEXT_ATTRIBUTES.some(([, pattern], index) => !pattern.test(texts[index] ?? ''))) return undefined;
  const description = [DESCRIPTION_FORMAT, role, ...hexToBytes(fingerprint), ...texts.flatMap(encodeString)];
  for (const [, priority, address = '', port, type = ''] of sdp.matchAll(/^a=candidate:\S+ 1 udp (\d+) (\S+) (\d+) typ (\w+)/gim)) {
    if (!CANDIDATE_TYPES.includes(type) || !ADDRESS_PATTERN.test(address)) continue;
    description.push(CANDIDATE_TYPES.indexOf(type), ...encodeNumber(Number(priority), 4), ...encodeNumber(Number(port), 2), ...encodeString(address));
  }
  return description.length <= MAX_COMPACT_BYTES ? description : undefined;
}

/** Returns the SDP for another peer's description, or undefined if that is malformed. It writes only validated fields, so a peer cannot add lines. */
export function expandDescription(description: Uint8Array): string | undefined {
  let offset = 0;
  const readBytes = (count: number): Uint8Array => description.subarray(offset, (offset += count));
  const readNumber = (byteCount: number): number => readBytes(byteCount).reduce((sum, byte) => 256 * sum + byte, 0);
  const readString = (): string => String.fromCharCode(...readBytes(readNumber(1)));
  const readHex = (count: number): string => bytesToHex(readBytes(count)).padEnd(2 * count, '0');
  // By address form: text, IPv4, IPv6, which a URL shortens as in RFC 5952, and the UUID of an mDNS name.
  const addressReaders = [
    readString,
    (): string => readBytes(4).join('.'),
    (): string => new URL(`http://[${readHex(16).replace(/.{4}(?!$)/g, '$&:')}]`).hostname.slice(1, -1),
    (): string => readHex(16).replace(/(.{8})(.{4})(.{4})(.{4})(.{12})/, '$1-$2-$3-$4-$5.local'),
  ];

  const [format, role, fingerprint] = [readNumber(1), SETUP_ROLES[readNumber(1)], readHex(FINGERPRINT_BYTES).toUpperCase().replace(/..(?!$)/g, '$&:')];
  const texts = TEXT_ATTRIBUTES.map(readString);
  if (description.length > MAX_COMPACT_BYTES || format !== DESCRIPTION_FORMAT || !role || TEXT_ATTRIBUTES.some(([, pattern], index) => !pattern.test(texts[index] ?? ''))) return undefined;
  const lines = ['v=0', 'o=- 1 1 IN IP4 0.0.0.0', 's=-', 't=0 0', `a=group:BUNDLE ${texts[0]}`, 'm=application 9 UDP/DTLS/SCTP webrtc-datachannel', 'c=IN IP4 0.0.0.0'];
  lines.push(`a=fingerprint:sha-256 ${fingerprint}`, `a=setup:${role}`, 'a=sctp-port:5000', 'a=max-message-size:65536', ...TEXT_ATTRIBUTES.map(([name], index) => `a=${name}:${texts[index]}`));
  for (let foundation = 1; offset < description.length; foundation++) {
    const [head, priority, port] = [readNumber(1), readNumber(4), readNumber(2)];
    const [type, address = ''] = [CANDIDATE_TYPES[head & 15], addressReaders[head >> 4]?.()];
    if (!type || !ADDRESS_PATTERN.test(address)) return undefined;
    lines.push(`a=candidate:${foundation} 1 udp ${priority} ${address} ${port} typ ${type}${type === 'host' ? '' : ' raddr 0.0.0.0 rport 9'}`);
  }
  return offset === description.length ? `${lines.join('\r\n')}\r\na=end-of-candidates\r\n` : undefined;
}
