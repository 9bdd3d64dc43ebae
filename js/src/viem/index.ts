export { callContract, type ContractCallResult } from './contract-call.ts';
export type { ReadStatus } from './read-status.ts';
export { createSharedReads, type SharedReads, type SharedReadsOptions, type SharedReadWarning } from './shared-reads.ts';
export { StaleReadError } from './stale-read-error.ts';
