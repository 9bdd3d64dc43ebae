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
  providerUrl: string;
  tabName: string;
  feeds: FeedConfig[];
}

/** A native peer or a tab. Times are Unix milliseconds, or zero. */
export interface Participant {
  name: string;
  paidCount: number;
  displayCount: number;
  paidAt: number;
  stoppedAt: number;
}

export interface DemoState {
  participants: Participant[];
  purchases: { feed: number; version: number; peer: string }[];
  activeFailures: Record<string, boolean>;
  log: { time: number; text: string }[];
}

const STATUS_GONE = 410;

async function readJson<T>(response: Response): Promise<T> {
  if (!response.ok) throw new Error(`${response.url} returned ${response.status}`);
  return (await response.json()) as T;
}

export async function fetchConfig(): Promise<DemoConfig> {
  return readJson(await fetch('demo/config'));
}

/** Reports this tab's displays and returns the state. If the demo has restarted, it reloads the page, so that two runs never mix. */
export async function exchangeState({ namespace, tabName }: DemoConfig, displayCount: number): Promise<DemoState> {
  const response = await fetch(`demo/tabs/${tabName}`, { method: 'POST', body: JSON.stringify({ namespace, displayCount }) });
  if (response.status === STATUS_GONE) location.reload();
  return readJson(response);
}
