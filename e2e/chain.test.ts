// The main job on a chain as it really is: late blocks, a skipped slot, a lagging node, and one tab on another chain.
import assert from 'node:assert/strict';
import { createHash } from 'node:crypto';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { startAnvil } from './harness/anvil.ts';
import { assertBill } from './harness/bill.ts';
import { launchChromium } from './harness/browser.ts';
import { SLOT_MS, startChain, WATCHED_ADDRESS, type Chain, type ChainRequest } from './harness/chain.ts';
import { assertMonotonicVersions, FRESHNESS_BOUND_MS, waitForAgreement } from './harness/checks.ts';
import { startTracker } from './harness/commands.ts';
import { Deployment } from './harness/deployment.ts';
import type { Peer } from './harness/peers.ts';
import type { SourceDocument } from './page/types.ts';

const DURATION_MS = Number(process.env.FETCHMESH_E2E_CHAIN_SECONDS ?? 180) * 1000;
const SEED = process.env.FETCHMESH_E2E_SEED ?? '1';
const MAX_REQUESTS_PER_BLOCK = 1.3;
const BEHIND_FRACTION = 0.1;
const METHODS = { 'chain/block': 'eth_getBlockByNumber', 'chain/balance': 'eth_call' };

/** Returns a number in [0, 1) that depends only on SEED and `label`. */
function drawFraction(label: string): number {
  return createHash('sha256').update(`${SEED} ${label}`).digest().readUInt32BE() / 2 ** 32;
}

function buildSources(url: string): SourceDocument[] {
  const endpoint = { kind: 'ethereum', scope: 'public', trust: 'trustPeers', url, chainId: 1 } as const;
  return [
    { ...endpoint, key: 'chain/block', query: 'block' },
    { ...endpoint, key: 'chain/balance', query: 'balances', addresses: [WATCHED_ADDRESS], multicall: 'deployless' },
  ];
}

/** Asserts that a peer showed only blocks of `chain`, and none as live over 5 s after the next. Returns its figures for the measured time. */
async function checkPeer(peer: Peer, chain: Chain, key: string, startTime: number, endTime: number): Promise<{ liveFraction: number; delaysMs: number[] }> {
  const states = (await peer.listStates()).filter((state) => state.key === key && state.time < endTime);
  assertMonotonicVersions(peer.name, states);
  assert.deepEqual(await peer.listEventsOfType('uncaught'), []);
  let liveMs = 0;
  const startEpoch = states.find(({ version }) => version !== undefined)?.epoch;
  for (const [index, { time, status, version, content, epoch }] of states.entries()) {
    if (version === undefined) continue;
    assert.equal(epoch, startEpoch, `${peer.name} took a lagging node for a restart of ${key}`);
    const block = chain.blocks.find(({ number }) => number === version);
    const data = JSON.parse(content ?? '') as { hash?: string; balances?: Record<string, string> };
    assert.ok(block && (data.hash === block.hash || data.balances?.[WATCHED_ADDRESS] === block.balance), `${peer.name} showed the wrong value ${content}`);
    if (status !== 'live') continue;
    const untilTime = states[index + 1]?.time ?? endTime;
    const excessMs = untilTime - (chain.blocks.find(({ number }) => number > version)?.visibleAt ?? Infinity) - FRESHNESS_BOUND_MS;
    assert.ok(excessMs <= 0, `${peer.name} showed block ${version} of ${key} as live ${excessMs} ms beyond the freshness bound`);
    liveMs += Math.max(untilTime - Math.max(time, startTime), 0);
  }
  const dueBlocks = chain.blocks.filter(({ visibleAt }) => visibleAt >= startTime && visibleAt < endTime - SLOT_MS);
  const delaysMs = dueBlocks.map(({ number, visibleAt }) => (states.find(({ version = 0 }) => version >= number)?.time ?? Infinity) - visibleAt);
  return { liveFraction: liveMs / (endTime - startTime), delaysMs };
}

