import type { EthereumOptions, Feed, FeedState, HttpSourceOptions, Mesh, MeshOptions, OracleOptions } from '../../js/src/index.ts';

/** A source without placeholders, in the form of `fetchmesh peer`'s configuration, in which an oracle's `id` is a parameter. */
export type SourceDocument =
  | ({ kind: 'http' } & HttpSourceOptions<unknown>)
  | ({ kind: 'oracle'; key: string; id: string } & OracleOptions)
  | ({ kind: 'ethereum'; key: string; query: 'block' | 'balances'; addresses?: string[] } & EthereumOptions);

/** The value of the test page's query parameter `config`. */
export interface PageConfig {
  options: MeshOptions;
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
}

export interface ObservedEvent {
  time: number;
  type: string;
  key?: string;
  feedId?: string;
  version?: number;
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
