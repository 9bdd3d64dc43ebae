// The provider and the native peers of the browser benchmarks.
import { execFileSync } from 'node:child_process';
import { readFileSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { CLI_PATH, REPOSITORY_ROOT } from '../../e2e/harness/commands.ts';
import { startProcess, type ManagedProcess } from '../../e2e/harness/process.ts';
import { createTemporaryDirectory, type Scope } from '../../e2e/harness/scope.ts';

/** An element of `feeds` in the configuration of `fetchmesh peer`. */
export interface PriceSource {
  source: object;
  parameters: { id: string };
}

/** Starts the mock provider with signed feeds that change every 2 to 12 s. The sources request `publicUrl`, or else the provider itself. */
export async function startPriceProvider(scope: Scope, feedCount: number, publicUrl?: string): Promise<{ url: string; sources: PriceSource[] }> {
  const scenarioPath = join(createTemporaryDirectory(), 'scenario.yaml');
  writeFileSync(scenarioPath, JSON.stringify({ duration: '24h', feeds: { groups: [{ name: 'prices', count: feedCount }] } }));
  const [url] = await startProcess(scope, CLI_PATH, ['provider', scenarioPath, '--listen', '127.0.0.1:0']).waitForOutput(/^http:\S+/);
  const catalog = (await (await fetch(`${url}/catalog`)).json()) as { public_key: string; feeds: { name: string; period_ms: number; jitter_ms: number }[] };
  const common = { key: 'prices', feed: '{id}', provider: 'mock', scope: 'public', trust: { publicKey: catalog.public_key }, url: `${publicUrl ?? url}/feeds/{id}`, response: 'envelope' };
  const sources = catalog.feeds.map(({ name, period_ms: periodMs, jitter_ms: jitterMs }) => ({ source: { ...common, timing: { mode: 'declared', periodMs, jitterMs } }, parameters: { id: name } }));
  return { url, sources };
}

const CRASH_FRACTION = 0.3;
const ROUTER_COUNT = 3;
const TARGET_LINK_COUNT = 46;
const LINK_COUNT_TOLERANCE = 2;
const MAX_PEER_COUNT = 120;

/** The tab is one of four routers, which watch every feed. Receive-only leaves bring it to about 46 links. */
export class MeshForRouter {
  private readonly peers: ManagedProcess[] = [];
  private readonly sources: PriceSource[];
  private readonly scope: Scope;
  /** The options that the native peers and the tab share. */
  private readonly options: object;

  constructor(scope: Scope, options: object, sources: PriceSource[]) {
    this.scope = scope;
    this.options = options;
    this.sources = sources;
  }

  /** Starts the peers that precede the tab. */
  async startRouters(): Promise<void> {
    while (this.peers.length < ROUTER_COUNT) this.addPeer();
    await sleep(15_000);
  }

  /** Starts the leaves once the tab has joined. */
  async addLeaves(getLinkCount: () => Promise<number>): Promise<void> {
    while (this.peers.length < MAX_PEER_COUNT && (await getLinkCount()) < TARGET_LINK_COUNT) {
      this.addPeer();
      await sleep(500);
    }
  }

  /** Without this the tab's `linkCount` would drift to the limit of 64. */
  adjustLeafCount(linkCount: number): void {
    const { peers } = this;
    for (let excess = linkCount - TARGET_LINK_COUNT; excess > LINK_COUNT_TOLERANCE && peers.length > ROUTER_COUNT; excess -= 2) peers.pop()?.sendSignal('SIGTERM');
    if (linkCount < TARGET_LINK_COUNT - LINK_COUNT_TOLERANCE && peers.length < MAX_PEER_COUNT) this.addPeer();
  }

  replaceRandomPeer(): void {
    const index = Math.floor(Math.random() * this.peers.length);
    this.peers[index]?.sendSignal(Math.random() < CRASH_FRACTION ? 'SIGKILL' : 'SIGTERM');
    this.peers[index] = this.startPeer(index);
  }

  private addPeer(): void {
    this.peers.push(this.startPeer(this.peers.length));
  }

  /** One leaf in seven watches two feeds, so the tab forwards each update about once. */
  private startPeer(index: number): ManagedProcess {
    const isLeaf = index >= ROUTER_COUNT;
    const feeds = this.sources.filter((_, feed) => !isLeaf || (index % 7 === 0 && (feed + index) % (this.sources.length / 2) === 0));
    const configPath = join(createTemporaryDirectory(), 'peer.json');
    writeFileSync(configPath, JSON.stringify({ ...this.options, receiveOnly: isLeaf, feeds, stateDirectory: 'state' }));
    return startProcess(this.scope, CLI_PATH, ['peer', configPath]);
  }
}

/**
 * Builds a CLI whose peers invite only each other to become routers, and returns its path. With the released one every
 * tab of a mesh under 300 tabs is a router, and a larger mesh of processes needs over 10 cores.
 */
export function buildRouterProgram(): string {
  const directory = createTemporaryDirectory();
  const sourcePath = join(REPOSITORY_ROOT, 'internal/core/network/role.go');
  const [modifiedPath, overlayPath, programPath] = [join(directory, 'role.go'), join(directory, 'overlay.json'), join(directory, 'fetchmesh')];
  let source = readFileSync(sourcePath, 'utf8');
  // No unmodified peer is old enough for the ticket 255.
  for (const [original, replacement] of [['}.GetTicket()', '}.GetTicket() | 255'], ['l.ticket != overlay.TicketNone', 'l.ticket == 255']] as const) {
    if (!source.includes(original)) throw new Error(`${sourcePath} does not contain "${original}"`);
    source = source.replace(original, replacement);
  }
  writeFileSync(modifiedPath, source);
  writeFileSync(overlayPath, JSON.stringify({ Replace: { [sourcePath]: modifiedPath } }));
  execFileSync('go', ['build', '-buildvcs=false', '-overlay', overlayPath, '-o', programPath, './cmd/fetchmesh'], { cwd: REPOSITORY_ROOT, stdio: 'inherit' });
  return programPath;
}
