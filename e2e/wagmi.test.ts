// examples/wagmi against anvil, before and after the lines that docs/viem.md adds.
import assert from 'node:assert/strict';
import { cpSync, readFileSync, writeFileSync } from 'node:fs';
import { basename, join } from 'node:path';
import { json } from 'node:stream/consumers';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { build, type Plugin } from 'esbuild';
import type { Browser, Page } from 'puppeteer-core';
import { encodeFunctionData } from 'viem';
import { token, treasury } from '../examples/wagmi/src/contracts.ts';
import { ANVIL_CHAIN_ID, installMulticall3, startAnvil, type Anvil } from './harness/anvil.ts';
import { assertBill } from './harness/bill.ts';
import { createPage, launchChromium } from './harness/browser.ts';
import { REPOSITORY_ROOT, startTracker } from './harness/commands.ts';
import { serveDirectories, startHttpServer } from './harness/http.ts';
import { createTemporaryDirectory, type Scope } from './harness/scope.ts';
import { makeSigningKey, startSigningProxy } from './harness/signing-proxy.ts';
import { waitUntil } from './harness/wait.ts';

const BLOCK_TIME_MS = Number(process.env.FETCHMESH_E2E_WAGMI_BLOCK_SECONDS ?? 3) * 1000;
const MEASURED_BLOCK_COUNT = Number(process.env.FETCHMESH_E2E_WAGMI_BLOCKS ?? 20);
const TIMEOUT_MS = 60_000 + 5 * BLOCK_TIME_MS;
/** The mean that the mesh promises for one feed. */
const MAX_REQUESTS_PER_BLOCK = 1.3;
const MARK_SAMPLE_INTERVAL_MS = 100;
const EXAMPLE_DIRECTORY = join(REPOSITORY_ROOT, 'examples/wagmi');
const TRUST_OPTIONS = "url, trust: 'trustPeers'";
const WALLET = '0x70997970c51812dc3a010c7d01b50e0d17dc79c8';
const WALLET_MINT_AMOUNT = 1000;

/** Each site has its own path on the node, and its own namespace. */
const SITES = {
  plain: { mode: undefined, tabCount: 2 },
  direct: { mode: 'direct', tabCount: 2 },
  mesh2: { mode: 'mesh', tabCount: 2 },
  mesh8: { mode: 'mesh', tabCount: 8 },
} as const;
type SiteName = keyof typeof SITES;
const SITE_NAMES = Object.keys(SITES) as SiteName[];

/** The page's outputs by name, and its stale mark. */
type Display = Record<string, string>;

interface RpcProxy {
  url: string;
  calls: { site: string; time: number; text: string }[];
  /** The calls of a site for which it returns true get HTTP 503. */
  isRefused(site: string): boolean;
}

/** The lines that the diff in docs/viem.md adds, by file name. */
const addedLines = new Map(
  [...readFileSync(join(REPOSITORY_ROOT, 'docs/viem.md'), 'utf8').matchAll(/^ \/\/ (\w+\.tsx?).*\n((?:[+ ].*\n)+)/gm)].map(([, name = '', diff = '']) => [
    name,
    [...diff.matchAll(/^\+(.*)$/gm)].map(([, line = '']) => line),
  ]),
);

/** Every request of a feed has the selector of Multicall3's getChainId. */
function isFeedCall({ text }: { text: string }): boolean {
  return text.includes('3408e470');
}

function removeAddedLines(path: string, source: string): string {
  const added = addedLines.get(basename(path)) ?? [];
  const lines = source.split('\n');
  assert.deepEqual(lines.filter((line) => added.includes(line)), added, `${path} differs from docs/viem.md`);
  return lines.filter((line) => !added.includes(line)).join('\n');
}

/** Bundles the example, without the added lines if the site has no mode. `trustOptions` replaces those of its `createSharedReads`. Returns the site's URL. */
async function serveSite(scope: Scope, name: SiteName, environment: Record<string, string>, trustOptions = TRUST_OPTIONS): Promise<string> {
  const { mode } = SITES[name];
  const directory = createTemporaryDirectory();
  const editSources: Plugin = {
    name: 'edit-sources',
    setup: (plugin) =>
      plugin.onLoad({ filter: /examples\/wagmi\/src\// }, ({ path }) => {
        const source = readFileSync(path, 'utf8');
        const edited = mode ? source.replace('leona-prod', name).replace(TRUST_OPTIONS, trustOptions) : removeAddedLines(path, source);
        return { contents: edited.replace('import.meta', JSON.stringify({ env: environment })), loader: 'tsx' };
      }),
  };
  const outfile = join(directory, 'main.js');
  await build({ entryPoints: [join(EXAMPLE_DIRECTORY, 'src/main.tsx')], outfile, bundle: true, format: 'esm', jsx: 'automatic', minify: true, plugins: [editSources] });
  if (mode) {
    for (const file of ['worker.js', 'fetchmesh.wasm']) cpSync(join(REPOSITORY_ROOT, 'dist', file), join(directory, file));
    writeFileSync(join(directory, 'mesh.json'), JSON.stringify({ mode }));
  } else {
    assert.ok(!readFileSync(outfile, 'utf8').includes('fetchmesh'), 'the app without the added lines still uses fetchmesh');
  }
  writeFileSync(join(directory, 'index.html'), readFileSync(join(EXAMPLE_DIRECTORY, 'index.html'), 'utf8').replace('/src/main.tsx', '/main.js'));
  return (await serveDirectories(scope, { '/': directory })).url;
}

