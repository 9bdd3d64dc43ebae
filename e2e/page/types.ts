import type { EthereumOptions, Feed, FeedParameters, FeedState, HttpSourceOptions, Mesh, MeshOptions, OracleOptions } from '../../js/src/index.ts';

/** A source in the form of `fetchmesh peer`'s configuration, with `parameters` or an oracle's `id` beside its keys. */
export type SourceDocument =
  | ({ kind: 'http'; parameters?: FeedParameters } & HttpSourceOptions<unknown>)
  | ({ kind: 'oracle'; key: string; id: string } & OracleOptions)
  | ({ kind: 'ethereum'; key: string; query: 'block' | 'balances' | 'call'; addresses?: string[]; to?: string; data?: string } & EthereumOptions);

/** The value of the test page's query parameter `config`. */
export interface PageConfig {
  /** `iceServersUrl` makes `iceServers` a function that requests it. */
  options: MeshOptions & { iceServersUrl?: string };
  sources: SourceDocument[];
}

/** One state that a peer showed. `time` and `publishedAt` are Unix milliseconds. */
export interface ObservedState {
  time: number;
  key: string;
  status: FeedState<unknown>['status'];
  staleReason?: string;
  epoch?: number;
  version?: number;
  origin?: string;
  publishedAt?: number;
  content?: string;
  /** The stored value of a tab that has no value yet. */
  cached?: { version: number; content: string };
}

export interface ObservedEvent {
  time: number;
  type: string;
  key?: string;
  feedId?: string;
  version?: number;
  hash?: string;
  message?: string;
}

declare global {
  /** What the test page has observed since it loaded. */
  var probe: {
    mesh: Mesh;
    states: ObservedState[];
    events: ObservedEvent[];
    config: PageConfig;
    createMesh(options: MeshOptions): Mesh;
    createFeed(source: SourceDocument): Feed<unknown>;
  };
}