test('tabs and native peers follow a chain with late blocks, a skipped slot and a lagging node', { timeout: DURATION_MS + 300_000 }, async (context) => {
  const anvilArguments = ['--chain-id', '1', '--timestamp', String(Math.floor(Date.now() / 1000) - 3600)];
  const [anvil, otherAnvil] = await Promise.all([startAnvil(context, undefined, anvilArguments), startAnvil(context, undefined, anvilArguments)]);
  await otherAnvil.call('anvil_mine', 100, 1);
  const browsers = await Promise.all([launchChromium(context), launchChromium(context)]);
  let answerCount = 0;
  let skippedSlot = Infinity;
  const chain = await startChain(context, anvil, {
    isSlotSkipped: (slot) => slot === skippedSlot,
    getDelayMs: (slot) => 1500 + Math.round(2000 * drawFraction(`delay ${slot}`)),
    isAnswerBehind: () => drawFraction(`answer ${answerCount++}`) < BEHIND_FRACTION,
  });
  const otherChain = await startChain(context, otherAnvil, { isSlotSkipped: () => false, getDelayMs: () => 0, isAnswerBehind: () => false });

  const deployment = await Deployment.start(context, (await startTracker(context)).url, buildSources(`${chain.url}/mesh`));
  const members: Peer[] = deployment.startNativePeers(3);
  const otherTab = await deployment.openTab(browsers[0], { sources: buildSources(`${otherChain.url}/mesh`) });
  for (const browser of [...browsers, ...browsers]) members.push(await deployment.openTab(browser, { options: { sharePeer: false } }));
  const pollingTab = await deployment.openTab(browsers[1], { sources: buildSources(`${chain.url}/direct`), options: { mode: 'direct' } });
  for (const key of deployment.keys) await waitForAgreement(members, key);

  const startTime = Date.now();
  skippedSlot = Math.ceil((startTime + DURATION_MS / 4 - chain.firstSlotTime) / SLOT_MS);
  await sleep(DURATION_MS);
  const endTime = Date.now();
  const isMeasured = (time: number): boolean => time >= startTime && time < endTime;
  const blockCount = chain.blocks.filter(({ visibleAt }) => isMeasured(visibleAt)).length;

  const formatTime = (time: number): string => ((time - chain.firstSlotTime) / 1000).toFixed(2);
  context.diagnostic(`blocks by second: ${chain.blocks.map(({ number, visibleAt }) => `${formatTime(visibleAt)}:${number}`).join(' ')}`);

  for (const [key, method] of Object.entries(METHODS)) {
    // The eth_call with which a peer checks the chain for `chain/block` reads no balance.
    const isChainCheck = (request: ChainRequest): boolean => request.method === 'eth_call' && !request.parameters.includes(WATCHED_ADDRESS.slice(2));
    const requests = chain.requests.filter((request) => request.path === '/mesh' && request.method === method && !isChainCheck(request));
    context.diagnostic(`answers for ${key} by second: ${requests.map(({ time, blockNumber }) => `${formatTime(time)}:${blockNumber}`).join(' ')}`);
    await context.test(`no peer shows a wrong value of ${key}, or an outdated one as live`, async (subtest) => {
      for (const [name, peers, watched] of [['mesh', members, chain], ['direct mode', [pollingTab], chain], ['other chain', [otherTab], otherChain]] as const) {
        const results = await Promise.all(peers.map((peer) => checkPeer(peer, watched, key, startTime, endTime)));
        const delaysMs = results.flatMap((result) => result.delaysMs).sort((a, b) => a - b);
        const livePercent = (100 * Math.min(...results.map(({ liveFraction }) => liveFraction))).toFixed(1);
        subtest.diagnostic(`${name}: live at least ${livePercent}%, delay ${delaysMs[delaysMs.length >> 1]} ms at the median and ${delaysMs.at(-1)} ms at most`);
        for (const peer of peers) await waitForAgreement([peer], key, watched.getHead(endTime - SLOT_MS).number);
      }
    });

    await context.test(`the mesh pays at most ${MAX_REQUESTS_PER_BLOCK} requests per block for ${key}`, (subtest) => {
      const requestCount = requests.filter(({ time }) => isMeasured(time)).length;
      const summary = `${requestCount} requests for ${blockCount} blocks`;
      subtest.diagnostic(summary);
      assertBill({ requestCount, updateCount: blockCount, feedCount: 1, durationMs: DURATION_MS }, MAX_REQUESTS_PER_BLOCK);
    });
  }
});