async function startProxy(scope: Scope, anvil: Anvil): Promise<RpcProxy> {
  const proxy: RpcProxy = { url: '', calls: [], isRefused: () => false };
  const headers = { 'access-control-allow-origin': '*', 'access-control-allow-headers': '*', 'access-control-max-age': '600', 'content-type': 'application/json' };
  const server = await startHttpServer(scope, (request, response) => {
    const forward = async (): Promise<void> => {
      const body = await json(request);
      assert.ok(!Array.isArray(body), 'a JSON-RPC batch would count as one call');
      const [site, text] = [request.url?.slice(1) ?? '', JSON.stringify(body).toLowerCase()];
      proxy.calls.push({ site, time: Date.now(), text });
      if (proxy.isRefused(site)) return void response.writeHead(503, headers).end();
      const answer = await (await fetch(anvil.url, { method: 'POST', headers, body: JSON.stringify(body) })).text();
      response.writeHead(200, headers).end(answer);
    };
    if (request.method === 'OPTIONS') response.writeHead(204, headers).end();
    else forward().catch(() => response.destroy());
  });
  return Object.assign(proxy, { url: server.url });
}

/** Installs the contracts and mines a block every BLOCK_TIME_MS. Block N leaves the treasury with N tokens and 2N wei. */
async function startMining(anvil: Anvil): Promise<void> {
  await installMulticall3(anvil);
  await anvil.call('anvil_setCode', token.address, readFileSync(join(EXAMPLE_DIRECTORY, 'Token.hex'), 'utf8').trim());
  const [sender] = await anvil.call<string[]>('eth_accounts');
  const data = encodeFunctionData({ ...token, functionName: 'mint', args: [treasury, 1n] });
  anvil.startJob(async (signal) => {
    for (let time = Math.ceil(Date.now() / 1000) * 1000; ; time += BLOCK_TIME_MS) {
      await anvil.call('eth_sendTransaction', { from: sender, to: token.address, data, value: '0x2', gas: '0x30000' });
      await sleep(Math.max(time - Date.now(), 0), undefined, { signal });
      await anvil.call('evm_mine', time / 1000);
    }
  });
}

/** A context of its own gives the tab its own storage, like another user's, and a window in which its timers are not throttled. */
async function openTab(browser: Browser, url: string): Promise<Page> {
  const page = await createPage(await browser.createBrowserContext());
  await page.goto(url);
  return page;
}

function readDisplay(page: Page): Promise<Display> {
  return page.evaluate(() => ({
    ...Object.fromEntries([...document.querySelectorAll('output')].map((output) => [output.name, output.value])),
    mark: document.querySelector('mark')?.textContent ?? '',
  }));
}

async function measureMarkedPercent(page: Page, durationMs: number): Promise<string> {
  const marks = [];
  for (const endTime = Date.now() + durationMs; Date.now() < endTime; await sleep(MARK_SAMPLE_INTERVAL_MS)) marks.push((await readDisplay(page)).mark);
  return ((100 * marks.filter(Boolean).length) / marks.length).toFixed(1);
}

function clickButton(page: Page, label: string): Promise<void> {
  return page.evaluate((text) => [...document.querySelectorAll('button')].find((button) => button.textContent === text)?.click(), label);
}

/** Waits until `page` shows a block from `minBlockNumber` on, with that block's values and no mark. */
function waitForBlock(page: Page, minBlockNumber: number, walletTokenCount = 0): Promise<Display> {
  const check = async (): Promise<Display> => {
    const display = await readDisplay(page);
    const blockNumber = Number(display.block);
    assert.ok(blockNumber >= minBlockNumber, `the page shows ${JSON.stringify(display)}`);
    const expected = { symbol: 'LEO', supply: `${blockNumber + walletTokenCount}`, treasuryTokens: `${blockNumber}`, treasuryWei: `${2 * blockNumber}`, supplyStatus: 'success', mark: '' };
    assert.deepEqual(display, { ...display, ...expected });
    return display;
  };
  return waitUntil(`${page.url()} shows the values of block ${minBlockNumber} or later`, check, TIMEOUT_MS);
}

