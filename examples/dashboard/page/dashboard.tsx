import type { Mesh } from 'fetchmesh';
import { useState, type ReactElement } from 'react';
import type { DemoConfig } from './api.ts';
import { FeedCard, type WatchedFeed } from './feed-card.tsx';
import { useOverview } from './hooks.ts';
import { Inspector } from './inspector.tsx';
import { MeshPanel } from './mesh-panel.tsx';

const SECTION_TITLES = { price: 'Prices', balance: 'Balances', block: 'Blocks' };

const FAILURES = [
  { name: 'departure', title: 'Kill 30% of peers', description: 'Peer counts go out of date, and the fetches must stay about one per update.' },
  { name: 'winner-crash', title: 'Crash a winner', description: 'It has paid but not announced. A fallback fetches after a timeout.' },
  { name: 'traffic', title: 'Add 200 busy feeds', description: 'Flooding their announcements would fill a 1 Mbps uplink. Watch the upload.' },
  { name: 'outage', title: 'Stop the provider', description: 'Each value is marked stale within 5 s of its missed update.' },
];

interface DashboardProps {
  mesh: Mesh;
  feeds: WatchedFeed[];
  config: DemoConfig;
}

export function Dashboard({ mesh, feeds, config }: DashboardProps): ReactElement {
  const { demo, stats, latencies } = useOverview(mesh, feeds, config);
  const [inspected, setInspected] = useState<WatchedFeed>();
  const isLinked = stats.linkCount > 0;
  return (
    <>
      <header>
        <h1>Leona Markets</h1>
        <p>A fetchmesh demo with mock data. One peer pays for each update and shares it over WebRTC. Click a feed’s status to inspect it.</p>
        <span className={isLinked ? 'connection joined' : 'connection'}>{isLinked ? 'In the mesh' : 'No link to the mesh'}</span>
      </header>
      {!demo.isReachable && <p role="alert">The demo process is not reachable. Run make demo again and open the URL that it prints.</p>}
      <div className="layout">
        <main>
          {Object.entries(SECTION_TITLES).map(([kind, title]) => (
            <section key={kind}>
              <h2>{title}</h2>
              <ul className="feeds">
                {feeds.filter((watched) => watched.kind === kind).map((watched) => (
                  <FeedCard key={watched.index} mesh={mesh} watched={watched} purchases={demo.purchases} onInspect={() => setInspected(watched)} />
                ))}
              </ul>
            </section>
          ))}
          <section>
            <h2>Inject a failure</h2>
            <div className="failures">
              {FAILURES.map(({ name, title, description }) => (
                <button key={name} name={name} disabled={demo.activeFailures[name] || !demo.isReachable} onClick={() => void fetch(`demo/failures/${name}`, { method: 'POST' })}>
                  <strong>{title}</strong>
                  <small>{description}</small>
                </button>
              ))}
            </div>
          </section>
        </main>
        <MeshPanel demo={demo} stats={stats} latencies={latencies} config={config} />
      </div>
      {inspected && <Inspector key={inspected.index} mesh={mesh} watched={inspected} onClose={() => setInspected(undefined)} />}
    </>
  );
}
