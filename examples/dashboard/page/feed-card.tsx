import type { Feed, Mesh, StaleReason } from 'fetchmesh';
import { useFeed } from 'fetchmesh/react';
import { useState, type ReactElement } from 'react';
import type { DemoState, FeedConfig, FeedData } from './api.ts';

const HISTORY_LENGTH = 40;

const STALE_EXPLANATIONS: Partial<Record<StaleReason, string>> = {
  unconfirmed: 'waiting for confirmation',
  expired: 'the next update is overdue',
  tracker_unreachable: 'cannot reach the tracker',
  isolated: 'no link to other peers',
  provider_throttled: 'the provider is throttling',
  provider_failed: 'the provider is failing',
  invalid_content: 'a peer sent invalid content',
  outdated: 'this page must be reloaded',
  offline: 'this device is offline',
  suspended: 'this page was suspended',
  worker_unresponsive: 'the Worker does not respond',
};

export type WatchedFeed = FeedConfig & { feed: Feed<FeedData> };

interface FeedCardProps {
  mesh: Mesh;
  watched: WatchedFeed;
  purchases: DemoState['purchases'];
  onInspect(): void;
}

export function FeedCard({ mesh, watched: { feed, index, kind, label, source }, purchases, onInspect }: FeedCardProps): ReactElement {
  const state = useFeed(mesh, feed);
  const { status, staleReason, error, cached } = state;
  const { data, origin, version, publishedAt } = cached ?? state;
  const fetcher = origin === 'provider' ? 'this tab' : purchases.find((bought) => bought.feed === index && bought.version === Number(version))?.peer;
  const explanation = staleReason ? (STALE_EXPLANATIONS[staleReason] ?? 'no update has arrived') : 'connecting';
  const note = status === 'live' ? (source.proxy ? 'signed by the proxy' : `${source.stream ? 'streamed' : 'fetched'} by ${fetcher ?? 'a peer'}`) : (error?.message ?? explanation);
  const age = status !== 'live' && publishedAt !== undefined && `${formatAge(Date.now() - publishedAt)} old`;
  return (
    <li className="feed" data-status={status} data-cached={cached && ''} data-version={state.version?.toString()}>
      <div className="feed-heading">
        <h3>{kind === 'balance' ? `${label.slice(0, 6)}…${label.slice(-4)}` : label}</h3>
        <button className="badge" title="Inspect this feed" onClick={onInspect}>{cached && status === 'loading' ? 'cached' : status}</button>
      </div>
      <div className="feed-value">{data ? formatValue(data) : '–'}</div>
      {kind === 'price' && <Sparkline value={state.data?.kind === 'price' ? state.data.price : undefined} />}
      {data?.kind === 'block' && <small className="feed-detail">{`${data.transaction_count} transactions · ${data.hash}`}</small>}
      <div className="feed-footer">
        <span>{note}</span>
        <span>{age || (version !== undefined && `version ${version}`)}</span>
      </div>
    </li>
  );
}

function formatAge(milliseconds: number): string {
  const seconds = Math.max(0, Math.round(milliseconds / 1000));
  return seconds < 120 ? `${seconds} s` : `${Math.round(seconds / 60)} min`;
}

function formatValue(data: FeedData): string {
  switch (data.kind) {
    case 'price':
      return data.price.toLocaleString('en-US', { style: 'currency', currency: 'USD', minimumFractionDigits: data.price < 100 ? 4 : 2 });
    case 'balance':
      return `${data.balance.toFixed(4)} ETH`;
    case 'block':
      return `#${data.number.toLocaleString('en-US')}`;
  }
}

function Sparkline({ value }: { value: number | undefined }): ReactElement {
  const [history, setHistory] = useState<number[]>([]);
  // An effect would draw a second frame for each value.
  if (value !== undefined && !Object.is(value, history.at(-1))) setHistory([...history, value].slice(-HISTORY_LENGTH));
  const minimum = Math.min(...history);
  const range = Math.max(...history) - minimum || 1;
  const points = history.map((item, index) => `${(100 * index) / (history.length - 1)},${92 - (84 * (item - minimum)) / range}`).join(' ');
  const direction = (history.at(-1) ?? 0) >= (history[0] ?? 0) ? 'rising' : 'falling';
  return (
    <svg className={`sparkline ${direction}`} viewBox="0 0 100 100" preserveAspectRatio="none" aria-hidden="true">
      {history.length > 1 && <polygon points={`0,100 ${points} 100,100`} />}
      {history.length > 1 && <polyline points={points} />}
    </svg>
  );
}
