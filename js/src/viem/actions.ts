import { RawContractError, type Abi, type Address, type BaseError, type Client, type Hex, type MulticallParameters, type PublicActions, type ReadContractParameters } from 'viem';
import {
  getBalance,
  getBlock,
  getBlockNumber,
  getContractEvents,
  getFilterChanges,
  getFilterLogs,
  getLogs,
  getTransactionConfirmations,
  multicall,
  readContract,
  waitForTransactionReceipt,
  watchBlockNumber,
  watchBlocks,
  watchContractEvent,
  watchEvent,
} from 'viem/actions';
import { decodeFunctionResult, encodeFunctionData, getAction, getContractError } from 'viem/utils';
import type { EthereumCall } from '../sources/ethereum.ts';
import type { Allowlist, ContractRead } from './allowlist.ts';
import { observeBlocks } from './block-observer.ts';
import type { CallAnswer, CallSet } from './call-set.ts';
import type { ReceiptBarrier } from './receipt-barrier.ts';

/** The selector of OffchainLookup (EIP-3668), a revert that asks the client to continue the call. */
const OFFCHAIN_LOOKUP_SELECTOR = '0x556f1830';
/** How often a multicall reads its shared items to get them from one block, before it goes to the provider. */
const MAX_MULTICALL_ATTEMPTS = 3;
/** The result of a public read that only the provider can answer. */
const UNANSWERED = Symbol('unanswered');

interface SharedRead {
  call: EthereumCall;
  /** Returns the decoded result or UNANSWERED, and adds the answer's block to `blocks`. */
  readFromFeed: (blocks?: Set<string>) => Promise<unknown>;
}

type ActionName =
  | 'getBalance'
  | 'getBlock'
  | 'getBlockNumber'
  | 'getContractEvents'
  | 'getFilterChanges'
  | 'getFilterLogs'
  | 'getLogs'
  | 'getTransactionConfirmations'
  | 'multicall'
  | 'readContract'
  | 'waitForTransactionReceipt'
  | 'watchBlockNumber'
  | 'watchBlocks'
  | 'watchContractEvent'
  | 'watchEvent';

export type SharedActions = Pick<PublicActions, ActionName>;

export interface ActionContext {
  allowlist: Allowlist;
  calls: CallSet;
  barrier: ReceiptBarrier;
  timeoutMs: number;
}

/** Returns the actions that `client` has, or else viem's own for it. */
function bindProviderActions(client: Client): SharedActions {
  const actions = { getBalance, getBlockNumber, getTransactionConfirmations, multicall, readContract, waitForTransactionReceipt, watchBlockNumber, watchContractEvent, watchEvent };
  const blockActions = { getBlock, getContractEvents, getFilterChanges, getFilterLogs, getLogs, watchBlocks };
  return Object.fromEntries(Object.entries({ ...actions, ...blockActions }).map(([name, action]) => [name, getAction(client, action as never, name)])) as unknown as SharedActions;
}

/**
 * Returns `client` with actions that answer public reads from `context.calls`. Further extensions, such as wagmi's public client, are bound to
 * the provider's block number, so that waiting for events and receipts never depends on the mesh.
 */
export function createSharedClient(client: Client, context: ActionContext): Client {
  const { getBlockNumber, watchBlockNumber } = bindProviderActions(client);
  function guardExtensions(shared: Client): Client {
    const extend = shared.extend as (createExtension: (base: Client) => object) => Client;
    return Object.assign(shared, {
      extend: (createExtension: (base: Client) => object) => guardExtensions(extend((base) => createExtension({ ...base, getBlockNumber, watchBlockNumber } as Client))),
    });
  }
  return guardExtensions(client.extend((base) => createActions(base, context) as never));
}

/**
 * Returns actions that answer public reads from `context.calls`, and pass everything else to `client`. Those that wait for receipts
 * and events are included so that they keep the provider's block number: viem would otherwise give them the shared one.
 */
