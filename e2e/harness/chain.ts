// A chain with mainnet's timing: anvil mines at the start of each slot, and a proxy shows each block later.
import assert from 'node:assert/strict';
import { json } from 'node:stream/consumers';
import { setTimeout as sleep } from 'node:timers/promises';
import type { Anvil } from './anvil.ts';
import { startHttpServer } from './http.ts';
import type { Scope } from './scope.ts';

export const SLOT_MS = 12_000;
/** The account that receives one wei in every block. */
export const WATCHED_ADDRESS = '0x00000000000000000000000000000000000fe7c4';

export interface MinedBlock {
  number: number;
  hash: string;
  /** The balance of WATCHED_ADDRESS. */
  balance: string;
  /** The Unix millisecond from which the proxy shows the block. */
  visibleAt: number;
}

export interface ChainOptions {
  isSlotSkipped(slot: number): boolean;
  getDelayMs(slot: number): number;
  /** Reports whether the proxy answers its next request from one block behind. */
  isAnswerBehind(): boolean;
}

export interface ChainRequest {
  time: number;
  path: string;
  method: string;
  /** The parameters in JSON. */
  parameters: string;
  blockNumber: number;
}

export interface Chain {
  url: string;
  /** The Unix millisecond at which slot 0 begins. */
  firstSlotTime: number;
  blocks: MinedBlock[];
  /** Every request but CORS preflights. */
  requests: ChainRequest[];
  /** Returns the newest block that the proxy shows at `time`. */
  getHead(time: number): MinedBlock;
}

/** Starts to mine on `anvil`, which must not mine by itself. Slot 0 begins within a second. */
export async function startChain(scope: Scope, anvil: Anvil, options: ChainOptions): Promise<Chain> {
  const blocks: MinedBlock[] = [];
  const requests: ChainRequest[] = [];
  const [sender] = await anvil.call<string[]>('eth_accounts');
  const firstSlotTime = Math.ceil(Date.now() / 1000) * 1000;
  const getHead = (time: number): MinedBlock => blocks.findLast(({ visibleAt }) => visibleAt <= time) ?? assert.fail(`no block is visible at ${time}`);

  async function mineBlock(slot: number): Promise<void> {
    const slotTime = firstSlotTime + slot * SLOT_MS;
    await anvil.call('eth_sendTransaction', { from: sender, to: WATCHED_ADDRESS, value: '0x1' });
    await anvil.call('evm_mine', slotTime / 1000);
    const { number, hash } = await anvil.call<{ number: string; hash: string }>('eth_getBlockByNumber', 'latest', false);
    const balance = String(BigInt(await anvil.call<string>('eth_getBalance', WATCHED_ADDRESS, number)));
    blocks.push({ number: Number(number), hash, balance, visibleAt: Math.max(slotTime + options.getDelayMs(slot), slot < 0 ? 0 : Date.now()) });
  }
  for (const slot of [-2, -1]) await mineBlock(slot);
  anvil.startJob(async (signal) => {
    for (let slot = 0; ; slot++) {
      await sleep(Math.max(firstSlotTime + slot * SLOT_MS - Date.now(), 0), undefined, { signal });
      if (!options.isSlotSkipped(slot)) await mineBlock(slot);
    }
  });

  const { url } = await startHttpServer(scope, (request, response) => {
    const headers = { 'access-control-allow-origin': '*', 'access-control-allow-headers': '*', 'access-control-max-age': '600' };
    const forward = async (): Promise<void> => {
      const { id, method, params } = (await json(request)) as { id: number; method: string; params: unknown[] };
      const time = Date.now();
      const blockNumber = getHead(time).number - (options.isAnswerBehind() ? 1 : 0);
      requests.push({ time, path: new URL(request.url ?? '', url).pathname, method, parameters: JSON.stringify(params), blockNumber });
      const result = await anvil.call(method, ...params.map((parameter) => (parameter === 'latest' ? `0x${blockNumber.toString(16)}` : parameter)));
      response.writeHead(200, headers).end(JSON.stringify({ jsonrpc: '2.0', id, result }));
    };
    if (request.method === 'OPTIONS') response.writeHead(204, headers).end();
    else forward().catch(() => response.destroy());
  });
  return { url, firstSlotTime, blocks, requests, getHead };
}
