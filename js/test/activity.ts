import { Activity, createElement, useLayoutEffect, type ReactNode } from 'react';
import { createRoot } from 'react-dom/client';
import { onTestFinished } from 'vitest';

/** Renders `useText` in a memoized child of `<Activity>`. The result sets its mode, and returns the text that the browser would paint first. */
export function renderInActivity(useText: () => string): (mode: 'visible' | 'hidden') => Promise<string | null> {
  const container = document.createElement('div');
  const root = createRoot(container);
  onTestFinished(() => root.unmount());
  const child = createElement(() => useText());
  function Parent({ mode, onPaint }: { mode: 'visible' | 'hidden'; onPaint: () => void }): ReactNode {
    // A microtask runs after the commit and its synchronous updates, and before the passive effects.
    useLayoutEffect(() => queueMicrotask(onPaint));
    return createElement(Activity, { mode, children: createElement('p', null, child) });
  }
  return (mode) => new Promise((resolve) => root.render(createElement(Parent, { mode, onPaint: () => resolve(container.textContent) })));
}
