// @vitest-environment happy-dom
// Random programs run with shared reads, and each answer must be plain viem's for a block that is no earlier than any that the program has seen.
import { createHash } from 'node:crypto';
import { BaseError, createPublicClient, custom, decodeFunctionData, encodeFunctionResult, multicall3Abi, numberToHex, parseAbi, stringify, toFunctionSelector, zeroAddress, type Hex, type PublicClient } from 'viem';
import { getLogs } from 'viem/actions';
import { mainnet } from 'viem/chains';
import { afterAll, expect, test } from 'vitest';
import { createSharedReads, StaleReadError } from '../src/viem/index.ts';
import { advance, openMesh } from './page.ts';

const SEED_COUNT = Number(process.env.FETCHMESH_SEED_COUNT ?? 24);
const STEP_COUNT = 120;
const MULTICALL3 = mainnet.contracts.multicall3.address;
const [CONTRACT, OWNER] = [`0x${'aa'.repeat(20)}`, `0x${'bb'.repeat(20)}`] as const;
const FIRST_BLOCK = 20_000_000;

interface CallResult {
  success: boolean;
  returnData: Hex;
}

const returnWord = (value: bigint | number): CallResult => ({ success: true, returnData: numberToHex(value, { size: 32 }) });
const revert = (returnData: Hex): CallResult => ({ success: false, returnData });

/**
 * The functions of CONTRACT, by the caller and the number of blocks since the first. The origin of an `eth_call` is the address zero.
 * None changes only for that address after a comparison, which no response of a feed would show (see docs/viem.md).
 */
const FUNCTIONS: Record<string, (caller: string, index: number) => CallResult> = {
  getIndex: (_, index) => returnWord(index),
  getConstant: () => returnWord(18),
  getCaller: (caller, index) => returnWord(BigInt(caller) + BigInt(index)),
  getLateCallerBalance: (caller, index) => returnWord(caller === MULTICALL3 && index > 8 ? index : 0),
  getOnlyFromOrigin: (caller, index) => (caller === zeroAddress ? returnWord(index) : revert('0x12345678')),
  getOnlyFromOriginLater: (caller, index) => (caller === zeroAddress || index < 8 ? returnWord(index) : revert('0x12345678')),
  getOnlyFromOriginWithoutData: (caller, index) => (caller === zeroAddress ? returnWord(index) : revert('0x')),
  getOnlyFromContract: (caller, index) => (caller === zeroAddress ? revert('0x12345678') : returnWord(index)),
  getInEvenBlocks: (_, index) => (index % 2 === 0 ? returnWord(index) : revert('0x87654321')),
};
const FUNCTION_NAMES = Object.keys(FUNCTIONS);
const abi = parseAbi(FUNCTION_NAMES.map((name) => `function ${name}() view returns (uint256)`));

/** A node whose blocks are `blockTimeMs` apart. `balanceScale` is the ratio of `eth_getBalance` to the opcode. */
class ModelNode {
  private readonly startTime = Math.floor(Date.now() / 1000) * 1000;
  private readonly blockTimeMs: number;
  private readonly balanceScale: bigint;

  constructor(blockTimeMs: number, balanceScale: bigint) {
    this.blockTimeMs = blockTimeMs;
    this.balanceScale = balanceScale;
  }

