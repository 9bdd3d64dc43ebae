// An Ethereum node with Multicall3 and one contract, on the clock of page.ts.
import { decodeFunctionData, encodeFunctionResult, multicall3Abi, numberToHex, parseAbi, toFunctionSelector, zeroAddress, type Hex } from 'viem';
import { mainnet } from 'viem/chains';
import { getUtc } from './page.ts';

const MULTICALL3 = mainnet.contracts.multicall3.address;
export const [CONTRACT, OWNER, DECLARED_CONTRACT] = [`0x${'aa'.repeat(20)}`, `0x${'bb'.repeat(20)}`, `0x${'cc'.repeat(20)}`] as const;
export const FIRST_BLOCK = 20_000_000;

interface CallResult {
  success: boolean;
  returnData: Hex;
}

const returnWord = (value: bigint | number): CallResult => ({ success: true, returnData: numberToHex(value, { size: 32 }) });
const revert = (returnData: Hex): CallResult => ({ success: false, returnData });

/** The functions of CONTRACT, by the caller and the number of blocks since the first. The origin of an `eth_call` is the address zero. */
const FUNCTIONS: Record<string, (caller: string, index: number) => CallResult> = {
  getIndex: (_, index) => returnWord(index),
  getConstant: () => returnWord(18),
  getCaller: (caller, index) => returnWord(BigInt(caller) + BigInt(index)),
  getLateCallerBalance: (caller, index) => returnWord(caller === MULTICALL3 && index > 8 ? index : 0),
  getLateOriginBalance: (caller, index) => returnWord(caller === zeroAddress && index > 8 ? index : 0),
  getOnlyFromOrigin: (caller, index) => (caller === zeroAddress ? returnWord(index) : revert('0x12345678')),
  getOnlyFromOriginLater: (caller, index) => (caller === zeroAddress || index < 8 ? returnWord(index) : revert('0x12345678')),
  getOnlyFromOriginWithoutData: (caller, index) => (caller === zeroAddress ? returnWord(index) : revert('0x')),
  getOnlyFromContract: (caller, index) => (caller === zeroAddress ? revert('0x12345678') : returnWord(index)),
  getInEvenBlocks: (_, index) => (index % 2 === 0 ? returnWord(index) : revert('0x87654321')),
};
export const FUNCTION_NAMES = Object.keys(FUNCTIONS);
/** The functions that return no caller another value than a feed gets. */
export const CALLER_INDEPENDENT_NAMES = ['getIndex', 'getConstant', 'getInEvenBlocks', 'getOnlyFromOrigin', 'getOnlyFromOriginLater', 'getOnlyFromOriginWithoutData'];
export const abi = parseAbi(FUNCTION_NAMES.map((name) => `function ${name}() view returns (uint256)`));

/** A node whose blocks are `blockTimeMs` apart. `balanceScale` is the ratio of `eth_getBalance` to the opcode. */
export class ModelNode {
  private readonly startTime = Math.floor(getUtc() / 1000) * 1000;
  private readonly blockTimeMs: number;
  private readonly balanceScale: bigint;

  constructor(blockTimeMs: number, balanceScale: bigint) {
    this.blockTimeMs = blockTimeMs;
    this.balanceScale = balanceScale;
  }

  getHead(lagMs = 0): number {
    return FIRST_BLOCK + Math.floor(Math.max(getUtc() - lagMs - this.startTime, 0) / this.blockTimeMs);
  }

  /** Returns the Unix millisecond at which the chain has the block. */
  getPublishTime(blockNumber: number): number {
    return this.startTime + (blockNumber - FIRST_BLOCK) * this.blockTimeMs;
  }

  /** Returns the result of a JSON-RPC request whose latest block is `head`, or throws its error. */
  answer({ method, params = [] }: { method: string; params?: unknown[] }, head: number): unknown {
    const blockNumber = Number(params[1]) || head;
    const located = { number: numberToHex(head), blockNumber: numberToHex(head), transactions: [], topics: [], logs: [], status: '0x1' };
    if (method === 'eth_blockNumber') return numberToHex(head);
    if (method === 'eth_getLogs') return [located];
    if (method === 'eth_getBalance') return numberToHex(this.getBalance(blockNumber) * this.balanceScale);
    if (method !== 'eth_call') return located;
    const { to, data } = params[0] as { to: string; data: Hex };
    const { success, returnData } = this.runCall(zeroAddress, to, data, blockNumber);
    if (!success) throw Object.assign(new Error('execution reverted'), { code: 3, data: returnData });
    return returnData;
  }

