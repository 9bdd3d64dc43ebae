import { RESOLUTION } from './shortfall.ts';

/** The longest that a source may declare. */
export const MAX_HEARTBEAT_INTERVAL = 2000;
/** How long a lag shortens leases, unless a later version arrives on time. */
export const LASTING_LAG_MEMORY = 60_000;

/** lease.Message: the part of an observation that only a stream has. Its `sentAt` is then `Subscription.currentAt`. */
export interface Message {
  isPushed: boolean;
  lag: number;
  /** Set if the same subscription has delivered the known sample before this one. */
  isInOrder: boolean;
  /** Set if this data was observed before, and only a heartbeat has followed it. */
  isRepeated: boolean;
}

/** Returns zero for a lag that a retransmission, times in whole seconds, or the `uncertainty` of the reference clock can explain. */
export function ignoreShortLag(lag: number, uncertainty: number): number {
  return lag <= RESOLUTION + uncertainty ? 0 : lag;
}
