// The statement is that of record.AppendStatement. The WebAssembly module is not used, because `direct` mode must run without it.
import { hashes, verify } from '@noble/ed25519';
import { sha256, sha512 } from '@noble/hashes/sha2.js';
import { concatBytes, hexToBytes } from '@noble/hashes/utils.js';
import { decodeBase64 } from '../bytes.ts';
import type { StreamReading } from '../sources/feed-definition.ts';
import { quote } from '../sources/section.ts';
import { ProviderError } from './provider-error.ts';

hashes.sha512 = sha512;

const PUBLIC_KEY_BYTES = 32;
const SIGNATURE_BYTES = 64;

/** Decodes `size` bytes from hex or base64. */
function decodeFixedSize(text: string, size: number): Uint8Array | undefined {
  const digits = text.replace(/^0x/i, '');
  const bytes = digits.length === 2 * size && /^[0-9a-f]+$/i.test(digits) ? hexToBytes(digits) : decodeBase64(text);
  return bytes?.length === size ? bytes : undefined;
}

/** Checks the provider's signatures on the responses for one feed with `trust.publicKey`. */
export class SignatureCheck {
  /** The last version with a valid signature. A heartbeat signs its hash again. */
  private last: { version: bigint | undefined; hash: Uint8Array } | undefined;
  private readonly publicKey: Uint8Array;
  private readonly sourceKey: string;
  private readonly feedName: string;

  /** `publicKey` must be valid. */
  constructor(publicKey: string, sourceKey: string, feedName: string) {
    this.publicKey = decodeFixedSize(publicKey, PUBLIC_KEY_BYTES) as Uint8Array;
    this.sourceKey = sourceKey;
    this.feedName = feedName;
  }

  /** Throws unless `signatureText` is the provider's signature on `reading`. */
  verifyReading(reading: StreamReading, signatureText: string): void {
    const signature = decodeFixedSize(signatureText, SIGNATURE_BYTES);
    if (!signature) throw new ProviderError('value at response.signature is missing or invalid, expected 64 bytes in base64 or hex', 'rejected');
    const { last, sourceKey, feedName } = this;
    const hash = !reading.isUnchanged ? sha256(reading.content) : last?.version === reading.version ? last?.hash : undefined;
    if (!hash || !verify(signature, this.buildStatement(reading, hash), this.publicKey, { zip215: false })) {
      throw new ProviderError(`response signature does not match trust.publicKey for source ${quote(sourceKey)} and feed ${quote(feedName)}`, 'failed');
    }
    this.last = { version: reading.version, hash };
  }

  private buildStatement({ version = 0n, publishedAt = 0, asOf = 0, nextAt = 0 }: StreamReading, hash: Uint8Array): Uint8Array {
    const encoder = new TextEncoder();
    const key = encoder.encode(this.sourceKey);
    const integers = [version, publishedAt, asOf, nextAt].map((value) => hexToBytes(BigInt(value).toString(16).padStart(16, '0')));
    return concatBytes(encoder.encode('fetchmesh statement 2\0'), ...integers, hash, Uint8Array.of(key.length >> 8, key.length), key, encoder.encode(this.feedName));
  }
}
