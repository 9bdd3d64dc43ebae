// Prints the main-thread time of one verified oracle response in Chromium. The Worker runs the same code for each record.
import { launchChromium } from '../../e2e/harness/browser.ts';
import { startMockProvider } from '../../e2e/harness/commands.ts';
import { Deployment } from '../../e2e/harness/deployment.ts';
import type { SignerSet } from '../src/index.ts';
import type { DirectFormat } from '../src/sources/feed-definition.ts';

const SAMPLE_COUNT = 200;
const cleanups: (() => unknown)[] = [];
const scope = { after: (cleanup: () => unknown): void => void cleanups.push(cleanup) };
const provider = await startMockProvider(scope);
const signers = (await (await fetch(`${provider.url}/signers`)).json()) as Record<string, SignerSet>;
const deployment = await Deployment.start(scope, 'ws://unused.test', []);
const { page } = await deployment.openTab(await launchChromium(scope, { isNetworkInspected: false }), { options: { mode: 'direct' } });

for (const [scheme, set] of Object.entries(signers)) {
  const row = await page.evaluate(
    async (source, sampleCount) => {
      const times: [number[], number[]] = [[], []];
      let loadMs: number | undefined;
      for (let index = 1; index <= sampleCount; index++) {
        const id = source.scheme === 'pyth-hermes' ? index.toString(16).padStart(64, '0') : String(index);
        const { format } = probe.createFeed({ ...source, id }) as unknown as { format: Required<DirectFormat> };
        const loadStart = performance.now();
        await format.prepare({});
        loadMs ??= performance.now() - loadStart;
        const { url, ...init } = format.buildRequest();
        const body = new Uint8Array(await (await fetch(url, init)).arrayBuffer());
        // The second pass finds the signatures in the cache, as another feed of the same batch does.
        for (const pass of times) {
          const start = performance.now();
          format.parseResponse(body, new Headers());
          pass.push(performance.now() - start);
        }
      }
      const [first, cached] = times.map((pass) => pass.sort((a, b) => a - b)).map((pass) => `${pass[sampleCount / 2]?.toFixed(1)} / ${pass[sampleCount * 0.9]?.toFixed(1)}`);
      return `load ${loadMs?.toFixed(0)} ms; p50 / p90 in ms: new signatures ${first}, cached ${cached}`;
    },
    { kind: 'oracle', scheme, key: scheme, scope: 'public', url: provider.url, signers: set } as const,
    SAMPLE_COUNT,
  );
  console.log(`${scheme}: ${row}`);
}
for (const cleanup of cleanups.reverse()) await cleanup();
