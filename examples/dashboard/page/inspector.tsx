import type { Mesh } from 'fetchmesh';
import { useEffect, useState, type ReactElement } from 'react';
import type { WatchedFeed } from './feed-card.tsx';

const REFRESH_INTERVAL_MS = 1000;

/** Shows `mesh.inspect` for one feed, as a support ticket would have it. */
export function Inspector({ mesh, watched: { feed, label }, onClose }: { mesh: Mesh; watched: WatchedFeed; onClose(): void }): ReactElement {
  const [inspection, setInspection] = useState(() => mesh.inspect(feed));
  useEffect(() => {
    const timer = setInterval(() => setInspection(mesh.inspect(feed)), REFRESH_INTERVAL_MS);
    return () => clearInterval(timer);
  }, [mesh, feed]);
  return (
    <section className="panel inspector" aria-label={`Inspection of ${label}`}>
      <div className="feed-heading">
        <h3>mesh.inspect: {label}</h3>
        <button className="text-button" onClick={onClose}>Close</button>
      </div>
      <pre>{JSON.stringify(inspection, undefined, 2)}</pre>
    </section>
  );
}
