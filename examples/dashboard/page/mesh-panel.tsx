import type { ReactElement } from 'react';
import type { DemoConfig, DemoState, Participant } from './api.ts';
import type { TabStats } from './hooks.ts';

const HIGHLIGHT_MS = 1000;
/** How long a peer that has stopped keeps its own entry. */
const STOPPED_DISPLAY_MS = 12_000;

interface MeshPanelProps {
  demo: DemoState;
  stats: TabStats;
  latencies: number[];
  config: DemoConfig;
}

export function MeshPanel({ demo, stats, latencies, config: { tabName, providerUrl } }: MeshPanelProps): ReactElement {
  const paidCount = sumCounts(demo.participants, 'paidCount');
  const savedCount = Math.max(0, sumCounts(demo.participants, 'displayCount') - paidCount);
  const paidPercent = (100 * paidCount) / Math.max(1, paidCount + savedCount);
  const departed = demo.participants.filter(({ stoppedAt }) => stoppedAt > 0 && Date.now() - stoppedAt > STOPPED_DISPLAY_MS);
  const listed = demo.participants.filter((participant) => !departed.includes(participant));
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
        <h2>Provider bill, all peers and feeds</h2>
        <div className="bill">
          <p><strong id="paid-count">{paidCount}</strong>requests paid</p>
          <p className="saved"><strong id="saved-count">{savedCount}</strong>requests saved</p>
        </div>
        <div className="bill-bar"><div style={{ width: `${paidPercent}%` }} /></div>
        <small>Saved against one request per peer and update, the best that polling can do. <a href={`${providerUrl}/stats`}>The provider’s count</a></small>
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
          {listed.map(({ name, paidCount: count, paidAt, stoppedAt }) => (
            <li key={name} className={[name === tabName && 'own', Date.now() - paidAt < HIGHLIGHT_MS && 'fetching', stoppedAt > 0 && 'stopped'].filter(Boolean).join(' ')}>
              <span>{name === tabName ? 'this tab' : name}</span>
              <b>{count}</b>
            </li>
          ))}
          {departed.length > 0 && <li className="muted"><span>{departed.length} departed</span><b>{sumCounts(departed, 'paidCount')}</b></li>}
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

function sumCounts(participants: Participant[], key: 'paidCount' | 'displayCount'): number {
  return participants.reduce((sum, participant) => sum + participant[key], 0);
}

function formatPercentile(latencies: number[], fraction: number): string {
  const latencyMs = latencies.toSorted((a, b) => a - b)[Math.ceil(fraction * latencies.length) - 1];
  if (latencyMs === undefined) return '–';
  return latencyMs < 1000 ? `${latencyMs} ms` : `${(latencyMs / 1000).toFixed(1)} s`;
}
