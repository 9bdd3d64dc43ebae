import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { join } from 'node:path';
import { fileURLToPath } from 'node:url';
import type { SourceDocument } from '../page/types.ts';
import { REPOSITORY_ROOT } from './commands.ts';
import { startProcess, type ManagedProcess } from './process.ts';
import type { Scope } from './scope.ts';

export const ANVIL_CHAIN_ID = 31337;
export const MULTICALL3_ADDRESS = '0xca11bde05977b3631167028862be2a173976ca11';

export interface Anvil {
  url: string;
  process: ManagedProcess;
  /** Sends one JSON-RPC request and returns its result. */
  call<T>(method: string, ...params: unknown[]): Promise<T>;
  /** Runs `job` until `signal` aborts, which precedes the node's termination. An earlier failure fails the test. */
  startJob(job: (signal: AbortSignal) => Promise<void>): void;
}

/** Starts a real Ethereum node. Without `blockTimeSeconds` it mines only on request. */
export async function startAnvil(scope: Scope, blockTimeSeconds?: number, extraArguments: string[] = []): Promise<Anvil> {
  const launcher = fileURLToPath(new URL('../node_modules/@foundry-rs/anvil/bin.mjs', import.meta.url));
  const mining = blockTimeSeconds ? ['--block-time', String(blockTimeSeconds)] : ['--no-mining'];
  // `after` hooks run in the order of their registration, so this one has to precede that of the process.
  const abortController = new AbortController();
  scope.after(() => abortController.abort());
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
  function startJob(job: (signal: AbortSignal) => Promise<void>): void {
    job(abortController.signal).catch((error: unknown) => {
      if (!abortController.signal.aborted) throw error;
    });
  }
  return { url, process: started, call, startJob };
}

export async function installMulticall3(anvil: Anvil): Promise<void> {
  // viem has the creation code of Multicall3, but does not export it.
  const viemConstants = readFileSync(join(REPOSITORY_ROOT, 'node_modules/viem/constants/contracts.ts'), 'utf8');
  const multicall3Bytecode = /multicall3Bytecode =\s+'(0x\w+)'/.exec(viemConstants)?.[1] ?? assert.fail('viem has no multicall3Bytecode');
  await anvil.call('anvil_setCode', MULTICALL3_ADDRESS, await anvil.call('eth_call', { data: multicall3Bytecode }, 'latest'));
}

/** Returns the sources `chain/block` and `chain/balance` for 2 s blocks. Anvil has no Multicall3 contract. */
export function buildEthereumSources(url: string, address: string): [block: SourceDocument, balance: SourceDocument] {
  const endpoint = { kind: 'ethereum', scope: 'public', trust: 'trustPeers', provider: 'anvil', url, endpointGroup: 'anvil', chainId: ANVIL_CHAIN_ID, blockTimeMs: 2000 } as const;
  return [
    { ...endpoint, key: 'chain/block', query: 'block' },
    { ...endpoint, key: 'chain/balance', query: 'balances', addresses: [address], multicall: 'deployless' },
  ];
}