  getHead(lagMs = 0): number {
    return FIRST_BLOCK + Math.floor(Math.max(Date.now() - lagMs - this.startTime, 0) / this.blockTimeMs);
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

  /** It is zero at first, when every unit gives the same number. */
  private getBalance(blockNumber: number): bigint {
    return BigInt(Math.max(blockNumber - FIRST_BLOCK - 6, 0));
  }

  private runCall(caller: string, to: string, data: Hex, blockNumber: number): CallResult {
    const index = blockNumber - FIRST_BLOCK;
    const name = FUNCTION_NAMES.find((candidate) => toFunctionSelector(`${candidate}()`) === data);
    if (name) return FUNCTIONS[name]?.(caller, index) as CallResult;
    if (to.toLowerCase() !== MULTICALL3 && !data.startsWith('0x82ad56cb')) return { success: true, returnData: '0x' };
    const timestamp = Math.floor((this.startTime + index * this.blockTimeMs) / 1000);
    const state = { '0x42cbb15c': blockNumber, '0x0f28c97d': timestamp, '0x3408e470': 1, '0x4d2301cc': this.getBalance(blockNumber) }[data.slice(0, 10)];
    if (state !== undefined) return returnWord(state);
    const [calls] = decodeFunctionData({ abi: multicall3Abi, data }).args as unknown as [{ target: string; callData: Hex }[]];
    const result = calls.map(({ target, callData }) => this.runCall(MULTICALL3, target, callData, blockNumber));
    // The isolator reverts with the output of its own aggregate.
    return { success: to.toLowerCase() === MULTICALL3, returnData: encodeFunctionResult({ abi: multicall3Abi, functionName: 'aggregate3', result }) };
  }
}

type Read = (client: PublicClient) => Promise<unknown>;

const isStale = (error: unknown): boolean => error instanceof BaseError && error.walk((cause) => cause instanceof StaleReadError) !== null;
const formatError = (error: unknown): string => (isStale(error) ? 'stale' : `error: ${(error as BaseError).shortMessage}`);

/** Returns the outcome of `promise` as text, after as much time as it needs. */
async function formatOutcome(promise: Promise<unknown>): Promise<string> {
  let text: string | undefined;
  promise.then(
    (value) => (text = stringify(value, (key, member: unknown) => (key === 'error' ? formatError(member) : member))),
    (error: unknown) => (text = formatError(error)),
  );
  for (let delayMs = 0; text === undefined; delayMs = Math.min(2 * delayMs + 25, 250)) await advance(delayMs);
  return text;
}

const totals = { readCount: 0, sharedCount: 0 };
afterAll(() => expect(totals.sharedCount, 'reads that the provider did not see').toBeGreaterThanOrEqual(totals.readCount / 4));

test.for(Array.from({ length: SEED_COUNT }, (_, index) => index + 1))('every shared read of seed %d equals plain viem', { timeout: 60_000 }, async (seed) => {
  let drawCount = 0;
  const draw = <T>(choices: readonly T[]): T => choices[createHash('sha256').update(`${seed} ${drawCount++}`).digest().readUInt32BE() % choices.length] as T;
  const [blockTimeMs, feedLagMs, batch] = [draw([1000, 2000, 12_000]), draw([0, 0, 900, 2500]), [undefined, { multicall: true }, undefined, { multicall: false }][seed % 4]];
  const node = new ModelNode(blockTimeMs, draw([1n, 10n ** 10n]));
  let providerCount = 0;
  const createClient = (getHead: () => number): PublicClient =>
    createPublicClient({ chain: mainnet, batch, cacheTime: 0, transport: custom({ request: (call: { method: string }) => Promise.resolve(call).then(() => node.answer(call, getHead())) }, { retryCount: 0 }) });
  const fetch = (_: string, init: RequestInit): Promise<Response> => Promise.resolve(Response.json({ result: node.answer(JSON.parse(init.body as string) as { method: string }, node.getHead(feedLagMs)) }));
  const reads = createSharedReads({ mesh: openMesh({ mode: 'direct' }), chain: mainnet, blockTimeMs, url: 'https://rpc.test', trust: 'trustPeers', contracts: [CONTRACT], addresses: [OWNER], fetch });
  const shared = reads.extend(createClient(() => (providerCount++, node.getHead())));

  const names = ['getIndex', 'getConstant', draw(FUNCTION_NAMES), draw(FUNCTION_NAMES), draw(FUNCTION_NAMES)];
  const drawCall = (): { address: Hex; abi: typeof abi; functionName: string } => ({ address: CONTRACT, abi, functionName: draw(names) });
  const observers: (() => Promise<bigint | null | undefined>)[] = [
    () => shared.getBlockNumber(),
    async () => (await shared.getBlock()).number,
    async () => (await getLogs(shared))[0]?.blockNumber,
    async () => (await shared.getTransactionReceipt({ hash: '0x01' })).blockNumber,
  ];
  let seenBlockNumber = FIRST_BLOCK;
  for (let step = 0; step < STEP_COUNT; step++) {
    await advance(draw([0, 0, 250, blockTimeMs / 4, blockTimeMs / 2]));
    if (draw([true, false, false, false])) {
      const seen = Number(JSON.parse((await formatOutcome(draw(observers)())).replace('stale', '0')));
      expect(seen || seenBlockNumber, `step ${step}`).toBeGreaterThanOrEqual(seenBlockNumber);
      seenBlockNumber = seen || seenBlockNumber;
      continue;
    }
    const [call, other, allowFailure] = [drawCall(), drawCall(), draw([true, false])];
    const readCall: Read = (client) => client.readContract(call);
    const read = draw<Read>([readCall, readCall, (client) => client.multicall({ contracts: [call, other], allowFailure }), (client) => client.getBalance({ address: OWNER })]);
    const countBefore = providerCount;
    const outcome = await formatOutcome(read(shared));
    totals.readCount++;
    if (outcome.includes('stale')) continue;
    if (providerCount === countBefore) totals.sharedCount++;
    const expected = [];
    for (let head = node.getHead(); head >= seenBlockNumber && expected.at(-1) !== outcome; head--) expected.push(await formatOutcome(read(createClient(() => head))));
    expect(expected, `step ${step}: ${call.functionName}, ${other.functionName} after block ${seenBlockNumber}`).toContain(outcome);
  }
});