test('a wagmi app moves its public reads to the mesh', { timeout: 600_000 + 2 * MEASURED_BLOCK_COUNT * BLOCK_TIME_MS }, async (context) => {
  const addedLineCount = [...addedLines.values()].flat().length;
  assert.ok(addedLineCount <= 10, `docs/viem.md adds ${addedLineCount} lines`);
  const anvil = await startAnvil(context, undefined, ['--timestamp', String(Math.floor(Date.now() / 1000) - 3600)]);
  const [proxy, tracker, browser] = await Promise.all([startProxy(context, anvil), startTracker(context), launchChromium(context, { isNetworkInspected: false })]);
  await startMining(anvil);
  const getHead = async (): Promise<number> => Number(await anvil.call<string>('eth_blockNumber'));

  const tabs = {} as Record<SiteName, [Page, Page, ...Page[]]>;
  const openSite = async (name: SiteName): Promise<void> => {
    const url = await serveSite(context, name, { VITE_RPC_URL: `${proxy.url}/${name}`, VITE_TRACKER_URL: tracker.url, VITE_BLOCK_TIME_MS: String(BLOCK_TIME_MS) });
    const pages = [];
    const loadTimesMs = [];
    while (pages.length < SITES[name].tabCount) {
      const page = await openTab(browser, url);
      await waitForBlock(page, 1);
      loadTimesMs.push(Math.round(await page.evaluate(() => performance.now())));
      pages.push(page);
    }
    context.diagnostic(`${name}: values shown after ${loadTimesMs.join(', ')} ms`);
    tabs[name] = pages as [Page, Page];
  };
  await Promise.all(SITE_NAMES.map(openSite));
  const allTabs = Object.values(tabs).flat();
  const waitForAll = (pages: Page[], minBlockNumber: number, walletTokenCount = 0): Promise<Display[]> =>
    Promise.all(pages.map((page) => waitForBlock(page, minBlockNumber, walletTokenCount)));

  await context.test('every tab shows the same values before and after the change', async () => {
    const [plain, ...others] = await waitForAll(allTabs, (await getHead()) + 2);
    assert.match(plain?.price ?? '', /reverted.*NoPrice\(uint256 code\)\s+\(7\)/s);
    // The error message ends with a link to the action's documentation.
    for (const display of others) assert.equal(display.price?.split('Docs:')[0], plain?.price?.split('Docs:')[0]);
  });

  await context.test('neither mode makes more calls than plain wagmi, and shared calls do not grow from 2 to 8 tabs', async (subtest) => {
    const [startTime, firstBlockNumber] = [Date.now(), await getHead()];
    // The counts compare like with like only if every tab follows the chain throughout.
    const followChain = async (): Promise<void> => {
      for (let offset = 1; offset < MEASURED_BLOCK_COUNT; offset++) await waitForAll(allTabs, firstBlockNumber + offset);
    };
    const durationMs = MEASURED_BLOCK_COUNT * BLOCK_TIME_MS;
    const [, ...markedPercents] = await Promise.all([followChain(), ...[tabs.direct, tabs.mesh2, tabs.mesh8].map(([page]) => measureMarkedPercent(page, durationMs))]);
    subtest.diagnostic(`percent of the time with a mark in direct, mesh2 and mesh8: ${markedPercents.join(', ')}`);
    const blockCount = (Date.now() - startTime) / BLOCK_TIME_MS;
    const countCalls = (name: SiteName): number => proxy.calls.filter(({ site, time }) => site === name && time >= startTime).length;
    const [plain, direct, mesh2, mesh8] = [countCalls('plain'), countCalls('direct'), countCalls('mesh2'), countCalls('mesh8')];
    const summary = `calls in ${blockCount.toFixed(1)} blocks: ${JSON.stringify({ plain, direct, mesh2, mesh8 })}`;
    subtest.diagnostic(summary);
    assert.ok(direct <= plain && mesh2 <= plain && mesh8 <= plain, summary);
    assertBill({ requestCount: Math.max(mesh2, mesh8), updateCount: blockCount, feedCount: 1, durationMs }, MAX_REQUESTS_PER_BLOCK);
    assert.ok(mesh8 < 1.5 * mesh2, summary);
  });

  await Promise.all(tabs.mesh8.map((page) => page.close()));
  const walletTabs = [tabs.plain[0], tabs.direct[0], tabs.mesh2[0]];
  const isWalletCall = (text: string): boolean => text.includes(WALLET.slice(2));

  await context.test("the wallet's reads and writes go to the provider, and into no shared request", async () => {
    for (const page of walletTabs) await clickButton(page, 'Connect');
    const waitForWallet = async (tokenCount: number): Promise<void> => {
      for (const page of walletTabs) {
        await waitUntil(`${page.url()} shows the wallet`, async () => {
          const { walletTokens, walletWei } = await readDisplay(page);
          return walletTokens === `${tokenCount}` && walletWei === `${BigInt(await anvil.call<string>('eth_getBalance', WALLET, 'latest'))}`;
        }, TIMEOUT_MS);
      }
    };
    await waitForWallet(0);
    await clickButton(tabs.mesh2[0], 'Mint');
    const supplyAfterMint = await waitUntil('the receipt has arrived', async () => (await readDisplay(tabs.mesh2[0])).supplyAfterMint, TIMEOUT_MS);
    assert.ok(Number(supplyAfterMint) > WALLET_MINT_AMOUNT, `the supply after the receipt is ${supplyAfterMint}`);
    await waitForWallet(WALLET_MINT_AMOUNT);
    await waitForAll([...tabs.plain, ...tabs.direct, ...tabs.mesh2], await getHead(), WALLET_MINT_AMOUNT);
    const feedCalls = proxy.calls.filter(isFeedCall);
    assert.deepEqual(new Set(feedCalls.map(({ site }) => site)), new Set(['direct', 'mesh2', 'mesh8']));
    assert.deepEqual(feedCalls.filter(({ text }) => isWalletCall(text)), []);
  });

  await context.test('in an outage the page shows the mark and a refetch fails, until the provider recovers', async () => {
    const pages = [tabs.direct[1], tabs.mesh2[1]];
    proxy.isRefused = (site) => site !== 'plain';
    const checkOutage = async (page: Page): Promise<void> => {
      await waitUntil(`${page.url()} shows the mark`, async () => (await readDisplay(page)).mark?.startsWith('stale'), TIMEOUT_MS);
      await clickButton(page, 'Refetch');
      await waitUntil(`${page.url()} shows that the read failed`, async () => (await readDisplay(page)).supplyStatus === 'error', TIMEOUT_MS);
    };
    await Promise.all(pages.map(checkOutage));
    proxy.isRefused = () => false;
    await waitForAll(pages, await getHead(), WALLET_MINT_AMOUNT);
  });
});

