// These types do not import viem, because `fetchmesh/react` uses them too.
import type { StaleReason } from '../types.ts';

/** The state of the shared reads of one chain, keyed by `status`. `idle` means that no read is being kept fresh. */
export type ReadStatus =
  | { status: 'idle' | 'live'; staleReason?: undefined; error?: undefined }
  | { status: 'loading'; staleReason?: StaleReason; error?: undefined }
  | { status: 'stale'; staleReason: StaleReason; error?: undefined }
  | { status: 'error'; staleReason?: undefined; error: Error };

export interface ReadStatusStore {
  /** Returns the same object until the status changes. */
  getStatus: () => ReadStatus;
  /** Calls `listener` when the status may have changed. Returns the function that unsubscribes. */
  subscribe: (listener: () => void) => () => void;
}
