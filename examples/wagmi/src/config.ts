import { createMesh } from 'fetchmesh';
import { createSharedReads } from 'fetchmesh/viem';
import { token, treasury } from './contracts.ts';
import { defineChain } from 'viem';
import { foundry } from 'viem/chains';
import { createConfig, http, mock } from 'wagmi';

const { env } = import.meta;
const url = env.VITE_RPC_URL;

// Anvil with the block time and the Multicall3 of a public chain.
const chain = defineChain({
  ...foundry,
  blockTime: Number(env.VITE_BLOCK_TIME_MS),
  rpcUrls: { default: { http: [url] } },
  contracts: { multicall3: { address: '0xca11bde05977b3631167028862be2a173976ca11' } },
});

export const config = createConfig({
  chains: [chain],
  // The wallet is anvil's second account, for which anvil signs.
  connectors: [mock({ accounts: ['0x70997970C51812dc3A010C7d01b50e0d17dc79C8'] })],
  transports: { [chain.id]: http(url) },
});
const mesh = createMesh({ namespace: 'leona-prod', trackers: [env.VITE_TRACKER_URL], remoteConfigUrl: '/mesh.json' });
export const reads = createSharedReads({ mesh, chain, url, trust: 'trustPeers', contracts: [token.address], addresses: [treasury] });
reads.attach(config);
