import { createMesh, httpSource } from 'fetchmesh';
import { StrictMode } from 'react';
import { createRoot } from 'react-dom/client';
import { requestJson, type DemoConfig } from './api.ts';
import { Dashboard } from './dashboard.tsx';

const { namespace, trackers, tabName, feeds } = await requestJson<DemoConfig>('demo/config');
const mesh = createMesh({ namespace, trackers });
const watchedFeeds = feeds.map((config) => ({ ...config, feed: httpSource(config.source) }));

createRoot(document.getElementById('root') as HTMLElement).render(
  <StrictMode>
    <Dashboard mesh={mesh} feeds={watchedFeeds} tabName={tabName} />
  </StrictMode>,
);
