// The signing proxy between anvil and a mesh of Chromium tabs, native peers and a modified peer.
import assert from 'node:assert/strict';
import { execFile } from 'node:child_process';
import { writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { text } from 'node:stream/consumers';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { promisify } from 'node:util';
import type { RemoteConfig } from '../js/src/index.ts';
import { ANVIL_CHAIN_ID, startAnvil } from './harness/anvil.ts';
import { launchChromium } from './harness/browser.ts';
import { assertMonotonicVersions, FRESHNESS_BOUND_MS, waitForAgreement, waitForLinks, waitForStatus } from './harness/checks.ts';
import { REPOSITORY_ROOT, startTracker } from './harness/commands.ts';
import { Deployment } from './harness/deployment.ts';
import { startHttpServer } from './harness/http.ts';
import type { Peer, Tab } from './harness/peers.ts';
import { startProcess } from './harness/process.ts';
import { createTemporaryDirectory, type Scope } from './harness/scope.ts';
import { makeSigningKey, startSigningProxy } from './harness/signing-proxy.ts';
import { waitUntil } from './harness/wait.ts';
import type { SourceDocument } from './page/types.ts';

const BLOCK_TIME_MS = 2000;
const MAX_REQUESTS_PER_UPDATE = 1.2;
const API_KEY = 'key-that-only-the-proxy-has';
/** A contract that returns its own balance. */
const ADDRESS = `0x${'77'.repeat(20)}`;
const KINDS = ['block', 'balances', 'call', 'json'] as const;
const BEHAVIORS = ['forge', 'replay', 'repeat'];

type Kind = (typeof KINDS)[number];

/** One head of the chain. Its number in the sequence of heads is the balance of ADDRESS, and the price of the JSON API. */
interface ChainState {
  blockNumber: number;
  slotTime: number;
  /** For each kind of feed, its whole true content or, for a block, text that only its content has. */
  contents: Record<Kind, string>;
}

interface CountingChain {
  url: string;
  states: ChainState[];
  requestTimes: number[];
  /** Replaces the head by another block of its slot when the next block is due. */
  reorganize(): Promise<void>;
}

async function startCountingChain(scope: Scope): Promise<CountingChain> {
  const anvil = await startAnvil(scope);
  await anvil.call('anvil_setCode', ADDRESS, '0x4760005260206000f3');
  const [states, requestTimes] = [[] as ChainState[], [] as number[]];
  // Anvil sets a balance outside a block, so no request may come between the two.
  let queue: Promise<unknown> = Promise.resolve();
  const runExclusively = <T>(job: () => Promise<T>): Promise<T> => (queue = queue.catch(() => undefined).then(job)) as Promise<T>;
  let onReorg: (() => void) | undefined;

  async function addState(slotTime: number): Promise<void> {
    const [number, timestamp] = [states.length + 1, slotTime / 1000];
    if (slotTime === states.at(-1)?.slotTime) await anvil.call('anvil_rollback', 1);
    await anvil.call('anvil_setCoinbase', `0x${number.toString(16).padStart(40, '0')}`);
    await anvil.call('evm_mine', timestamp);
    await anvil.call('anvil_setBalance', ADDRESS, `0x${number.toString(16)}`);
    const head = await anvil.call<{ number: string; hash: string }>('eth_getBlockByNumber', 'latest', false);
    const position = { blockNumber: Number(head.number), timestamp };
    const contents = {
      block: `{"number":${position.blockNumber},"timestamp":${timestamp},"hash":"${head.hash}"`,
      balances: JSON.stringify({ ...position, balances: { [ADDRESS]: String(number) } }),
      call: JSON.stringify({ ...position, result: `0x${number.toString(16).padStart(64, '0')}` }),
      json: JSON.stringify({ block: position.blockNumber, time: slotTime, price: number }),
    };
    states.push({ blockNumber: position.blockNumber, slotTime, contents });
  }
  await addState(Math.ceil(Date.now() / 1000) * 1000);
  anvil.startJob(async (signal) => {
    for (let slotTime = states[0]?.slotTime ?? 0; ; ) {
      await sleep(slotTime + BLOCK_TIME_MS - Date.now(), undefined, { signal });
      // A reorg takes the place of the next block, so that a fetcher finds the other fork.
      const resolveReorg = onReorg;
      onReorg = undefined;
      await runExclusively(() => addState(resolveReorg ? slotTime : slotTime + BLOCK_TIME_MS));
      slotTime += BLOCK_TIME_MS;
      resolveReorg?.();
    }
  });

  const { url } = await startHttpServer(scope, (request, response) => {
    const answer = async (): Promise<string> => {
      const body = await text(request);
      assert.ok(request.url?.includes(API_KEY));
      requestTimes.push(Date.now());
      return runExclusively(async () => (body ? (await fetch(anvil.url, { method: 'POST', headers: { 'content-type': 'application/json' }, body })).text() : (states.at(-1)?.contents.json ?? '')));
    };
    answer().then((body) => response.end(body), () => response.destroy());
  });
  return { url, states, requestTimes, reorganize: () => new Promise((resolve) => (onReorg = resolve)) };
}

/** Returns the application's sources, which name no provider. */
function buildSources(proxy: { url: string[]; publicKey: string }): SourceDocument[] {
  const chain = { kind: 'ethereum', chainId: ANVIL_CHAIN_ID, blockTimeMs: BLOCK_TIME_MS, multicall: 'deployless' };
  const members: Record<Kind, object> = {
    block: { ...chain, query: 'block' },
    balances: { ...chain, query: 'balances', addresses: [ADDRESS] },
    call: { ...chain, query: 'call', to: ADDRESS, data: '0x' },
    json: { kind: 'http', response: { version: 'block', publishedAt: 'time' }, hasReorgs: true, timing: { mode: 'declared', periodMs: BLOCK_TIME_MS, jitterMs: 1000, hasSlotTimes: true } },
  };
  return KINDS.flatMap((kind) => BEHAVIORS.map((behavior) => ({ ...members[kind], key: `${kind}/${behavior}`, scope: 'public', proxy }) as unknown as SourceDocument));
}

/** Asserts that each value that a peer has shown is a state of the chain, and was live for at most 5 s after the slot that followed. */
async function assertTrueValues(peer: Peer, { states: chainStates }: CountingChain): Promise<void> {
  const [now, states] = [Date.now(), await peer.listStates()];
  assertMonotonicVersions(peer.name, states);
  assert.deepEqual(await peer.listEventsOfType('uncaught'), []);
  for (const [index, { key, status, version, content }] of states.entries()) {
    if (content === undefined) continue;
    const shown = chainStates.find(({ contents, blockNumber }) => blockNumber === version && content.startsWith(contents[key.split('/')[0] as Kind]));
    assert.ok(shown, `${peer.name} showed the false value ${content} of ${key}`);
    const endTime = states.slice(index + 1).find((next) => next.key === key)?.time ?? now;
    const excessMs = endTime - (shown.slotTime + BLOCK_TIME_MS + FRESHNESS_BOUND_MS);
    assert.ok(status !== 'live' || excessMs <= 0, `${peer.name} showed ${content} of ${key} as live ${excessMs} ms beyond the freshness bound`);
  }
}

test('no forged or replayed value is live through a reorg, a key rotation and the loss of an instance', async (context) => {
  const modifiedPath = join(createTemporaryDirectory(), 'modified-peer');
  await promisify(execFile)('go', ['build', '-buildvcs=false', '-o', modifiedPath, './e2e/modified-peer'], { cwd: REPOSITORY_ROOT });
  const [chain, tracker, firstKey, nextKey] = await Promise.all([startCountingChain(context), startTracker(context), makeSigningKey(), makeSigningKey()]);
  const { publicKey } = firstKey;
  const buildSigners = (...keys: string[]): NonNullable<RemoteConfig['signers']> => ({ [publicKey]: [{ threshold: 1, keys }] });
  const signers = buildSigners(publicKey, nextKey.publicKey);

  const configPath = join(createTemporaryDirectory(), 'proxy.json');
  const endpoint = { url: `${chain.url}/{apiKey}`, secrets: { apiKey: API_KEY }, maxRequestsPerMinute: 600 };
  writeFileSync(configPath, JSON.stringify({ signers, sources: buildSources({ url: ['http://proxy.test'], publicKey }).map((source) => ({ ...source, ...endpoint })) }));
  const instances = await Promise.all([startSigningProxy(context, configPath, firstKey.path), startSigningProxy(context, configPath, firstKey.path)]);

  const remoteConfig: RemoteConfig = { mode: 'mesh' };
  const remote = await startHttpServer(context, (_request, response) => void response.writeHead(200, { 'Access-Control-Allow-Origin': '*' }).end(JSON.stringify(remoteConfig)));
  const deployment = await Deployment.start(context, tracker.url, buildSources({ url: instances.map(({ url }) => url), publicKey }));
  const { keys, sources } = deployment;
  const tabOptions = { options: { remoteConfigUrl: remote.url, remoteConfigIntervalMs: 200 } };
  const openTab = async (): Promise<Tab> => deployment.openTab(await launchChromium(context), tabOptions);
  const tabs = await Promise.all([openTab(), openTab()]);
  const peers: Peer[] = [...tabs, ...deployment.startNativePeers(1, { options: { signers } })];
  const waitForBlocks = async (count: number): Promise<void> => {
    const minVersion = (chain.states.at(-1)?.blockNumber ?? 0) + count;
    for (const key of keys) await waitForAgreement(peers, key, minVersion);
  };
  await waitForLinks(peers);
  await waitForBlocks(3);

  // In a mesh of four, the modified peer has a role in every feed.
  const options = await tabs[0]?.page.evaluate(() => probe.config.options);
  const modified = startProcess(context, modifiedPath, [JSON.stringify({ ...options, signers, feeds: sources.map((source) => ({ source, behavior: source.key.split('/')[1] })) })]);
  for (const key of keys) {
    await waitUntil(`the modified peer sends a record of ${key}`, () => modified.stdoutLines.includes(key));
    if (key.endsWith('/repeat')) continue; // That record is valid, and only old.
    await waitUntil(`a peer rejects a record of ${key}`, async () => (await Promise.all(peers.map((peer) => peer.listEventsOfType('rejected')))).flat().some((event) => event.key === key));
  }
  peers.push(await openTab(), ...deployment.startNativePeers(2, { options: { signers } }));
  await waitForBlocks(3);
  const [startTime, firstStateCount] = [Date.now(), chain.states.length];
  const reportCost = (phase: string): number => {
    const cost = chain.requestTimes.filter((time) => time >= startTime).length / ((chain.states.length - firstStateCount) * keys.length);
    context.diagnostic(`${phase}: ${cost.toFixed(2)} upstream requests per update in ${chain.states.length - firstStateCount} blocks`);
    return cost;
  };

  await chain.reorganize();
  const fork = chain.states.at(-1);
  await waitForBlocks(4);
  const shown = (await Promise.all(peers.map((peer) => peer.listStates()))).flat();
  assert.ok(shown.some(({ content, status }) => content === fork?.contents.balances && status === 'live'), 'no peer has shown the balance of the new fork');
  reportCost('reorg');

  remoteConfig.signers = signers;
  await waitForBlocks(1);
  for (const [index, { url, process }] of instances.entries()) {
    process.sendSignal('SIGTERM');
    await process.exited;
    instances[index] = await startSigningProxy(context, configPath, nextKey.path, new URL(url).host);
    await waitForBlocks(2);
  }
  remoteConfig.signers = buildSigners(nextKey.publicKey);
  await waitForBlocks(3);
  reportCost('rotation');

  // A stopped process accepts connections and never answers. The peers may have moved to either instance during the restarts.
  for (const { process } of instances) {
    process.sendSignal('SIGSTOP');
    await waitForBlocks(4);
    process.sendSignal('SIGCONT');
  }
  await instances[0]?.process.kill();
  await waitForBlocks(5);
  const cost = reportCost('lost instance');
  assert.ok(cost <= MAX_REQUESTS_PER_UPDATE, `${cost} upstream requests per update, expected at most ${MAX_REQUESTS_PER_UPDATE}`);

  // The first records are now too old for a lease, and a new tab has nothing to compare them with.
  const browser = await launchChromium(context);
  const outdated = await deployment.openTab(browser, { options: { mode: 'direct' }, sources: sources.slice(0, 1) });
  await waitUntil('a tab without the new key refuses the block', async () => (await outdated.listEventsOfType('request')).some(({ message }) => message?.includes('accepted signers')));
  assert.equal((await outdated.getState(keys[0] ?? ''))?.content, undefined);
  await outdated.page.close();
  peers.push(await deployment.openTab(browser, tabOptions), await deployment.openTab(await launchChromium(context), { options: { mode: 'direct', signers } }));
  await waitForBlocks(2);

  assert.ok(modified.isRunning, modified.stderrLines.join('\n'));
  await instances[1]?.process.kill();
  for (const peer of peers) await waitForStatus(peer, keys[0] ?? '', 'stale');
  for (const peer of peers) await assertTrueValues(peer, chain);
  for (const { process } of instances) assert.ok(!process.stderrLines.join().includes(API_KEY));
  context.diagnostic(`${modified.stdoutLines.length} records rewritten`);
});
