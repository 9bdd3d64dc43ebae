import { randomUUID } from 'node:crypto';
import { copyFileSync, cpSync } from 'node:fs';
import { join } from 'node:path';
import { build } from 'esbuild';
import type { Browser, Page } from 'puppeteer-core';
import type { MeshOptions } from '../../js/src/index.ts';
import type { PageConfig, SourceDocument } from '../page/types.ts';
import { createPage } from './browser.ts';
import { REPOSITORY_ROOT, startMockProvider, startTracker, type MockProvider } from './commands.ts';
import { startGateway, type Gateway } from './gateway.ts';
import { serveDirectories } from './http.ts';
import { NativePeer, Tab, type Peer } from './peers.ts';
import { createTemporaryDirectory, type Scope } from './scope.ts';

export interface PeerOptions {
  options?: Partial<PageConfig['options']>;
  /** Replaces the deployment's sources. */
  sources?: SourceDocument[];
}

export interface TabOptions extends PeerOptions {
  /** Runs before the page loads. */
  preparePage?: (page: Page) => Promise<unknown>;
  /** Replaces the URL of the deployment's site. */
  siteUrl?: string;
}

/** Serves the test page with a build of the package. */
export async function serveSite(scope: Scope, distDirectory: string = join(REPOSITORY_ROOT, 'dist')): Promise<string> {
  const pageDirectory = join(REPOSITORY_ROOT, 'e2e/page');
  const outputDirectory = createTemporaryDirectory();
  await build({ entryPoints: [join(pageDirectory, 'app.ts')], outdir: outputDirectory, format: 'esm' });
  for (const name of ['index.html', 'other.html']) copyFileSync(join(pageDirectory, name), join(outputDirectory, name));
  return (await serveDirectories(scope, { '/dist/': distDirectory, '/': outputDirectory })).url;
}

/** One namespace with its site, tracker and sources, and the peers started in it. */
export class Deployment {
  readonly siteUrl: string;
  readonly sources: SourceDocument[];
  private readonly scope: Scope;
  private readonly options: MeshOptions;
  private readonly peers: Peer[] = [];
  private nextPeerNumber = 1;

  private constructor(scope: Scope, siteUrl: string, trackerUrl: string, sources: SourceDocument[]) {
    this.scope = scope;
    this.siteUrl = siteUrl;
    this.sources = sources;
    this.options = { namespace: `e2e-${randomUUID()}`, trackers: [trackerUrl] };
  }

  static async start(scope: Scope, trackerUrl: string, sources: SourceDocument[]): Promise<Deployment> {
    return new Deployment(scope, await serveSite(scope), trackerUrl, sources);
  }

  get keys(): string[] {
    return this.sources.map(({ key }) => key);
  }

  listRunningPeers(): Peer[] {
    return this.peers.filter((peer) => peer.isRunning);
  }

  getPeer(name: string): Peer {
    const peer = this.peers.find((candidate) => candidate.name === name);
    if (!peer) throw new Error(`no peer is named "${name}"`);
    return peer;
  }

  /** Opens the test page in front, which hides the browser's other tabs. */
  async openTab(browser: Browser, tabOptions: TabOptions = {}): Promise<Tab> {
    const tab = new Tab(`tab-${this.nextPeerNumber++}`, await createPage(browser));
    await tabOptions.preparePage?.(tab.page);
    const query = new URLSearchParams({ config: JSON.stringify(this.buildConfig(tab.name, tabOptions)) });
    await tab.page.goto(`${tabOptions.siteUrl ?? this.siteUrl}/?${query}`);
    this.peers.push(tab);
    return tab;
  }

  startNativePeers(count: number, peerOptions: PeerOptions & { commandPrefix?: string[] } = {}): NativePeer[] {
    return Array.from({ length: count }, () => {
      const name = `native-${this.nextPeerNumber++}`;
      const peer = new NativePeer(this.scope, name, this.buildConfig(name, peerOptions), peerOptions);
      this.peers.push(peer);
      return peer;
    });
  }

  /** Each peer names itself in the URLs that an endpoint group keeps equivalent. */
  private buildConfig(name: string, { options, sources = this.sources }: PeerOptions): PageConfig {
    return {
      options: { ...this.options, ...options },
      sources: sources.map((source) => (source.endpointGroup ? { ...source, url: `${source.url}${source.url.includes('?') ? '&' : '?'}tab=${name}` } : source)),
    };
  }
}

/** Returns a copy of the built package, for a test that modifies it. */
export function copyDistDirectory(): string {
  const directory = createTemporaryDirectory();
  cpSync(join(REPOSITORY_ROOT, 'dist'), directory, { recursive: true });
  return directory;
}

export interface MockDeployment {
  deployment: Deployment;
  provider: MockProvider;
  gateway: Gateway;
}

/** Starts a deployment with `feedCount` feeds of the mock provider and, without `trackerUrl`, `fetchmesh tracker`. */
export async function startMockDeployment(scope: Scope, { feedCount = 1, trackerUrl = '' } = {}): Promise<MockDeployment> {
  const provider = await startMockProvider(scope);
  const gateway = await startGateway(scope, provider.url);
  const sources = Array.from({ length: feedCount }, (_, index) => provider.buildSource(index, gateway.url));
  return { deployment: await Deployment.start(scope, trackerUrl || (await startTracker(scope)).url, sources), provider, gateway };
}
