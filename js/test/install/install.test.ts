// Run by run.sh, which installs the package into the apps in APPS_DIRECTORY.
import assert from 'node:assert/strict';
import { execFile } from 'node:child_process';
import { cpSync, existsSync, mkdirSync, readdirSync, readFileSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
import test from 'node:test';
import { promisify, stripVTControlCharacters } from 'node:util';
import { createPage, launchChromium } from '../../../e2e/harness/browser.ts';
import { REPOSITORY_ROOT, startMockProvider, startTracker } from '../../../e2e/harness/commands.ts';
import { serveDirectories, startHttpServer } from '../../../e2e/harness/http.ts';
import { startProcess } from '../../../e2e/harness/process.ts';
import type { Scope } from '../../../e2e/harness/scope.ts';
import { waitUntil } from '../../../e2e/harness/wait.ts';
import type { MeshEvent, Mode } from '../../src/index.ts';

const appsDirectory = process.env.APPS_DIRECTORY ?? assert.fail('APPS_DIRECTORY is not set: use run.sh');
const PERIOD_MS = 2000;
const BASE_PATH = '/markets/v2/';

type Page = Awaited<ReturnType<typeof createPage>>;
declare const loggedEvents: { type: MeshEvent['type']; mode?: Mode; result?: string; message?: string }[];

const readDocument = (path: string): string => readFileSync(join(REPOSITORY_ROOT, path), 'utf8');

/** Returns each code block of a README that follows a line with its path. */
function extractReadmeFiles(readmePath: string): Map<string, string> {
  const blocks = readDocument(readmePath).matchAll(/^`((?:src|public)\/\S+)`:\n\n```\w+\n(.*?)^```/gms);
  const files = new Map([...blocks].map(([, path = '', code = '']) => [path, code]));
  assert.deepEqual([...files.keys()], ['src/mesh.ts', 'src/App.tsx', 'public/mesh.json']);
  return files;
}

/** Starts the API of the README of 0.1.0. The price of sequence N is 64000 + N. */
async function startPriceApi(scope: Scope): Promise<{ url: string; getSequence(): number; getRequestCount(): number }> {
  const startedAt = Date.now();
  const getSequence = (): number => 1 + Math.floor((Date.now() - startedAt) / PERIOD_MS);
  let requestCount = 0;
  const { url } = await startHttpServer(scope, (_request, response) => {
    requestCount++;
    const sequence = getSequence();
    response.writeHead(200, { 'Access-Control-Allow-Origin': '*' }).end(JSON.stringify({ sequence, prices: { BTC: 64_000 + sequence } }));
  });
  return { url, getSequence, getRequestCount: () => requestCount };
}

/** Writes a page with no bundler: the README's mesh.ts as a plain module, next to a copy of the installed package. */
function writePlainSite(meshModule: string, environment: Record<string, string>): string {
  const directory = join(appsDirectory, 'plain');
  mkdirSync(directory);
  cpSync(join(appsDirectory, 'tarball/node_modules/fetchmesh/dist'), join(directory, 'vendor/fetchmesh'), { recursive: true });
  const declarations = meshModule
    .replace("'fetchmesh'", "'./vendor/fetchmesh/index.js'")
    .replace('import.meta.env', JSON.stringify({ ...environment, BASE_URL: BASE_PATH }))
    .replace(': Record<string, number>', '');
  const rendering = 'mesh.subscribe(prices, (s) => { document.body.textContent = `BTC ${s.data?.BTC} ${s.status} from ${s.origin}`; });';
  writeFileSync(join(directory, 'app.js'), declarations + rendering);
  writeFileSync(join(directory, 'index.html'), '<!doctype html><script type="module" src="app.js"></script>');
  return directory;
}

async function buildApp(app: string, files: Map<string, string>, environment: Record<string, string>): Promise<void> {
  const directory = join(appsDirectory, app);
  for (const [path, code] of files) writeFileSync(join(directory, path), code);
  writeFileSync(join(directory, '.env'), Object.entries(environment).map((entry) => entry.join('=')).join('\n'));
  // The template's build script also checks the README's code against the package's types.
  await promisify(execFile)('npm', ['run', 'build', '--', '--base', BASE_PATH], { cwd: directory }).catch(
    (error: Error & { stdout: string }) => assert.fail(error.message + error.stdout),
  );
}

function buildPolicyHeaders(trackerUrl: string, providerUrl: string): Record<string, string> {
  const policy = /^Content-Security-Policy: (.*)$/m.exec(readDocument('docs/integration.md'))?.[1] ?? assert.fail('no documented policy');
  return { 'Content-Security-Policy': policy.replace('TRACKER', trackerUrl).replace('PROVIDER', providerUrl) };
}

function startDevelopmentServer(scope: Scope): Promise<string> {
  const directory = join(appsDirectory, 'tarball');
  const vite = startProcess(scope, join(directory, 'node_modules/.bin/vite'), [directory, '--host', '127.0.0.1']);
  return waitUntil('the Vite development server runs', () => /http:\S+/.exec(stripVTControlCharacters(vite.stdoutLines.join('\n')))?.[0]);
}

async function openInNewBrowser(scope: Scope, url: string): Promise<Page> {
  const page = await createPage(await launchChromium(scope));
  await page.evaluateOnNewDocument(`
    globalThis.loggedEvents = [];
    console.debug = (event) => loggedEvents.push({ type: event.type, mode: event.mode, result: event.result, message: event.error?.message });
    addEventListener('securitypolicyviolation', (event) => loggedEvents.push({ type: 'error', message: 'blocked ' + event.blockedURI }));`);
  await page.goto(url);
  return page;
}

test('apps with only the README code of 0.1.0 share fetches, and roll from direct through shadow to mesh and back', async (t) => {
  const [tracker, api] = await Promise.all([startTracker(t), startPriceApi(t)]);
  const environment = { VITE_TRACKER_URL: tracker.url, VITE_PRICES_URL: `${api.url}/prices` };
  const files = extractReadmeFiles('js/test/install/readme-0.1.0.md');
  for (const app of ['tarball', 'git']) await buildApp(app, files, environment);
  const staticDirectories = [join(appsDirectory, 'tarball/dist'), join(appsDirectory, 'git/dist'), writePlainSite(files.get('src/mesh.ts') ?? '', environment)];
  const setMode = (mode: Mode): void => {
    const config = files.get('public/mesh.json')?.replace('"direct"', `"${mode}"`) ?? '';
    for (const directory of [...staticDirectories, join(appsDirectory, 'tarball/public')]) writeFileSync(join(directory, 'mesh.json'), config);
  };
  setMode('direct');

  const headers = buildPolicyHeaders(tracker.url, api.url);
  const urls = await Promise.all(staticDirectories.map(async (directory) => (await serveDirectories(t, { [BASE_PATH]: directory }, headers)).url + BASE_PATH));
  urls.push(await startDevelopmentServer(t));

  const pages: Page[] = [];
  for (const url of urls) pages.push(await openInNewBrowser(t, url));
  const listEvents = (page: Page): Promise<typeof loggedEvents> => page.evaluate(() => loggedEvents);
  const waitForAll = (description: string, check: (page: Page) => Promise<boolean>): Promise<unknown> =>
    Promise.all(pages.map((page) => waitUntil(`${page.url()} ${description}`, () => check(page))));
  const waitForMode = (mode: Mode): Promise<unknown> =>
    waitForAll(`is in ${mode} mode`, async (page) => (await listEvents(page)).findLast(({ type }) => type === 'mode_changed')?.mode === mode);
  const waitForLiveValue = (minimumSequence: number, origin = ''): Promise<unknown> =>
    waitForAll(`shows sequence ${minimumSequence} or later, live from ${origin || 'any origin'}`, async (page) => {
      const text = await page.evaluate(() => document.body.innerText);
      const sequence = Number(new RegExp(`BTC (\\d+) live from ${origin}`).exec(text)?.[1]) - 64_000;
      assert.ok(sequence >= minimumSequence && sequence <= api.getSequence(), `the page shows "${text}"`);
      return true;
    });
  const measureRequestsPerUpdate = async (mode: Mode, updateCount: number): Promise<number> => {
    const [firstSequence, firstCount] = [api.getSequence(), api.getRequestCount()];
    await waitForLiveValue(firstSequence + updateCount);
    const ratio = (api.getRequestCount() - firstCount) / (api.getSequence() - firstSequence);
    t.diagnostic(`${mode} mode: ${ratio.toFixed(2)} requests per update for ${pages.length} browsers`);
    return ratio;
  };

  await waitForLiveValue(1, 'provider');
  assert.ok((await measureRequestsPerUpdate('direct', 3)) >= 3);
  assert.deepEqual(pages.flatMap((page) => page.workers()), []);

  setMode('shadow');
  await waitForAll('finds that the mesh matches its polling', async (page) => (await listEvents(page)).some(({ result }) => result === 'match'));
  await waitForLiveValue(api.getSequence(), 'provider');

  setMode('mesh');
  await waitForMode('mesh');
  await waitForLiveValue(api.getSequence(), 'peer');
  assert.ok((await measureRequestsPerUpdate('mesh', 8)) <= pages.length / 2);

  setMode('direct');
  await waitForMode('direct');
  await waitForAll('has no Worker', (page) => Promise.resolve(page.workers().length === 0));
  assert.ok((await measureRequestsPerUpdate('direct', 3)) >= 3);

  const [buyer] = pages as [Page];
  const alerted = new Promise<string>((resolve) => buyer.once('dialog', (dialog) => void dialog.accept().then(() => resolve(dialog.message()))));
  await buyer.click('button');
  assert.match(await alerted, /^Order at 64\d{3}$/);
  for (const page of pages) assert.deepEqual((await listEvents(page)).filter(({ message, result }) => message ?? result === 'mismatch'), []);
});

test('apps with only the README code of this release and of 0.3.0 show a verified price in direct and in mesh mode', async (t) => {
  const [tracker, provider] = await Promise.all([startTracker(t), startMockProvider(t)]);
  const files = extractReadmeFiles('README.md');
  const environment = { VITE_TRACKER_URL: tracker.url, VITE_HERMES_URL: provider.url, VITE_PYTH_KEY: 'test' };
  await Promise.all([buildApp('tarball', files, environment), buildApp('git', extractReadmeFiles('js/test/install/readme-0.3.0.md'), environment)]);
  const staticDirectories = ['tarball/dist', 'git/dist'].map((path) => join(appsDirectory, path));
  // The mock's keys replace Pyth's, as in a rotation.
  const signers = { 'pyth-hermes': [((await (await fetch(`${provider.url}/signers`)).json()) as Record<string, unknown>)['pyth-hermes']] };
  const setMode = (mode: Mode): void => {
    const config = JSON.stringify({ ...(JSON.parse(files.get('public/mesh.json') ?? '') as object), mode, signers });
    for (const directory of [...staticDirectories, join(appsDirectory, 'tarball/public')]) writeFileSync(join(directory, 'mesh.json'), config);
  };
  setMode('direct');
  const headers = buildPolicyHeaders(tracker.url, provider.url);
  const urls = await Promise.all(staticDirectories.map(async (directory) => (await serveDirectories(t, { [BASE_PATH]: directory }, headers)).url + BASE_PATH));
  const pages: Page[] = [];
  // The two READMEs have different namespaces, so each needs two browsers.
  for (const url of [...urls, await startDevelopmentServer(t), ...urls.slice(1)]) pages.push(await openInNewBrowser(t, url));
  // The mock's price is the last 16 bits of the id, plus under 0.01.
  const waitForPrice = (origin: string): Promise<unknown> =>
    Promise.all(pages.map((page) => waitUntil(`${page.url()} shows the price live from ${origin}`, async () => {
      assert.match(await page.evaluate(() => document.body.innerText), new RegExp(`^BTC ${0x5b43}\\S* live from ${origin}`));
      return true;
    })));
  await waitForPrice('provider');
  setMode('mesh');
  await waitForPrice('peer');
  for (const page of pages) assert.deepEqual(await page.evaluate(() => loggedEvents.filter(({ message }) => message)), []);
});

test('the installed package, the tarball of the README and the changelog have one version', () => {
  const [, expected] = /^## (\S+)$/m.exec(readDocument('CHANGELOG.md')) ?? [];
  const installed = ['tarball', 'git'].map((app) => (JSON.parse(readFileSync(join(appsDirectory, app, 'node_modules/fetchmesh/package.json'), 'utf8')) as { version: string }).version);
  assert.deepEqual([...installed, /fetchmesh-(\S+)\.tgz/.exec(readDocument('README.md'))?.[1]], [expected, expected, expected]);
});

test('a tarball and a git URL install fetchmesh/viem, but neither viem nor wagmi', () => {
  for (const app of ['tarball', 'git']) {
    const isInstalled = (path: string): boolean => existsSync(join(appsDirectory, app, 'node_modules', path));
    const paths = ['fetchmesh/dist/viem.js', 'fetchmesh/dist/viem/index.d.ts', 'viem', 'wagmi'];
    assert.deepEqual(paths.filter(isInstalled), paths.slice(0, 2), `the ${app} app`);
  }
});

test('the wagmi example builds in a Vite app with the installed package', async () => {
  const directory = join(appsDirectory, 'wagmi');
  for (const name of ['index.html', 'src', 'public']) cpSync(join(REPOSITORY_ROOT, 'examples/wagmi', name), join(directory, name), { recursive: true });
  await buildApp('wagmi', new Map(), {});
  assert.match(readdirSync(join(directory, 'dist/assets')).join(' '), /fetchmesh\S*\.wasm .*worker\S*\.js/);
});
