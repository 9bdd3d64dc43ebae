import type { Chain, Client } from 'viem';
import { callListener, checkKeys, checkRange } from '../errors.ts';
import { ethereum } from '../index.ts';
import { MAX_CALL_COUNT } from '../sources/batch-options.ts';
import type { Proxied } from '../sources/common-options.ts';
import type { EthereumMembers } from '../sources/ethereum.ts';
import type { Mesh } from '../types.ts';
import { createSharedClient } from './actions.ts';
import { Allowlist, type AllowlistOptions } from './allowlist.ts';
import { BlockBarrier } from './block-barrier.ts';
import { CallSet } from './call-set.ts';
import { Comparisons } from './comparisons.ts';
import type { ReadStatusStore } from './read-status.ts';
import { ReceiptObserver, type WagmiConnector } from './receipt-observer.ts';

/** The default of viem's HTTP transport. A read waits a block longer, because a feed whose lease ends early is live again with the next block. */
const REQUEST_TIMEOUT_MS = 10_000;
/** With 16 KiB of call data, this many isolated calls fit into the 49,152 bytes of creation code that EIP-3860 allows. */
const MAX_DEPLOYLESS_CALL_COUNT = 96;

const OPTION_KEYS =
  'mesh chain url trust proxy contracts callerIndependentContracts addresses functionsWithPublicArguments timeoutMs onWarning ' +
  'key provider endpointGroup headers secrets fetch cacheBusting timing pollIntervalMs maxRequestsPerMinute maxVersionsPerSecond blockTimeMs multicall';

/** The options that are not listed here are those of `ethereum`. */
export interface SharedReadsOptions extends AllowlistOptions, Omit<EthereumMembers, 'scope' | 'owner' | 'trust' | 'chainId' | 'blockTag' | 'batch'> {
  mesh: Mesh;
  /** Supplies `chainId`, and the defaults of `blockTimeMs` and `multicall`. */
  chain: Chain;
  /** Nodes do not sign their answers, so any peer can forge a shared read. `proxy` replaces this option and prevents that. */
  trust: 'trustPeers';
  /** How long a read waits for a live value. Default: the block time plus 10,000. */
  timeoutMs?: number;
  /** Called once for each listed contract with a read that is not shared because of its caller. Default: `console.warn` of the message. */
  onWarning?: (warning: SharedReadWarning) => void;
}

export interface SharedReadWarning {
  /** The contract, in lower case. */
  address: string;
  message: string;
}

type Connections = ReadonlyMap<string, { connector: WagmiConnector }>;

/** The part of wagmi's `Config` that `attach` needs. */
export interface WagmiConfig {
  getClient(parameters?: { chainId?: never }): unknown;
  readonly connectors?: readonly WagmiConnector[];
  subscribe?(selectConnections: (state: { connections: Connections }) => Connections, listener: (connections: Connections) => void, options: { emitImmediately: boolean }): unknown;
}

export interface SharedReads extends ReadStatusStore {
  /** Returns a client whose public reads are shared, and whose receipts make reads wait for their block. On a server, or for another chain, it returns `client`. */
  extend<C extends Pick<Client, 'chain' | 'uid'>>(client: C): C;
  /** Makes wagmi's hooks and actions use `extend` for each client of `config`, and observes the receipts of its connectors. */
  attach(config: WagmiConfig): void;
}

function logWarning({ message }: SharedReadWarning): void {
  console.warn(`fetchmesh: ${message}`);
}

/** Returns a function that calls `onWarning` once for each contract. */
function createCallerReporter(onWarning: (warning: SharedReadWarning) => void): (contract: string) => void {
  if (typeof onWarning !== 'function') throw new TypeError(`onWarning has the type ${typeof onWarning}, expected a function`);
  const reportedAddresses = new Set<string>();
  return (contract) => {
    const address = contract.toLowerCase();
    if (reportedAddresses.has(address)) return;
    reportedAddresses.add(address);
    const remedy = 'Set batch.multicall on a chain with Multicall3, or list the contract in callerIndependentContracts';
    callListener(onWarning, { address, message: `a read of ${address} is not shared, because the client calls it with another msg.sender than a feed. ${remedy}` });
  };
}

/** Shares the listed reads of one chain. It requests nothing until the application reads. */
export function createSharedReads(options: SharedReadsOptions | Proxied<SharedReadsOptions>): SharedReads {
  checkKeys('the argument of createSharedReads', options, OPTION_KEYS.split(' '));
  const { mesh, chain, contracts, callerIndependentContracts, addresses, functionsWithPublicArguments, onWarning = logWarning, timeoutMs: declaredTimeoutMs, ...sourceOptions } = options;
  if (typeof mesh?.subscribe !== 'function') throw new TypeError('mesh is missing or invalid, expected a result of createMesh()');
  if (typeof chain?.id !== 'number') throw new TypeError('chain is missing or invalid, expected a viem chain such as mainnet');
  const blockTimeMs = sourceOptions.blockTimeMs ?? chain.blockTime;
  const multicall = sourceOptions.multicall ?? chain.contracts?.multicall3?.address ?? 'deployless';
  const source = ethereum({
    ...sourceOptions,
    blockTimeMs,
    multicall,
    chainId: chain.id,
    scope: 'public',
  });
  const timeoutMs = declaredTimeoutMs ?? REQUEST_TIMEOUT_MS + (blockTimeMs ?? 0);
  checkRange('timeoutMs', timeoutMs, 0, 86_400_000);
  const calls = new CallSet(mesh, source, multicall === 'deployless' ? MAX_DEPLOYLESS_CALL_COUNT : MAX_CALL_COUNT);
  const allowlist = new Allowlist({ contracts, callerIndependentContracts, addresses, functionsWithPublicArguments });
  const context = { calls, timeoutMs, allowlist, multicall, reportOtherCaller: createCallerReporter(onWarning), comparisons: new Comparisons(), barrier: new BlockBarrier(source.calls([]).id, () => calls.getBlockNumber()) };
  calls.onWithdrawal = () => context.barrier.handleWithdrawal();
  if (typeof document !== 'undefined') {
    context.barrier.restore();
    addEventListener('pageshow', ({ persisted }) => persisted && context.barrier.restore());
  }
  const observer = new ReceiptObserver(context.barrier, chain.id);
  // wagmi compares clients by identity.
  const extendedClients = new WeakMap<object, unknown>();

  function extend<C extends Pick<Client, 'chain' | 'uid'>>(client: C): C {
    if (typeof document === 'undefined') return client;
    if (!client.chain) throw new TypeError(`client has no chain, expected the chain ${chain.id}`);
    if (client.chain.id !== chain.id) return client;
    if (!extendedClients.has(client)) extendedClients.set(client, createSharedClient(observer.observeClient(client as unknown as Client), context));
    return extendedClients.get(client) as C;
  }

  return {
    extend,
    attach(config) {
      const getClient = config.getClient.bind(config);
      config.getClient = (parameters) => extend(getClient(parameters) as Client);
      if (typeof document === 'undefined') return;
      for (const connector of config.connectors ?? []) observer.observeConnector(connector);
      config.subscribe?.(
        ({ connections }) => connections,
        (connections) => connections.forEach(({ connector }) => observer.observeConnector(connector)),
        { emitImmediately: true },
      );
    },
    getStatus: () => calls.getStatus(),
    subscribe: (listener) => calls.subscribe(listener),
  };
}
