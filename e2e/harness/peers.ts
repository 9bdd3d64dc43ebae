import { writeFileSync } from 'node:fs';
import { join } from 'node:path';
import type { Page } from 'puppeteer-core';
import type { MeshStats } from '../../js/src/index.ts';
import type { ObservedEvent, ObservedState, PageConfig } from '../page/types.ts';
import { killBrowser } from './browser.ts';
import { CLI_PATH } from './commands.ts';
import { startProcess, type ManagedProcess } from './process.ts';
import { createTemporaryDirectory, type Scope } from './scope.ts';

export type PeerStats = Pick<MeshStats, 'peerId' | 'isJoined' | 'isRouter' | 'linkCount' | 'paidRequestCount' | 'sharedDisplayCount'>;

/** A tab or a native peer, seen through its public interface. */
export abstract class Peer {
  readonly name: string;

  constructor(name: string) {
    this.name = name;
  }

  abstract get isRunning(): boolean;
  abstract listStates(): Promise<ObservedState[]>;
  abstract listEvents(): Promise<ObservedEvent[]>;
  abstract getStats(): Promise<PeerStats>;
  /** Sends SIGKILL to the peer's process. For a tab that is the whole browser. */
  abstract killProcess(): Promise<void>;

  async getState(key: string): Promise<ObservedState | undefined> {
    return (await this.listStates()).findLast((state) => state.key === key);
  }

  async listEventsOfType(type: string): Promise<ObservedEvent[]> {
    return (await this.listEvents()).filter((event) => event.type === type);
  }
}

export class Tab extends Peer {
  readonly page: Page;

  constructor(name: string, page: Page) {
    super(name);
    this.page = page;
  }

  get isRunning(): boolean {
    return !this.page.isClosed() && this.page.browser().process()?.signalCode === null;
  }

  listStates(): Promise<ObservedState[]> {
    return this.page.evaluate(() => probe.states);
  }

  listEvents(): Promise<ObservedEvent[]> {
    return this.page.evaluate(() => probe.events);
  }

  getStats(): Promise<MeshStats> {
    return this.page.evaluate(() => probe.mesh.getStats());
  }

  killProcess(): Promise<void> {
    return killBrowser(this.page.browser());
  }

  /** Returns the text that the page shows for a source, which starts with its status in capitals. */
  getRowText(key: string): Promise<string> {
    return this.page.$eval(`[data-key="${key}"]`, (row) => row.textContent);
  }
}

/** One line of `fetchmesh peer`. */
type PeerLine = Omit<ObservedState, 'epoch' | 'version'> & PeerStats & { event: string; source: string; epoch?: string; version?: string };

export interface NativePeerOptions {
  commandPrefix?: string[] | undefined;
  /** Default CLI_PATH. */
  programPath?: string;
  /** Has the configuration file and the state directory. The default is a new one. */
  directory?: string;
  /** Replaces these keys of the configuration file. */
  fileKeys?: object;
}

export class NativePeer extends Peer {
  readonly process: ManagedProcess;

  constructor(scope: Scope, name: string, { options, sources }: PageConfig, { commandPrefix = [], programPath = CLI_PATH, directory = createTemporaryDirectory(), fileKeys }: NativePeerOptions = {}) {
    super(name);
    const { namespace, trackers, clockUrl, iceServers, receiveOnly, signers } = options;
    const feeds = sources.map((source) => ({
      source: { ...source, id: undefined, parameters: undefined },
      parameters: source.kind === 'oracle' ? { id: source.id } : source.kind === 'http' ? source.parameters : undefined,
    }));
    const configPath = join(directory, 'peer.json');
    writeFileSync(configPath, JSON.stringify({ namespace, trackers, clockUrl, iceServers, receiveOnly, signers, feeds, stateDirectory: 'state', ...fileKeys }));
    this.process = startProcess(scope, 'env', [...commandPrefix, programPath, 'peer', configPath, '--stats-interval', '500ms']);
  }

  get isRunning(): boolean {
    return this.process.isRunning;
  }

  async listStates(): Promise<ObservedState[]> {
    return this.parseLines()
      .filter(({ type }) => type === 'state')
      .map(({ time, key, status, staleReason, epoch, version, origin, publishedAt, content }) => ({ time, key, status, staleReason, epoch, version, origin, publishedAt, content }));
  }

  async listEvents(): Promise<ObservedEvent[]> {
    return this.parseLines().filter(({ type }) => type !== 'state' && type !== 'stats');
  }

  async getStats(): Promise<PeerStats> {
    const stats = this.parseLines().findLast(({ type }) => type === 'stats');
    if (!stats) throw new Error(`${this.name} has printed no stats: ${this.process.stderrLines.join('\n')}`);
    return stats;
  }

  killProcess(): Promise<void> {
    return this.process.kill();
  }

  private parseLines(): (ObservedState & ObservedEvent & PeerStats)[] {
    return this.process.stdoutLines.map((text) => {
      const line = JSON.parse(text) as PeerLine;
      // The content is the last member. Parsing it would change the text of its numbers.
      const content = /,"data":(.*)}$/.exec(text)?.[1];
      const [epoch, version] = [line.epoch, line.version].map((number) => (number === undefined ? undefined : Number(number)));
      return { ...line, type: line.event, key: line.source, epoch, version, content };
    });
  }
}
