import type { Feed, Mesh, MeshStats } from 'fetchmesh';
import { useEffect, useEffectEvent, useState } from 'react';
import { exchangeState, type DemoConfig, type DemoState } from './api.ts';

const POLL_INTERVAL_MS = 400;
const UPLOAD_WINDOW_MS = 4000;
const LATENCY_SAMPLE_COUNT = 200;

const EMPTY_STATE: DemoState = { participants: [], purchases: [], activeFailures: {}, log: [] };

export function useDemoState(config: DemoConfig, displayCount: number): DemoState & { isReachable: boolean } {
  const [state, setState] = useState({ ...EMPTY_STATE, isReachable: true });
  const poll = useEffectEvent((): void => {
    exchangeState(config, displayCount).then(
      (next) => setState({ ...next, isReachable: true }),
      () => setState((previous) => ({ ...previous, isReachable: false })),
    );
  });
  useEffect(() => {
    const timer = setInterval(poll, POLL_INTERVAL_MS);
    return () => clearInterval(timer);
  }, []);
  return state;
}

export type TabStats = MeshStats & { uploadKbps: number };

export function useTabStats(mesh: Mesh): TabStats {
  const [stats, setStats] = useState(() => ({ ...mesh.getStats(), uploadKbps: 0 }));
  useEffect(() => {
    let samples: { time: number; sentBytes: number }[] = [];
    const timer = setInterval(() => {
      const next = mesh.getStats();
      const time = performance.now();
      // The counter restarts with the Worker, after a suspension.
      samples = samples.filter((sample) => time - sample.time <= UPLOAD_WINDOW_MS && sample.sentBytes <= next.sentBytes);
      const [oldest] = samples;
      samples.push({ time, sentBytes: next.sentBytes });
      setStats({ ...next, uploadKbps: oldest ? (8 * (next.sentBytes - oldest.sentBytes)) / (time - oldest.time) : 0 });
    }, 1000);
    return () => clearInterval(timer);
  }, [mesh]);
  return stats;
}

export interface Displays {
  /** The versions that this page has received. */
  displayCount: number;
  /** Recent times from publication to display, in milliseconds. The provider runs on this machine's clock. */
  latencies: number[];
}

export function useDisplays(mesh: Mesh, feeds: { feed: Feed<unknown> }[]): Displays {
  const [displays, setDisplays] = useState<Displays>({ displayCount: 0, latencies: [] });
  useEffect(() => {
    const unsubscribers = feeds.map(({ feed }) => {
      let previousVersion = mesh.getState(feed).version;
      // Until the feed is live after the page opens or resumes, a version may have been published while the page was away.
      let isCurrent = false;
      return mesh.subscribe(feed, ({ status, staleReason, version, origin, publishedAt }) => {
        if (version !== previousVersion && origin !== 'storage') {
          const added = isCurrent && publishedAt ? [Date.now() - publishedAt] : [];
          setDisplays(({ displayCount, latencies }) => ({ displayCount: displayCount + 1, latencies: [...latencies, ...added].slice(-LATENCY_SAMPLE_COUNT) }));
        }
        previousVersion = version;
        isCurrent = status === 'live' || (isCurrent && staleReason !== 'suspended' && staleReason !== 'offline');
      });
    });
    return () => unsubscribers.forEach((unsubscribe) => unsubscribe());
  }, [mesh, feeds]);
  return displays;
}
