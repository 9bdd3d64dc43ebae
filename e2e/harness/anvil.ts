import { fileURLToPath } from 'node:url';
import type { SourceDocument } from '../page/types.ts';
import { startProcess, type ManagedProcess } from './process.ts';
import type { Scope } from './scope.ts';

export const ANVIL_CHAIN_ID = 31337;

export interface Anvil {
  url: string;
  process: ManagedProcess;
  /** Sends one JSON-RPC request and returns its result. */
  call<T>(method: string, ...params: unknown[]): Promise<T>;
}

/** Starts a real Ethereum node. Without `blockTimeSeconds` it mines only on request. */
export async function startAnvil(scope: Scope, blockTimeSeconds?: number, extraArguments: string[] = []): Promise<Anvil> {
  const launcher = fileURLToPath(new URL('../node_modules/@foundry-rs/anvil/bin.mjs', import.meta.url));
  const mining = blockTimeSeconds ? ['--block-time', String(blockTimeSeconds)] : ['--no-mining'];
  const started = startProcess(scope, process.execPath, [launcher, '--port', '0', ...mining, ...extraArguments]);
  const url = `http://${(await started.waitForOutput(/Listening on (\S+)/))[1]}`;
  async function call<T>(method: string, ...params: unknown[]): Promise<T> {
    const response = await fetch(url, {
      method: 'POST',
      headers: { 'content-type': 'application/json' },
      body: JSON.stringify({ jsonrpc: '2.0', id: 1, method, params }),
    });
    const body = (await response.json()) as { result: T; error?: { message: string } };
    if (body.error) throw new Error(`${method} failed: ${body.error.message}`);
    return body.result;
  }
  return { url, process: started, call };
}

/** Returns the sources `chain/block` and `chain/balance` for 2 s blocks. Anvil has no Multicall3 contract. */
export function buildEthereumSources(url: string, address: string): [block: SourceDocument, balance: SourceDocument] {
  const endpoint = { kind: 'ethereum', scope: 'public', trust: 'trustPeers', provider: 'anvil', url, endpointGroup: 'anvil', chainId: ANVIL_CHAIN_ID, blockTimeMs: 2000 } as const;
  return [
    { ...endpoint, key: 'chain/block', query: 'block' },
    { ...endpoint, key: 'chain/balance', query: 'balances', addresses: [address], multicall: 'deployless' },
  ];
}