function createActions(client: Client, { allowlist, calls, barrier, timeoutMs }: ActionContext): SharedActions {
  const provider = bindProviderActions(client);
  const fetchHead = (): Promise<bigint> => provider.getBlockNumber({ cacheTime: 0 });

  async function returnProviderHead(): Promise<bigint> {
    const head = await fetchHead();
    barrier.addReturnedBlock(Number(head));
    return head;
  }

  /** Reports whether a read with these further `options` is for the latest block, with no caller or override. */
  function isShareable({ blockTag = client.experimental_blockTag ?? 'latest', ...others }: { blockTag?: string | undefined }): boolean {
    return blockTag === 'latest' && Object.values(others).every((value) => value === undefined);
  }

  /** Runs one of the two forms of a public read. */
  function routeRead<Result>(readFromProvider: () => Promise<Result>, readFromFeed: () => Promise<Result>): Promise<Result> {
    return barrier.isBlocking() ? barrier.trackBypassedRead(readFromProvider()) : readFromFeed();
  }

  function readCall(call: EthereumCall | undefined): Promise<CallAnswer | undefined> {
    return calls.isExcluded(call) ? Promise.resolve(undefined) : barrier.runSharedRead(fetchHead, (minBlockNumber) => calls.read(call, timeoutMs, minBlockNumber, barrier.getObservedBlock()));
  }

  /** Returns undefined if the read is not public. */
  function prepareSharedRead({ address, abi, functionName, args }: ContractRead): SharedRead | undefined {
    const read = { address: address as Address, abi: abi as Abi, functionName, args };
    let data: Hex;
    try {
      data = encodeFunctionData(read);
    } catch {
      return undefined; // The provider's action reports it in its own way.
    }
    if (client.account || !allowlist.hasCall(read, data)) return undefined;
    const call = { to: address, data };
    async function readFromFeed(blocks?: Set<string>): Promise<unknown> {
      try {
        const answer = await readCall(call);
        if (!answer?.result) return UNANSWERED;
        blocks?.add(`${answer.blockNumber} ${answer.timestamp}`);
        const output = answer.result.data as Hex;
        if (answer.result.isSuccess) return decodeFunctionResult({ ...read, data: output });
        if (output.startsWith(OFFCHAIN_LOOKUP_SELECTOR)) return UNANSWERED;
        throw new RawContractError({ data: output });
      } catch (error) {
        throw getContractError(error as BaseError, { ...read, docsPath: '/docs/contract/readContract' }) as Error;
      }
    }
    return { call, readFromFeed };
  }

  /** Reads `call` from its feed or, if that cannot answer it, from the provider. */
  function routeCall(call: EthereumCall, readFromProvider: () => Promise<unknown>, readFromFeed: () => Promise<unknown>): Promise<unknown> {
    return routeRead(readFromProvider, async () => {
      const shared = await readFromFeed();
      if (shared !== UNANSWERED) return shared;
      const value = await readFromProvider();
      calls.release(call);
      return value;
    });
  }

  /** The results are of one block, as plain viem's are, so a feed answers all items or none. */
  async function readContracts(parameters: MulticallParameters): Promise<unknown[]> {
    const { allowFailure = true, ...options } = parameters;
    const contracts = parameters.contracts as readonly ContractRead[];
    // The other options choose only how viem sends its own request.
    const isPublic = isShareable({ ...options, contracts: undefined, batchSize: undefined, deployless: undefined, multicallAddress: undefined } as object);
    const reads = isPublic ? contracts.flatMap((contract) => prepareSharedRead(contract) ?? []) : [];
    if (reads.length === 0 || reads.length < contracts.length) return provider.multicall(parameters);

    async function readFromFeed(): Promise<unknown[]> {
      const outcomes = reads.some(({ call }) => calls.isExcluded(call)) ? UNANSWERED : await readFromOneBlock(reads);
      if (!outcomes) return barrier.trackBypassedRead(provider.multicall(parameters));
      if (outcomes === UNANSWERED) {
        const results = await provider.multicall(parameters);
        for (const [index, { call }] of reads.entries()) if (!allowFailure || results[index]?.status === 'success') calls.release(call);
        return results;
      }
      return outcomes.map((outcome) => {
        if (outcome.status === 'fulfilled') return allowFailure ? { result: outcome.value, status: 'success' } : outcome.value;
        if (!allowFailure) throw outcome.reason;
        return { error: outcome.reason as unknown, result: undefined, status: 'failure' };
      });
    }
    return routeRead(() => provider.multicall(parameters), readFromFeed);
  }

  return {
    ...provider,
    ...observeBlocks(provider, barrier),
    readContract: ((parameters: ReadContractParameters) => {
      const { address, abi, functionName, args, ...options } = parameters;
      const read = address && isShareable(options) && prepareSharedRead({ address, abi, functionName, args });
      return read ? routeCall(read.call, () => provider.readContract(parameters), read.readFromFeed) : provider.readContract(parameters);
    }) as SharedActions['readContract'],
    multicall: readContracts as SharedActions['multicall'],
    getBalance(parameters) {
      const { address, ...options } = parameters;
      if (!allowlist.hasAddress(address) || !isShareable(options)) return provider.getBalance(parameters);
      const call = { balanceOf: address };
      const readFromFeed = async (): Promise<unknown> => {
        const result = (await readCall(call))?.result;
        return result?.isSuccess ? BigInt(result.data) : UNANSWERED;
      };
      return routeCall(call, () => provider.getBalance(parameters), readFromFeed) as Promise<bigint>;
    },
    getBlockNumber: () => routeRead(returnProviderHead, async () => BigInt(((await readCall(undefined)) as CallAnswer).blockNumber)),
    watchBlockNumber(parameters) {
      // A feed may skip blocks.
      if (parameters.emitMissed) {
        const onBlockNumber = (blockNumber: bigint, previous: bigint | undefined): void => {
          barrier.addObservedBlock(Number(blockNumber), false);
          parameters.onBlockNumber(blockNumber, previous);
        };
        return provider.watchBlockNumber({ ...parameters, onBlockNumber });
      }
      return calls.watchBlockNumber(parameters.onBlockNumber, (error) => parameters.onError?.(error), () => barrier.getReturnedBlock());
    },
    async waitForTransactionReceipt(parameters) {
      const receipt = await provider.waitForTransactionReceipt(parameters);
      barrier.addReceiptBlock(Number(receipt.blockNumber), true);
      return receipt;
    },
  };
}

/** Returns the outcomes of `reads`, or undefined if their answers keep coming from different blocks. A read that is new to the tab is answered later than the others. */
async function readFromOneBlock(reads: SharedRead[]): Promise<PromiseSettledResult<unknown>[] | typeof UNANSWERED | undefined> {
  for (let attempt = 0; attempt < MAX_MULTICALL_ATTEMPTS; attempt++) {
    const blocks = new Set<string>();
    const outcomes = await Promise.allSettled(reads.map(({ readFromFeed }) => readFromFeed(blocks)));
    if (outcomes.some((outcome) => outcome.status === 'fulfilled' && outcome.value === UNANSWERED)) return UNANSWERED;
    if (blocks.size <= 1) return outcomes;
  }
  return undefined;
}
