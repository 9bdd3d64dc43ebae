import type { EthereumBatchOptions } from './batch-options.ts';
import type { CommonSourceOptions, Sharing } from './common-options.ts';

export type EthereumOptions = EthereumMembers & Sharing;

export interface EthereumMembers extends CommonSourceOptions {
  chainId: number;
  /** Required, unless the chain is 1 or `timing` is set. */
  blockTimeMs?: number;
  blockTag?: 'latest' | 'safe' | 'finalized';
  /** The address of Multicall3, or `deployless` for a chain without it. Default: its usual address. */
  multicall?: string;
  /** Within a tab, `call`, `calls` and `balances` feeds share requests even without this. */
  batch?: EthereumBatchOptions;
  /** Default: `ethereum/block`, `ethereum/call`, `ethereum/calls` or `ethereum/balances`. */
  key?: string;
}

export interface EthereumBlock {
  number: number;
  /** Unix seconds. */
  timestamp: number;
  hash: string;
  parentHash: string;
  gasUsed: bigint | undefined;
  gasLimit: bigint | undefined;
  baseFeePerGas: bigint | undefined;
}

export interface EthereumCallResult {
  blockNumber: number;
  timestamp: number;
  /** The returned bytes in hex. */
  result: string;
}

/**
 * A call of a contract, or a read of an address's native balance. That is an error on a chain whose opcode BALANCE
 * differs from `eth_getBalance`, unless `isOpcode` asks for the balance as a contract sees it.
 */
export type EthereumCall = { to: string; data: string } | { balanceOf: string; isOpcode?: boolean };

export interface EthereumCallResults {
  blockNumber: number;
  timestamp: number;
  /** For each call, the bytes in hex that it returned or reverted with. A balance is one 32-byte word. */
  results: { isSuccess: boolean; data: string }[];
}

export interface EthereumBalances {
  blockNumber: number;
  timestamp: number;
  /** In wei or the token's smallest unit, by lower-case address. */
  balances: Record<string, bigint>;
}
