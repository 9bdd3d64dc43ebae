import type { Feed, Mesh, MeshStats } from 'fetchmesh';
import { useEffect, useState } from 'react';
import { requestJson, type DemoState } from './api.ts';

const POLL_INTERVAL_MS = 400;
const UPLOAD_WINDOW_MS = 4000;
const LATENCY_SAMPLE_COUNT = 200;

const EMPTY_STATE: DemoState = { peers: [], paidRequestCounts: {}, purchases: [], displayCount: 0, activeFailures: {}, log: [] };

export function useDemoState(): DemoState & { isReachable: boolean } {
  const [state, setState] = useState({ ...EMPTY_STATE, isReachable: true });
  useEffect(() => {
    const timer = setInterval(() => {
      requestJson<DemoState>('demo/state').then(
        (next) => setState({ ...next, isReachable: true }),
        () => setState((previous) => ({ ...previous, isReachable: false })),
      );
    }, POLL_INTERVAL_MS);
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
      samples = samples.filter((sample) => time - sample.time <= UPLOAD_WINDOW_MS);
      const [oldest] = samples;
      samples.push({ time, sentBytes: next.sentBytes });
      setStats({ ...next, uploadKbps: oldest ? (8 * (next.sentBytes - oldest.sentBytes)) / (time - oldest.time) : 0 });
    }, 1000);
    return () => clearInterval(timer);
  }, [mesh]);
  return stats;
}

/** Returns recent times from publication to display, in milliseconds. The provider runs on this machine's clock. */
export function useLatencies(mesh: Mesh, feeds: { feed: Feed<unknown> }[]): number[] {
  const [latencies, setLatencies] = useState<number[]>([]);
  useEffect(() => {
    const unsubscribers = feeds.map(({ feed }) => {
      let previous = mesh.getState(feed);
      return mesh.subscribe(feed, (state) => {
        // The first value of a feed was published before the tab subscribed.
        const isUpdate = previous.version !== undefined && previous.origin !== 'storage' && state.version !== previous.version;
        previous = state;
        if (!isUpdate || !state.publishedAt) return;
        const latencyMs = Date.now() - state.publishedAt;
        setLatencies((earlier) => [...earlier, latencyMs].slice(-LATENCY_SAMPLE_COUNT));
      });
    });
    return () => unsubscribers.forEach((unsubscribe) => unsubscribe());
  }, [mesh, feeds]);
  return latencies;
}
