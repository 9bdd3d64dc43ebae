// The entry point of secp256k1.js, which a tab loads when it first meets a proof that needs it.
import { secp256k1 } from '@noble/curves/secp256k1.js';
import { keccak_256 } from '@noble/hashes/sha3.js';

export const hashKeccak256 = (data: Uint8Array): Uint8Array => keccak_256(data);

/** Returns the Ethereum address that signed `digest`, or undefined. `signature` is r, s and a recovery id of 0 or 1. */
export function recoverAddress(digest: Uint8Array, signature: Uint8Array): Uint8Array | undefined {
  const recoveryId = signature[64] ?? 2;
  if (recoveryId > 1) return undefined;
  try {
    const key = secp256k1.Signature.fromBytes(signature.subarray(0, 64)).addRecoveryBit(recoveryId).recoverPublicKey(digest);
    return keccak_256(key.toBytes(false).subarray(1)).subarray(12);
  } catch {
    return undefined; // r or s is out of range, or r is not on the curve.
  }
}
