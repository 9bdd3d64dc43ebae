// The demo's own endpoints. They supply the panel and the buttons; every feed value comes from the mesh.
import type { HttpSourceOptions } from 'fetchmesh';

export interface Price {
  kind: 'price';
  price: number;
}

export interface Balance {
  kind: 'balance';
  balance: number;
}

export interface Block {
  kind: 'block';
  number: number;
  hash: string;
  transaction_count: number;
}

export type FeedData = Price | Balance | Block;

export interface FeedConfig {
  index: number;
  kind: FeedData['kind'];
  label: string;
  source: HttpSourceOptions<FeedData>;
}

export interface DemoConfig {
  namespace: string;
  trackers: string[];
  tabName: string;
  feeds: FeedConfig[];
}

export interface DemoState {
  peers: { name: string; isRunning: boolean }[];
  paidRequestCounts: Record<string, number>;
  purchases: { feed: number; version: number; peer: string; time: number }[];
  /** Versions displayed by the native peers. */
  displayCount: number;
  activeFailures: Record<string, boolean>;
  log: { time: number; text: string }[];
}

export async function requestJson<T>(path: string): Promise<T> {
  const response = await fetch(path);
  if (!response.ok) throw new Error(`GET ${path} returned ${response.status}`);
  return (await response.json()) as T;
}