test('a wagmi app reads through the signing proxy, and shows no value of another signer', { timeout: 300_000 }, async (context) => {
  const anvil = await startAnvil(context, undefined, ['--timestamp', String(Math.floor(Date.now() / 1000) - 3600)]);
  const [node, tracker, browser, key, otherKey] = await Promise.all([
    startProxy(context, anvil), startTracker(context), launchChromium(context, { isNetworkInspected: false }), makeSigningKey(), makeSigningKey(),
  ]);
  await startMining(anvil);
  const configPath = join(createTemporaryDirectory(), 'proxy.json');
  const source = { kind: 'ethereum', query: 'block', chainId: ANVIL_CHAIN_ID, blockTimeMs: BLOCK_TIME_MS, scope: 'public', url: `${node.url}/signer`, maxRequestsPerMinute: 600 };
  writeFileSync(configPath, JSON.stringify({ sources: [{ ...source, batch: { allowedContracts: [token.address] }, proxy: { url: 'http://proxy.test', publicKey: key.publicKey } }] }));
  const signer = await startSigningProxy(context, configPath, key.path);
  const openSite = async (name: SiteName, publicKey: string): Promise<Page[]> => {
    const environment = { VITE_RPC_URL: `${node.url}/${name}`, VITE_TRACKER_URL: tracker.url, VITE_BLOCK_TIME_MS: String(BLOCK_TIME_MS) };
    const url = await serveSite(context, name, environment, `proxy: ${JSON.stringify({ url: signer.url, publicKey })}`);
    return Promise.all([openTab(browser, url), openTab(browser, url)]);
  };
  const [meshTabs, directTabs, distrustingTabs] = await Promise.all([openSite('mesh2', key.publicKey), openSite('direct', key.publicKey), openSite('mesh8', otherKey.publicKey)]);
  const tabs = [...meshTabs, ...directTabs];

  const minBlockNumber = Number(await anvil.call<string>('eth_blockNumber')) + 3;
  for (const { price } of await Promise.all(tabs.map((page) => waitForBlock(page, minBlockNumber)))) assert.match(price ?? '', /reverted.*NoPrice/s);
  assert.deepEqual(new Set(node.calls.filter(isFeedCall).map(({ site }) => site)), new Set(['signer']));
  for (const page of distrustingTabs) {
    const { block, supply, supplyStatus, treasuryWei } = await readDisplay(page);
    assert.match(supplyStatus ?? '', /pending|error/);
    assert.doesNotMatch(`${block} ${supply} ${treasuryWei}`, /\d/);
  }
  await signer.process.kill();
  for (const page of tabs) await waitUntil(`${page.url()} shows the mark`, async () => (await readDisplay(page)).mark?.startsWith('stale'), TIMEOUT_MS);
});