  protected getIndex(blockNumber: number): number {
    return blockNumber - FIRST_BLOCK;
  }

  /** It is zero at first, when every unit gives the same number. */
  private getBalance(blockNumber: number): bigint {
    return BigInt(Math.max(blockNumber - FIRST_BLOCK - 6, 0));
  }

  private runCall(caller: string, to: string, data: Hex, blockNumber: number): CallResult {
    const index = this.getIndex(blockNumber);
    const name = FUNCTION_NAMES.find((candidate) => toFunctionSelector(`${candidate}()`) === data);
    if (name) return FUNCTIONS[name]?.(caller, index) as CallResult;
    if (to.toLowerCase() !== MULTICALL3 && !data.startsWith('0x82ad56cb')) return { success: true, returnData: '0x' };
    const timestamp = Math.floor(this.getPublishTime(blockNumber) / 1000);
    const state = { '0x42cbb15c': blockNumber, '0x0f28c97d': timestamp, '0x3408e470': 1, '0x4d2301cc': this.getBalance(blockNumber) }[data.slice(0, 10)];
    if (state !== undefined) return returnWord(state);
    const [calls] = decodeFunctionData({ abi: multicall3Abi, data }).args as unknown as [{ target: string; callData: Hex }[]];
    const result = calls.map(({ target, callData }) => this.runCall(MULTICALL3, target, callData, blockNumber));
    // The isolator reverts with the output of its own aggregate.
    return { success: to.toLowerCase() === MULTICALL3, returnData: encodeFunctionResult({ abi: multicall3Abi, functionName: 'aggregate3', result }) };
  }
}

export interface ModelBlock {
  /** What `getIndex` returns in this block and in no other. */
  id: number;
  number: number;
  timestamp: number;
}

/** A node whose chain has reorgs. A chain is the list of its blocks from FIRST_BLOCK on. */
export class ForkingNode extends ModelNode {
  /** By id, the chain that ends with each block. */
  readonly chains: ModelBlock[][] = [];
  private readonly heads: { time: number; chain: ModelBlock[] }[] = [];
  private answeredChain: ModelBlock[] = [];

  constructor(blockTimeMs: number) {
    super(blockTimeMs, 1n);
    this.addBlocks(0, [Math.floor(getUtc() / 1000)]);
  }

  getChain(lagMs = 0): ModelBlock[] {
    return (this.heads.findLast(({ time }) => time <= getUtc() - lagMs) ?? this.heads[0])?.chain ?? [];
  }

  /** Replaces the last `removedCount` blocks. */
  addBlocks(removedCount: number, timestamps: number[]): void {
    let chain = this.getChain().slice(0, this.getChain().length - removedCount);
    for (const timestamp of timestamps) this.chains.push((chain = [...chain, { id: this.chains.length, number: FIRST_BLOCK + chain.length, timestamp }]));
    this.heads.push({ time: getUtc(), chain });
  }

  /** Logs, transactions and receipts are in the block `depth` below the head, and have no timestamp. */
  answerOnChain(call: { method: string; params?: unknown[] }, chain: ModelBlock[], depth = 0): unknown {
    this.answeredChain = chain;
    if (call.method === 'eth_call' || call.method === 'eth_blockNumber') return this.answer(call, FIRST_BLOCK + chain.length - 1);
    const isBlock = call.method === 'eth_getBlockByNumber';
    const block = isBlock && call.params?.[0] !== 'latest' ? chain[Number(call.params?.[0]) - FIRST_BLOCK] : (chain.at(isBlock ? -1 : -1 - depth) ?? chain[0]);
    if (!block) return null;
    const [number, hash] = [numberToHex(block.number), numberToHex(block.id, { size: 32 })];
    if (isBlock) return { number, hash, timestamp: numberToHex(block.timestamp), transactions: [] };
    const located = { blockNumber: number, blockHash: hash, topics: [], logs: [], status: '0x1' };
    return call.method === 'eth_getLogs' ? [located] : located;
  }

  override getPublishTime(blockNumber: number): number {
    return (this.answeredChain[blockNumber - FIRST_BLOCK]?.timestamp ?? 0) * 1000;
  }

  protected override getIndex(blockNumber: number): number {
    return this.answeredChain[blockNumber - FIRST_BLOCK]?.id ?? 0;
  }
}
