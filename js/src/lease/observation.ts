import type { Message } from './message.ts';

/** lease.Observation: the context of one response, in the local clock. */
export interface Observation {
  sentAt: number;
  receivedAt: number;
  /** The Age header. */
  age: number | undefined;
  /** The most that a cache can have kept the response by `sentAt`. */
  ageBound: number;
  /** The Date header or zero, in Unix milliseconds. */
  date: number;
  /** The device's wall clock at `receivedAt`. */
  wallClock: number;
  /** The likely value of UTC minus the local time by the reference clock, if the page has one. */
  referenceOffset: number | undefined;
  /** Set if another feed of the provider met a lagging replica within LAG_MEMORY. */
  hasLaggingSibling: boolean;
  /** Set if other items of the response show it to be from a lagging replica. */
  isOutdated: boolean;
  /** Set for a message of a stream. */
  message?: Message | undefined;
}

/** Returns UTC minus the local time by the reference clock or, without one, by the wall clock. */
export function getUtcOffset({ referenceOffset, wallClock, receivedAt }: Observation): number {
  return referenceOffset ?? wallClock - receivedAt;
}

/** Returns the time of receipt by `getUtcOffset`. */
export function getUtc(observation: Observation): number {
  return Math.floor(observation.receivedAt + getUtcOffset(observation));
}
