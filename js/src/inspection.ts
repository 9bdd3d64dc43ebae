import { redactQuotations } from './direct/redact.ts';
import type { FeedDefinition } from './sources/feed-definition.ts';
import type { FeedInspection, FeedState } from './types.ts';

/** What the transports of a subscribed feed know. */
export type TransportDetails = Partial<Omit<FeedInspection, 'key' | 'parameters' | 'inspectedAt' | 'status' | 'staleReason' | 'error' | 'epoch' | 'version' | 'origin' | 'publishedAt'>>;

/** Returns an object with every field, in which JSON's null stands for what is unknown. It has no content, URL or credential. */
export function buildInspection({ key, parameters }: FeedDefinition, state: FeedState<unknown>, details: TransportDetails): FeedInspection {
  return {
    key,
    parameters,
    inspectedAt: Date.now(),
    isSubscribed: details.isSubscribed ?? false,
    mode: details.mode ?? null,
    status: state.status,
    staleReason: state.staleReason ?? null,
    error: state.error ? redactQuotations(state.error.message) : null,
    epoch: state.epoch ?? null,
    version: state.version?.toString() ?? null,
    origin: state.origin ?? null,
    publishedAt: state.publishedAt ?? null,
    leaseEndsAt: details.leaseEndsAt ?? null,
    lastHttpStatus: details.lastHttpStatus ?? null,
    lastResponseAt: details.lastResponseAt ?? null,
    lastRequestError: details.lastRequestError ? redactQuotations(details.lastRequestError) : null,
    nextRequestAt: details.nextRequestAt ?? null,
    parent: details.parent ?? null,
    isFetcher: details.isFetcher ?? false,
    ledgerReason: details.ledgerReason ?? null,
    versionRequestCount: details.versionRequestCount ?? null,
  };
}
