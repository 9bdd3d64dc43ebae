// A provider's key, which signs the statement of docs/sources.md with Node's own implementation.
import { createHash, generateKeyPairSync, sign } from 'node:crypto';

const keys = generateKeyPairSync('ed25519');
export const PUBLIC_KEY = keys.publicKey.export({ format: 'der', type: 'spki' }).subarray(-32).toString('base64');

export function signStatement({ version, content, asOf = 0, key = 'prices', name = '' }: { version: number; content: string; asOf?: number; key?: string; name?: string }): string {
  const integers = Buffer.alloc(32);
  integers.writeBigUInt64BE(BigInt(version), 0);
  integers.writeBigUInt64BE(BigInt(asOf), 16);
  const statement = [Buffer.from('fetchmesh statement 2\0'), integers, createHash('sha256').update(content).digest(), Buffer.of(0, key.length), Buffer.from(key + name)];
  return sign(null, Buffer.concat(statement), keys.privateKey).toString('hex');
}
