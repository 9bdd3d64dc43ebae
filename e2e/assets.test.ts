// The package's files are not where its script expects them: they are on a CDN, renamed by a bundler, or behind Trusted Types.
import assert from 'node:assert/strict';
import { copyFileSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { test, type TestContext } from 'node:test';
import { build } from 'esbuild';
import type { Browser } from 'puppeteer-core';
import { BROWSERS, createPage } from './harness/browser.ts';
import { REPOSITORY_ROOT, startMockProvider, startTracker } from './harness/commands.ts';
import { serveDirectories } from './harness/http.ts';
import { createTemporaryDirectory } from './harness/scope.ts';
import { waitUntil } from './harness/wait.ts';

const DIST_DIRECTORY = join(REPOSITORY_ROOT, 'dist');
const CORS_HEADERS = { 'access-control-allow-origin': '*' };
const POLICY = "default-src 'self'; script-src 'self' 'wasm-unsafe-eval'; connect-src *; img-src data:";

/** Returns an application whose oracle needs all three files, in the Worker and, for `fetchDirect`, in the page. `options` is JavaScript. */
async function writeApplication(context: TestContext, packageUrl: string, options: string): Promise<string> {
  const [provider, tracker] = await Promise.all([startMockProvider(context), startTracker(context)]);
  const signers = ((await (await fetch(`${provider.url}/signers?generation=0`)).json()) as Record<string, unknown>)['pyth-pro-ecdsa'];
  return `import { createMesh, oracle } from '${packageUrl}';
    const results = (globalThis.results = {});
    const mesh = createMesh({ namespace: 'assets', trackers: ['${tracker.url}'], onEvent: ({ error }) => error && (results.error = error.message), ${options} });
    const feed = oracle({ scheme: 'pyth-pro-ecdsa', scope: 'public', url: '${provider.url}', signers: ${JSON.stringify(signers)} }).withParameters({ id: 7 });
    mesh.subscribe(feed, ({ status }) => status === 'live' && (results.isLive = true));
    mesh.fetchDirect(feed).then(() => (results.hasDirectValue = true), (error) => (results.error = error.message));`;
}

async function assertApplicationRuns(context: TestContext, browser: Browser, directory: string, headers: Record<string, string> = {}): Promise<void> {
  writeFileSync(join(directory, 'index.html'), '<!doctype html><link rel="icon" href="data:,"><script type="module" src="app.js"></script>');
  const page = await createPage(browser);
  await page.goto((await serveDirectories(context, { '/': directory }, headers)).url);
  await waitUntil('the feed is live, and fetchDirect has resolved', async () => {
    assert.deepEqual(await page.evaluate('results'), { isLive: true, hasDirectValue: true });
    return true;
  });
  await page.close();
}

for (const [name, launchBrowser, skip] of BROWSERS) {
  test(`in ${name}, the package runs`, { skip }, async (context) => {
    const browser = await launchBrowser(context);

    await context.test("from a CDN's origin, without an option", async (subtest) => {
      const [cdn, directory] = [await serveDirectories(subtest, { '/': DIST_DIRECTORY }, CORS_HEADERS), createTemporaryDirectory()];
      writeFileSync(join(directory, 'app.js'), await writeApplication(subtest, `${cdn.url}/index.js`, ''));
      await assertApplicationRuns(subtest, browser, directory);
    });

    await context.test('in a bundle of esbuild, with other URLs for its files, and under Trusted Types', async (subtest) => {
      const directory = createTemporaryDirectory();
      for (const file of ['worker.js', 'fetchmesh.wasm', 'secp256k1.js']) copyFileSync(join(DIST_DIRECTORY, file), join(directory, `hashed-${file}`));
      const workerUrl = "globalThis.trustedTypes?.createPolicy('app', { createScriptURL: String }).createScriptURL('/hashed-worker.js') ?? '/hashed-worker.js'";
      const contents = await writeApplication(subtest, './index.js', `workerUrl: ${workerUrl}, wasmUrl: 'hashed-fetchmesh.wasm', secp256k1Url: new URL('/hashed-secp256k1.js', location.href)`);
      await build({ stdin: { contents, resolveDir: DIST_DIRECTORY }, bundle: true, format: 'esm', outfile: join(directory, 'app.js') });
      await assertApplicationRuns(subtest, browser, directory, { 'content-security-policy': `${POLICY}; require-trusted-types-for 'script'` });
    });
  });
}
