export { ProviderError, type FailureKind } from './direct/provider-error.ts';
export { exportConfig } from './export-config.ts';
export { createMesh } from './mesh.ts';
export { ethereum } from './sources/ethereum.ts';
export type { Ethereum, EthereumBalances, EthereumBlock, EthereumCallResult, EthereumOptions } from './sources/ethereum.ts';
export type { CommonSourceOptions } from './sources/feed-definition.ts';
export { httpSource } from './sources/http-source.ts';
export type { HttpSourceOptions, NumberFormat, ResponseField, ResponseLayout } from './sources/http-source.ts';
export type * from './types.ts';
