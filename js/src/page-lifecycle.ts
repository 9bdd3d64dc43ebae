export interface LifecycleHandlers {
  /** The page is about to unload, enter the back-forward cache or be frozen. May be called twice in a row. */
  onSuspend(isLeavingPage: boolean): void;
  /** The page runs again. May be called twice in a row. */
  onResume(): void;
  onVisibilityChange(): void;
  onConnectivityChange(): void;
}

/** Calls `handlers` on the page's lifecycle events until `signal` aborts. */
export function watchLifecycle(handlers: LifecycleHandlers, signal: AbortSignal): void {
  const listen = (target: EventTarget, types: string[], handler: () => void): void => {
    for (const type of types) target.addEventListener(type, handler, { signal });
  };
  listen(window, ['pagehide'], () => handlers.onSuspend(true));
  listen(window, ['pageshow'], () => handlers.onResume());
  // Only Chromium fires these two. Elsewhere a frozen page is noticed by its expired deadlines.
  listen(document, ['freeze'], () => handlers.onSuspend(false));
  listen(document, ['resume'], () => handlers.onResume());
  listen(document, ['visibilitychange'], () => handlers.onVisibilityChange());
  listen(window, ['online', 'offline'], () => handlers.onConnectivityChange());
}

/** Reports phones and tablets. An iPad has the user agent of a Mac, but has a touch screen. */
export function detectMobile(): boolean {
  const { userAgent, maxTouchPoints } = navigator;
  return /Mobi|Android/.test(userAgent) || (userAgent.includes('Macintosh') && maxTouchPoints > 1);
}
