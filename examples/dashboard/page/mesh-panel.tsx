import type { ReactElement } from 'react';
import type { DemoState } from './api.ts';
import type { TabStats } from './hooks.ts';

const HIGHLIGHT_MS = 700;

interface MeshPanelProps {
  demo: DemoState;
  stats: TabStats;
  latencies: number[];
  tabName: string;
}

export function MeshPanel({ demo, stats, latencies, tabName }: MeshPanelProps): ReactElement {
  const paidCount = Object.values(demo.paidRequestCounts).reduce((sum, count) => sum + count, 0);
  const savedCount = Math.max(0, demo.displayCount + stats.displayCount - paidCount);
  const paidPercent = (100 * paidCount) / Math.max(1, paidCount + savedCount);
  const fetchers = new Set(demo.purchases.filter(({ time }) => Date.now() - time < HIGHLIGHT_MS).map(({ peer }) => peer));
  const metrics = {
    Links: stats.linkCount,
    'Latency p50': formatPercentile(latencies, 0.5),
    'Latency p99': formatPercentile(latencies, 0.99),
    Upload: `${stats.uploadKbps.toFixed(0)} kbps`,
    'Feeds relayed': stats.relayedFeedCount,
    'Versions held': stats.heldVersionCount,
  };
  return (
    <aside>
      <section className="panel">
        <h2>Provider bill, all peers</h2>
        <div className="bill">
          <p><strong id="paid-count">{paidCount}</strong>requests paid</p>
          <p className="saved"><strong id="saved-count">{savedCount}</strong>requests saved</p>
        </div>
        <div className="bill-bar"><div style={{ width: `${paidPercent}%` }} /></div>
        <small>Saved against one request per peer and update, the best that polling can do.</small>
      </section>
      <section className="panel">
        <h2>This tab</h2>
        <dl className="metrics">
          {Object.entries(metrics).map(([name, value]) => (
            <div key={name}><dt>{name}</dt><dd>{value}</dd></div>
          ))}
        </dl>
      </section>
      <section className="panel">
        <h2>Who fetched</h2>
        <ul className="peers">
          {[{ name: tabName, isRunning: true }, ...demo.peers].map(({ name, isRunning }) => (
            <li key={name} className={[name === tabName && 'own', fetchers.has(name) && 'fetching', !isRunning && 'stopped'].filter(Boolean).join(' ')}>
              <span>{name === tabName ? 'this tab' : name}</span>
              <b>{demo.paidRequestCounts[name] ?? 0}</b>
            </li>
          ))}
        </ul>
      </section>
      <section className="panel">
        <h2>Events</h2>
        <ol className="log">
          {demo.log.length === 0 && <li className="muted">Inject a failure, or open this page in a second browser.</li>}
          {demo.log.toReversed().map(({ time, text }) => (
            <li key={`${time} ${text}`}><time>{new Date(time).toLocaleTimeString('en-GB')}</time>{text}</li>
          ))}
        </ol>
      </section>
    </aside>
  );
}

function formatPercentile(latencies: number[], fraction: number): string {
  const latencyMs = latencies.toSorted((a, b) => a - b)[Math.ceil(fraction * latencies.length) - 1];
  if (latencyMs === undefined) return '–';
  return latencyMs < 1000 ? `${latencyMs} ms` : `${(latencyMs / 1000).toFixed(1)} s`;
}
