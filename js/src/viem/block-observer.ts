import type { SharedActions } from './actions.ts';
import type { ReceiptBarrier } from './receipt-barrier.ts';

const QUERY_NAMES = ['getBlock', 'getContractEvents', 'getFilterChanges', 'getFilterLogs', 'getLogs'] as const;
/** The callback that receives each watcher's results. */
const CALLBACK_NAMES = { watchBlocks: 'onBlock', watchContractEvent: 'onLogs', watchEvent: 'onLogs' } as const;

type Action = (parameters?: Record<string, unknown>) => unknown;

/** Returns the number of a block, or the highest block number in a list of logs, or else -1. */
function findBlockNumber(result: unknown): number {
  const numbers = Array.isArray(result) ? result.map((log: { blockNumber?: unknown; removed?: unknown } | null) => !log?.removed && log?.blockNumber) : [(result as { number?: unknown } | null)?.number];
  return numbers.reduce((highest: number, number) => (typeof number === 'bigint' ? Math.max(highest, Number(number)) : highest), -1);
}

/** Returns the actions of `provider` for blocks and logs. They give `barrier` each result's block first, because an application refetches its reads in response. */
export function observeBlocks(provider: SharedActions, barrier: ReceiptBarrier): Partial<SharedActions> {
  function observeResult(result: unknown, parameters: Record<string, unknown> | undefined): unknown {
    const blockNumber = findBlockNumber(result);
    if (blockNumber >= 0 && parameters?.blockTag !== 'pending' && parameters?.toBlock !== 'pending') barrier.addObservedBlock(blockNumber, Array.isArray(result));
    return result;
  }

  const actions: Record<string, Action> = {};
  for (const name of QUERY_NAMES) actions[name] = async (parameters) => observeResult(await (provider[name] as Action)(parameters), parameters);
  for (const [name, callbackName] of Object.entries(CALLBACK_NAMES)) {
    actions[name] = (parameters) => {
      const callback = parameters?.[callbackName] as (...values: unknown[]) => unknown;
      const observedCallback = (result: unknown, ...others: unknown[]): unknown => callback(observeResult(result, parameters), ...others);
      return (provider[name as keyof typeof CALLBACK_NAMES] as unknown as Action)({ ...parameters, [callbackName]: observedCallback });
    };
  }
  return actions;
}
