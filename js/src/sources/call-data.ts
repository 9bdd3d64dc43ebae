import type { EthereumCall } from './ethereum-types.ts';

/** The most call data of one feed, as in internal/provider/ethereum.go. */
export const MAX_CALL_DATA_BYTES = 16_384;

/** `call.data` must start with 0x. */
export function countDataBytes(call: EthereumCall): number {
  return 'data' in call ? call.data.length / 2 - 1 : 0;
}
