/** lease.Observation: the context of one response, in the local clock. */
export interface Observation {
  sentAt: number;
  receivedAt: number;
  /** The Age header. */
  age: number | undefined;
  /** The Date header or zero, in Unix milliseconds. */
  date: number;
  /** The device's calendar time at `receivedAt`. */
  wallClock: number;
  /** Set if another feed of the provider met a lagging replica within LAG_MEMORY. */
  hasLaggingSibling: boolean;
  /** Set if other items of the response show it to be from a lagging replica. */
  isOutdated: boolean;
}
