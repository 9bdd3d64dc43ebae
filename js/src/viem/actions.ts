import { RawContractError, type Abi, type Address, type BaseError, type Client, type Hex, type MulticallParameters, type PublicActions, type ReadContractParameters } from 'viem';
import {
  getBalance,
  getBlock,
  getBlockNumber,
  getContractEvents,
  getFilterChanges,
  getFilterLogs,
  getLogs,
  getTransaction,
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
import type { Allowlist, ContractRead } from './allowlist.ts';
import { findBlock, observeBlocks, observeRequests } from './block-observer.ts';
import type { BlockFetcher } from './fork-check.ts';
import { ReadRouter, type Outcome, type RouterContext, type SharedItem } from './read-router.ts';

type ActionName =
  | 'getBalance'
  | 'getBlock'
  | 'getBlockNumber'
  | 'getContractEvents'
  | 'getFilterChanges'
  | 'getFilterLogs'
  | 'getLogs'
  | 'getTransaction'
  | 'getTransactionConfirmations'
  | 'multicall'
  | 'readContract'
  | 'waitForTransactionReceipt'
  | 'watchBlockNumber'
  | 'watchBlocks'
  | 'watchContractEvent'
  | 'watchEvent';

export type SharedActions = Pick<PublicActions, ActionName>;

export interface ActionContext extends RouterContext {
  allowlist: Allowlist;
  /** The feeds' caller: the address of Multicall3, or `deployless`. */
  multicall: string;
  /** Reports that a listed contract's read is not shared, because plain viem has another caller than a feed. */
  reportOtherCaller(address: string): void;
}

/** Returns the actions that `client` has, or else viem's own for it. */
function bindProviderActions(client: Client): SharedActions {
  const actions = { getBalance, getBlockNumber, multicall, readContract, waitForTransactionReceipt, watchBlockNumber, watchContractEvent, watchEvent };
  const blockActions = { getBlock, getContractEvents, getFilterChanges, getFilterLogs, getLogs, getTransaction, watchBlocks };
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
  const shared = client.extend((base) => createActions(base, context) as never);
  return guardExtensions(Object.assign(shared, { request: observeRequests(client, context.barrier) }));
}

/**
 * Returns actions that answer public reads from `context.calls`, and pass everything else to `client`. Those that wait for receipts
 * and events are included so that they keep the provider's block number: viem would otherwise give them the shared one.
 */
function createActions(client: Client, context: ActionContext): SharedActions {
  const { allowlist, calls, barrier } = context;
  const provider = bindProviderActions(client);
  const fetchLatestBlock = (error: Error): Promise<unknown> => (error.name === 'BlockNotFoundError' ? provider.getBlock({ blockTag: 'latest' }) : Promise.reject(error));
  const fetchBlock: BlockFetcher = (blockNumber) => provider.getBlock({ blockNumber: BigInt(blockNumber) }).catch(fetchLatestBlock).then(findBlock);
  const router = new ReadRouter(context, () => provider.getBlockNumber({ cacheTime: 0 }), fetchBlock);
  const observed = observeBlocks(provider, barrier);
  const batch = client.batch?.multicall;

  /** Reports whether a read with these further `options` is for the latest block, with no caller or override. */
  function isShareable({ blockTag = client.experimental_blockTag ?? 'latest', ...others }: { blockTag?: string | undefined }): boolean {
    return blockTag === 'latest' && Object.values(others).every((value) => value === undefined);
  }

  /** Returns the `SharedRead.route` of calls that plain viem sends through a multicall with these options. */
  function getMulticallRoute({ multicallAddress, deployless = typeof batch === 'object' && batch.deployless }: Partial<MulticallParameters>): string | undefined {
    const address = (multicallAddress ?? (deployless ? undefined : client.chain?.contracts?.multicall3?.address))?.toLowerCase();
    return address === context.multicall.toLowerCase() ? undefined : (address ?? (deployless ? 'deployless' : 'eth_call'));
  }

  /** Returns undefined if the read is not public, or if a feed may get another result than plain viem's `route`. */
  function prepareItem({ address, abi, functionName, args }: ContractRead, route: string | undefined): SharedItem | undefined {
    const read = { address: address as Address, abi: abi as Abi, functionName, args };
    let data: Hex;
    try {
      data = encodeFunctionData(read);
    } catch {
      return undefined; // The provider's action reports it in its own way.
    }
    if (client.account || !allowlist.hasCall(read, data)) return undefined;
    if (route && !allowlist.isCallerIndependent(address)) {
      context.reportOtherCaller(address);
      return undefined;
    }
    return {
      call: { to: address, data },
      decode({ isSuccess, data: output }) {
        if (!isSuccess) throw new RawContractError({ data: output as Hex });
        return decodeFunctionResult({ ...read, data: output as Hex });
      },
      wrapError: (error) => getContractError(error as BaseError, { ...read, docsPath: '/docs/contract/readContract' }),
    };
  }

  async function readItem(item: SharedItem, route: string | undefined, readFromProvider: (block: object) => Promise<unknown>): Promise<unknown> {
    const [outcome] = await router.read({ items: [item], route, readFromProvider: (blockNumber) => Promise.allSettled([readFromProvider(selectBlock(blockNumber))]) });
    return unwrapOutcome(outcome as Outcome);
  }

  async function readContracts(parameters: MulticallParameters): Promise<unknown[]> {
    const { allowFailure = true, ...options } = parameters;
    const contracts = parameters.contracts as readonly ContractRead[];
    // The other options choose only how viem sends its own request.
    const isPublic = isShareable({ ...options, contracts: undefined, batchSize: undefined, deployless: undefined, multicallAddress: undefined } as object);
    const route = getMulticallRoute(parameters);
    const items = isPublic ? contracts.flatMap((contract) => prepareItem(contract, route) ?? []) : [];
    // Without Multicall3 plain viem throws, and wagmi then calls `readContract` for each item.
    if (items.length === 0 || items.length < contracts.length || route === 'eth_call') return provider.multicall(parameters);
    async function readFromProvider(): Promise<Outcome[]> {
      const results = await provider.multicall({ ...parameters, allowFailure: true });
      return results.map(({ status, result, error }) => (status === 'success' ? { status: 'fulfilled', value: result } : { status: 'rejected', reason: error }));
    }
    const outcomes = await router.read({ items, route, readFromProvider });
    if (!allowFailure) return outcomes.map(unwrapOutcome);
    return outcomes.map((outcome) => (outcome.status === 'fulfilled' ? { result: outcome.value, status: 'success' } : { error: outcome.reason as unknown, result: undefined, status: 'failure' }));
  }

  return {
    ...provider,
    ...observed,
    readContract: ((parameters: ReadContractParameters) => {
      const { address, abi, functionName, args, ...options } = parameters;
      const route = batch ? getMulticallRoute({}) : 'eth_call';
      const item = address && isShareable(options) && prepareItem({ address, abi, functionName, args }, route);
      if (!item) return provider.readContract(parameters);
      return readItem(item, route, () => provider.readContract(parameters));
    }) as SharedActions['readContract'],
    multicall: readContracts as SharedActions['multicall'],
    getBalance(parameters) {
      const { address, ...options } = parameters;
      if (!allowlist.hasAddress(address) || !isShareable(options)) return provider.getBalance(parameters);
      const item: SharedItem = {
        call: { balanceOf: address, isOpcode: true },
        decode({ isSuccess, data }) {
          if (!isSuccess) throw new RawContractError({ data: data as Hex });
          return BigInt(data);
        },
        wrapError: (error) => error,
      };
      // Whether a client with batches uses the opcode depends on the version of viem.
      return readItem(item, batch ? 'batched balance' : 'eth_getBalance', (block) => provider.getBalance({ ...parameters, ...block })) as Promise<bigint>;
    },
    getBlockNumber: () => router.readBlockNumber(),
    getTransactionConfirmations(parameters) {
      // A count implies the transaction's block and the provider's head.
      const getBlockNumber = async (): Promise<bigint> => {
        const head = await provider.getBlockNumber();
        barrier.addMinBlock(Number(head));
        return head;
      };
      return getTransactionConfirmations({ ...client, ...observed, getBlockNumber } as Client, parameters);
    },
    watchBlockNumber(parameters) {
      // A feed may skip blocks.
      if (parameters.emitMissed) {
        const onBlockNumber = (blockNumber: bigint, previous: bigint | undefined): void => {
          barrier.addObservedNumber(Number(blockNumber));
          parameters.onBlockNumber(blockNumber, previous);
        };
        return provider.watchBlockNumber({ ...parameters, onBlockNumber });
      }
      return calls.watchBlockNumber(parameters.onBlockNumber, (error) => parameters.onError?.(error), () => barrier.getMinBlock());
    },
    async waitForTransactionReceipt(parameters) {
      const receipt = await provider.waitForTransactionReceipt(parameters);
      barrier.addReceiptBlock(Number(receipt.blockNumber), true);
      return receipt;
    },
  };
}

/** Returns the options that replace an action's block with `blockNumber`, if there is one. */
function selectBlock(blockNumber: bigint | undefined): object {
  return blockNumber === undefined ? {} : { blockNumber, blockTag: undefined };
}

function unwrapOutcome(outcome: Outcome): unknown {
  if (outcome.status === 'rejected') throw outcome.reason;
  return outcome.value;
}
