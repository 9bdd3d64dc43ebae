import type { Feed, Mesh, MeshStats } from 'fetchmesh';
import { useEffect, useState } from 'react';
import { exchangeState, type DemoConfig, type DemoState } from './api.ts';

const POLL_INTERVAL_MS = 1000;
const UPLOAD_WINDOW_MS = 4000;
const LATENCY_SAMPLE_COUNT = 200;

const EMPTY_STATE: DemoState = { participants: [], purchases: [], activeFailures: {}, log: [] };

export type TabStats = MeshStats & { uploadKbps: number };

export interface Overview {
  demo: DemoState & { isReachable: boolean };
  stats: TabStats;
  /** Recent times from publication to display, in milliseconds. The provider runs on this machine's clock. */
  latencies: number[];
}

/** Returns all that is no feed's value. It changes once per interval, because each change costs the page a frame. */
export function useOverview(mesh: Mesh, feeds: { feed: Feed<unknown> }[], config: DemoConfig): Overview {
  const [overview, setOverview] = useState<Overview>(() => ({ demo: { ...EMPTY_STATE, isReachable: true }, stats: { ...mesh.getStats(), uploadKbps: 0 }, latencies: [] }));
  useEffect(() => {
    const displays: Displays = { displayCount: 0, latencies: [] };
    const unsubscribers = feeds.map(({ feed }) => recordDisplays(mesh, feed, displays));
    const readStats = createStatsReader(mesh);
    const refresh = async (): Promise<void> => {
      const state = await exchangeState(config, displays.displayCount).catch(() => undefined);
      const [stats, { latencies }] = [readStats(), displays];
      setOverview(({ demo }) => ({ demo: { ...(state ?? demo), isReachable: state !== undefined }, stats, latencies }));
    };
    const timer = setInterval(() => void refresh(), POLL_INTERVAL_MS);
    return () => {
      clearInterval(timer);
      unsubscribers.forEach((unsubscribe) => unsubscribe());
    };
  }, [mesh, feeds, config]);
  return overview;
}

function createStatsReader(mesh: Mesh): () => TabStats {
  let samples: { time: number; sentBytes: number }[] = [];
  return () => {
    const [stats, time] = [mesh.getStats(), performance.now()];
    // The counter restarts with the Worker, after a suspension.
    samples = samples.filter((sample) => time - sample.time <= UPLOAD_WINDOW_MS && sample.sentBytes <= stats.sentBytes);
    const [oldest] = samples;
    samples.push({ time, sentBytes: stats.sentBytes });
    return { ...stats, uploadKbps: oldest ? (8 * (stats.sentBytes - oldest.sentBytes)) / (time - oldest.time) : 0 };
  };
}

interface Displays {
  /** The versions that this page has received. */
  displayCount: number;
  latencies: number[];
}

/** Adds each new version of `feed` to `displays`, until the returned function is called. */
function recordDisplays(mesh: Mesh, feed: Feed<unknown>, displays: Displays): () => void {
  let previousVersion = mesh.getState(feed).version;
  // Until the feed is live after the page opens or resumes, a version may have been published while the page was away.
  let isCurrent = false;
  return mesh.subscribe(feed, ({ status, staleReason, version, origin, publishedAt }) => {
    if (version !== previousVersion && origin !== 'storage') {
      displays.displayCount++;
      if (isCurrent && publishedAt) displays.latencies = [...displays.latencies, Date.now() - publishedAt].slice(-LATENCY_SAMPLE_COUNT);
    }
    previousVersion = version;
    isCurrent = status === 'live' || (isCurrent && staleReason !== 'suspended' && staleReason !== 'offline');
  });
}
