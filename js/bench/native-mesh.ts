// The two meshes of native peers in which browser-cost.ts measures a tab.
import { execFileSync } from 'node:child_process';
import { readFileSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { CLI_PATH, REPOSITORY_ROOT } from '../../e2e/harness/commands.ts';
import { drawByRank } from '../../e2e/harness/popularity.ts';
import { startProcess, type ManagedProcess } from '../../e2e/harness/process.ts';
import { createTemporaryDirectory, type Scope } from '../../e2e/harness/scope.ts';

const CRASH_FRACTION = 0.3;

/** The options that the native peers and the tab share. */
export interface SharedOptions {
  namespace: string;
  trackers: string[];
}

/** Native peers, of which the first `routerCount` are meant to be routers. */
export abstract class NativeMesh {
  protected readonly peers: ManagedProcess[] = [];
  protected abstract readonly routerCount: number;
  protected readonly sources: object[];
  private readonly scope: Scope;
  private readonly options: SharedOptions;

  constructor(scope: Scope, options: SharedOptions, sources: object[]) {
    this.scope = scope;
    this.options = options;
    this.sources = sources;
  }

  /** Starts the peers that precede the tab. */
  async start(): Promise<void> {
    while (this.peers.length < this.routerCount) this.addPeer();
    await sleep(15_000);
  }

  abstract selectTabSources(): object[];

  replaceRandomPeer(): void {
    const index = Math.floor(Math.random() * this.peers.length);
    this.peers[index]?.sendSignal(Math.random() < CRASH_FRACTION ? 'SIGKILL' : 'SIGTERM');
    this.peers[index] = this.startPeer(index);
  }

  protected abstract startPeer(index: number): ManagedProcess;

  protected addPeer(): void {
    this.peers.push(this.startPeer(this.peers.length));
  }

  protected startProgram(programPath: string, sources: object[], receiveOnly = false): ManagedProcess {
    const configPath = join(createTemporaryDirectory(), 'peer.json');
    writeFileSync(configPath, JSON.stringify({ ...this.options, receiveOnly, feeds: sources.map((source) => ({ source })), stateDirectory: 'state' }));
    return startProcess(this.scope, programPath, ['peer', configPath]);
  }
}

const TARGET_LINK_COUNT = 46;
const LINK_COUNT_TOLERANCE = 2;
const MAX_PEER_COUNT = 120;

/** The tab is one of four routers, which watch every feed. Receive-only leaves bring it to about 46 links. */
export class MeshForRouter extends NativeMesh {
  static readonly feedCount = 20;
  protected readonly routerCount = 3;

  /** Starts the leaves once the tab has joined. */
  async addLeaves(getLinkCount: () => Promise<number>): Promise<void> {
    while (this.peers.length < MAX_PEER_COUNT && (await getLinkCount()) < TARGET_LINK_COUNT) {
      this.addPeer();
      await sleep(500);
    }
  }

  selectTabSources(): object[] {
    return this.sources;
  }

  /** Without this the tab's `linkCount` would drift to the limit of 64. */
  adjustLeafCount(linkCount: number): void {
    const { peers } = this;
    for (let excess = linkCount - TARGET_LINK_COUNT; excess > LINK_COUNT_TOLERANCE && peers.length > this.routerCount; excess -= 2) peers.pop()?.sendSignal('SIGTERM');
    if (linkCount < TARGET_LINK_COUNT - LINK_COUNT_TOLERANCE && peers.length < MAX_PEER_COUNT) this.addPeer();
  }

  /** One leaf in seven watches two feeds, so the tab forwards each update about once. */
  protected startPeer(index: number): ManagedProcess {
    const isLeaf = index >= this.routerCount;
    const watched = this.sources.filter((_, feed) => !isLeaf || (index % 7 === 0 && (feed + index) % (MeshForRouter.feedCount / 2) === 0));
    return this.startProgram(CLI_PATH, watched, isLeaf);
  }
}

const PEER_COUNT = 80;
const PEER_FEED_COUNT = 12;
const TAB_FEED_COUNT = 20;

/** The tab is an ordinary leaf, which fetches and forwards, among 16 routers and 64 other leaves. */
export class MeshForLeaf extends NativeMesh {
  static readonly feedCount = 40;
  protected readonly routerCount = 16;
  private readonly routerPath = buildRouterProgram();

  override async start(): Promise<void> {
    await super.start();
    while (this.peers.length < PEER_COUNT) {
      this.addPeer();
      await sleep(200);
    }
  }

  selectTabSources(): object[] {
    return this.drawSources(TAB_FEED_COUNT);
  }

  private drawSources(count: number): object[] {
    return drawByRank(this.sources, count, (_, index) => index + 1);
  }

  protected startPeer(index: number): ManagedProcess {
    return this.startProgram(index < this.routerCount ? this.routerPath : CLI_PATH, this.drawSources(PEER_FEED_COUNT));
  }
}

/**
 * Builds a CLI whose peers invite only each other to become routers, and returns its path. With the released one every
 * tab of a mesh under 300 tabs is a router, and a larger mesh of processes needs over 10 cores.
 */
function buildRouterProgram(): string {
  const directory = createTemporaryDirectory();
  const sourcePath = join(REPOSITORY_ROOT, 'internal/core/role.go');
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
