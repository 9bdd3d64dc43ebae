import { createMesh, httpSource } from 'fetchmesh';
import { StrictMode } from 'react';
import { createRoot } from 'react-dom/client';
import { fetchConfig } from './api.ts';
import { Dashboard } from './dashboard.tsx';

const config = await fetchConfig();
const mesh = createMesh({ namespace: config.namespace, trackers: config.trackers });
const watchedFeeds = config.feeds.map((declared) => ({ ...declared, feed: httpSource(declared.source) }));

createRoot(document.getElementById('root') as HTMLElement).render(
  <StrictMode>
    <Dashboard mesh={mesh} feeds={watchedFeeds} config={config} />
  </StrictMode>,
);
