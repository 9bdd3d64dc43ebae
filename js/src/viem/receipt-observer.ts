import type { Client } from 'viem';
import type { BlockBarrier } from './block-barrier.ts';
import { observeForks } from './block-observer.ts';

/** Matches the JSON-RPC methods and the viem actions that return receipts. */
const RECEIPT_SOURCE_PATTERN = /(Receipts?|Sync|CallsStatus)$/;
/** Matches those with which a client without an account can look up anybody's. */
const LOOKUP_PATTERN = /get(Transaction|Block)Receipts?$/;

/** Where a receipt comes from. */
interface Origin {
  getChainId: () => unknown;
  isWallet: boolean;
}

type Action = (...parameters: unknown[]) => unknown;
type Request = (parameters: { method: string }, ...rest: unknown[]) => Promise<unknown>;

interface Provider {
  request: Request;
}

/** The part of wagmi's `Connector` that leads to receipts. A connector restored from storage has neither function. */
export interface WagmiConnector {
  getProvider?: ((parameters?: never) => Promise<unknown>) | undefined;
  getClient?: ((parameters?: never) => Promise<unknown>) | undefined;
}

interface ReceiptResult {
  blockNumber?: unknown;
  chainId?: unknown;
  receipt?: unknown;
  receipts?: unknown;
}

/** Returns the highest block number in a receipt, a list of them, a call status or a user operation's receipt, or else -1. */
function findReceiptBlock(result: unknown): number {
  if (Array.isArray(result)) return result.reduce((highest: number, item) => Math.max(highest, findReceiptBlock(item)), -1);
  if (typeof result !== 'object' || result === null) return -1;
  const { blockNumber, receipt, receipts } = result as ReceiptResult;
  const ownBlock = Number(blockNumber ?? -1);
  return Math.max(Number.isSafeInteger(ownBlock) ? ownBlock : -1, findReceiptBlock(receipt), findReceiptBlock(receipts));
}

/** Gives a barrier the receipts of its chain, before the application sees them, whichever client or wallet returns them. */
export class ReceiptObserver {
  private readonly observedConnectors = new WeakSet<WagmiConnector>();
  private readonly observedProviders = new WeakMap<Provider, Provider>();
  private readonly barrier: BlockBarrier;
  private readonly chainId: number;

  constructor(barrier: BlockBarrier, chainId: number) {
    this.barrier = barrier;
    this.chainId = chainId;
  }

  /** Returns an observed copy of `client`. Actions that it already has do not use the copy's `request`, so their results are observed too. */
  observeClient(client: Client): Client {
    const origin = { getChainId: () => client.chain?.id, isWallet: client.account !== undefined };
    const actions = Object.entries(client as object)
      .filter(([name, action]) => RECEIPT_SOURCE_PATTERN.test(name) && typeof action === 'function')
      .map(([name, action]) => [name, Object.assign(this.observeAction(name, action as Action, origin), action) as Action]);
    const observed = client.extend(() => Object.fromEntries(actions) as never) as Client;
    return Object.assign(observed, { request: this.observeRequest(client as unknown as Provider, origin) });
  }

  /** Changes `connector`, from whose provider or client wagmi builds the client of each write. */
  observeConnector(connector: WagmiConnector): void {
    if (this.observedConnectors.has(connector)) return;
    this.observedConnectors.add(connector);
    const [getProvider, getClient] = [connector.getProvider?.bind(connector), connector.getClient?.bind(connector)];
    if (getProvider) connector.getProvider = async (parameters) => this.observeProvider((await getProvider(parameters)) as Provider | undefined);
    if (getClient) connector.getClient = async (parameters) => this.observeClient((await getClient(parameters)) as Client);
  }

  /** Returns a view of `provider`, which belongs to the wallet and may be frozen or have private fields. */
  private observeProvider(provider: Provider | undefined): Provider | undefined {
    if (typeof provider?.request !== 'function') return provider;
    if (!this.observedProviders.has(provider)) {
      const request = this.observeRequest(provider, { getChainId: () => provider.request({ method: 'eth_chainId' }).catch(() => undefined), isWallet: true });
      const view: Provider = new Proxy(Object.create(provider) as Provider, {
        get(_, name): unknown {
          const member: unknown = name === 'request' ? request : Reflect.get(provider, name);
          return typeof member === 'function' && name !== 'request' && name !== 'constructor' ? member.bind(provider) : member;
        },
        set: (_, name, value) => Reflect.set(provider, name, value),
      });
      this.observedProviders.set(provider, view);
    }
    return this.observedProviders.get(provider);
  }

  private observeAction(name: string, action: Action, origin: Origin): Action {
    return (...parameters) => {
      const result = action(...parameters);
      return result instanceof Promise ? this.observeResult(name, result, origin) : result;
    };
  }

  private observeRequest(provider: Provider, origin: Origin): Request {
    return (parameters, ...rest) => {
      const response = provider.request(parameters, ...rest);
      return RECEIPT_SOURCE_PATTERN.test(parameters.method) ? this.observeResult(parameters.method, response, origin) : response;
    };
  }

  /** A wallet's call status can have a wrong `chainId`. So a receipt that may be of this chain sends reads to the provider, which only costs requests, and is no seen block. */
  private async observeResult(name: string, response: Promise<unknown>, { getChainId, isWallet }: Origin): Promise<unknown> {
    const result = await response;
    const blockNumber = findReceiptBlock(result);
    if (blockNumber < 0) return result;
    const chainIds = [(result as ReceiptResult).chainId, await getChainId()].map(Number).filter(Boolean);
    if (chainIds.length > 0 && !chainIds.includes(this.chainId)) return result;
    if (chainIds.some((chainId) => chainId !== this.chainId)) {
      this.barrier.addBypassBlock(blockNumber);
      return result;
    }
    observeForks(this.barrier, result);
    this.barrier.addReceiptBlock(blockNumber, isWallet || !LOOKUP_PATTERN.test(name));
    return result;
  }
}
