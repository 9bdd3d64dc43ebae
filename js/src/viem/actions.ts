import { RawContractError, type Abi, type Address, type BaseError, type Client, type Hex, type MulticallParameters, type PublicActions, type ReadContractParameters } from 'viem';
import { getBalance, getBlockNumber, getTransactionReceipt, multicall, readContract, waitForTransactionReceipt, watchBlockNumber, watchContractEvent, watchEvent } from 'viem/actions';
import { decodeFunctionResult, encodeFunctionData, getAction, getContractError } from 'viem/utils';
import type { Allowlist, ContractRead } from './allowlist.ts';
import type { CallSet } from './call-set.ts';
import type { ReceiptBarrier } from './receipt-barrier.ts';

/** The selector of OffchainLookup (EIP-3668), a revert that asks the client to continue the call. */
const OFFCHAIN_LOOKUP_SELECTOR = '0x556f1830';

type ActionName =
  | 'getBalance'
  | 'getBlockNumber'
  | 'getTransactionReceipt'
  | 'multicall'
  | 'readContract'
  | 'waitForTransactionReceipt'
  | 'watchBlockNumber'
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
  const actions = { getBalance, getBlockNumber, getTransactionReceipt, multicall, readContract, waitForTransactionReceipt, watchBlockNumber, watchContractEvent, watchEvent };
  return Object.fromEntries(Object.entries(actions).map(([name, action]) => [name, getAction(client, action as never, name)])) as unknown as SharedActions;
}

/**
 * Returns actions that answer public reads from `context.calls`, and pass everything else to `client`. Those that wait for receipts
 * and events are included so that they keep the provider's block number: viem would otherwise give them the shared one.
 */
export function createActions(client: Client, { allowlist, calls, barrier, timeoutMs }: ActionContext): SharedActions {
  const provider = bindProviderActions(client);

  /** Reports whether a read with these further `options` is for the latest block, with no caller or override. */
  function isShareable({ blockTag = client.experimental_blockTag ?? 'latest', ...others }: { blockTag?: string | undefined }): boolean {
    return blockTag === 'latest' && Object.values(others).every((value) => value === undefined) && !barrier.isBlocking(calls.getBlockNumber());
  }

  /** Returns undefined if the read is not public. */
  function readShared({ address, abi, functionName, args }: ContractRead): Promise<unknown> | undefined {
    const read = { address: address as Address, abi: abi as Abi, functionName, args };
    let data: Hex;
    try {
      data = encodeFunctionData(read);
    } catch {
      return undefined; // The provider's action reports it in its own way.
    }
    if (client.account || !allowlist.hasCall(read, data)) return undefined;
    const decodeAnswer = async (): Promise<unknown> => {
      try {
        const { result } = await calls.read({ to: address, data }, timeoutMs);
        const output = result?.data as Hex;
        if (result?.isSuccess) return decodeFunctionResult({ ...read, data: output });
        if (!output.startsWith(OFFCHAIN_LOOKUP_SELECTOR)) throw new RawContractError({ data: output });
      } catch (error) {
        throw getContractError(error as BaseError, { ...read, docsPath: '/docs/contract/readContract' }) as Error;
      }
      return provider.readContract(read);
    };
    return decodeAnswer();
  }

  async function readContracts(parameters: MulticallParameters): Promise<unknown[]> {
    const { contracts, allowFailure = true, ...options } = parameters;
    // These options choose only how viem sends its own request.
    const isPublic = isShareable({ ...options, batchSize: undefined, deployless: undefined, multicallAddress: undefined } as typeof options);
    const reads = (contracts as readonly ContractRead[]).map((contract) => (isPublic ? readShared(contract) : undefined));
    if (reads.every((read) => !read)) return provider.multicall(parameters);
    const otherContracts = contracts.filter((_, index) => !reads[index]);
    const otherResults = otherContracts.length > 0 ? provider.multicall({ ...parameters, contracts: otherContracts }) : undefined;
    let otherCount = 0;
    return Promise.all(
      reads.map(async (read) => {
        if (read && !allowFailure) return read;
        if (read) return read.then((result) => ({ result, status: 'success' }), (error: unknown) => ({ error, result: undefined, status: 'failure' }));
        const otherIndex = otherCount++;
        return (await otherResults)?.[otherIndex];
      }),
    );
  }

  return {
    ...provider,
    readContract: ((parameters: ReadContractParameters) => {
      const { address, abi, functionName, args, ...options } = parameters;
      return (address && isShareable(options) && readShared({ address, abi, functionName, args })) || provider.readContract(parameters);
    }) as SharedActions['readContract'],
    multicall: readContracts as SharedActions['multicall'],
    async getBalance(parameters) {
      const { address, ...options } = parameters;
      if (!allowlist.hasAddress(address) || !isShareable(options)) return provider.getBalance(parameters);
      return BigInt((await calls.read({ balanceOf: address }, timeoutMs)).result?.data as Hex);
    },
    async getBlockNumber(parameters) {
      if (barrier.isBlocking(calls.getBlockNumber())) return provider.getBlockNumber(parameters);
      return BigInt((await calls.read(undefined, timeoutMs)).blockNumber);
    },
    watchBlockNumber(parameters) {
      // A feed may skip blocks.
      if (parameters.emitMissed) return provider.watchBlockNumber(parameters);
      return calls.watchBlockNumber(parameters.onBlockNumber, (error) => parameters.onError?.(error));
    },
    getTransactionReceipt: async (parameters) => barrier.addReceipt(await provider.getTransactionReceipt(parameters)),
    waitForTransactionReceipt: async (parameters) => barrier.addReceipt(await provider.waitForTransactionReceipt(parameters)),
  };
}
