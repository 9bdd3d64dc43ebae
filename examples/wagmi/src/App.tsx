import { useQueryClient } from '@tanstack/react-query';
import { useReadStatus } from 'fetchmesh/react';
import { useEffect, useState, type ReactNode } from 'react';
import { useBalance, useBlockNumber, useConfig, useConnections, useReadContract, useReadContracts } from 'wagmi';
import { connect, waitForTransactionReceipt, writeContract } from 'wagmi/actions';
import { reads } from './config.ts';
import { token, treasury } from './contracts.ts';

/** The first element of the query keys of the hooks that are refetched on every block. */
const REFETCHED_QUERIES: unknown[] = ['readContract', 'readContracts', 'balance'];

export function App(): ReactNode {
  const config = useConfig();
  const queryClient = useQueryClient();
  const wallet = useConnections()[0]?.accounts[0];
  const [supplyAfterMint, setSupplyAfterMint] = useState<bigint>();

  const blockNumber = useBlockNumber({ watch: true });
  const supply = useReadContract({ ...token, functionName: 'totalSupply' });
  const treasuryEther = useBalance({ address: treasury });
  const details = useReadContracts({
    contracts: [
      { ...token, functionName: 'symbol' },
      { ...token, functionName: 'balanceOf', args: [treasury] },
      { ...token, functionName: 'getPrice' },
    ],
  });
  const walletEther = useBalance({ address: wallet });
  const walletTokens = useReadContract({ ...token, functionName: 'balanceOf', args: wallet && [wallet], query: { enabled: wallet !== undefined } });
  const { status, staleReason } = useReadStatus(reads);

  useEffect(() => {
    void queryClient.invalidateQueries({ predicate: ({ queryKey }) => REFETCHED_QUERIES.includes(queryKey[0]) }, { cancelRefetch: false });
  }, [queryClient, blockNumber.data]);

  async function mint(account: `0x${string}`): Promise<void> {
    const hash = await writeContract(config, { ...token, functionName: 'mint', args: [account, 1000n] });
    await waitForTransactionReceipt(config, { hash });
    setSupplyAfterMint((await supply.refetch()).data);
  }

  const [symbol, treasuryTokens, price] = details.data ?? [];
  const rows = {
    block: blockNumber.data,
    symbol: symbol?.result,
    supply: supply.data,
    supplyStatus: supply.status,
    treasuryTokens: treasuryTokens?.result,
    treasuryWei: treasuryEther.data?.value,
    price: price?.error?.message ?? price?.result,
    walletTokens: walletTokens.data,
    walletWei: walletEther.data?.value,
    supplyAfterMint,
  };
  const [connector] = config.connectors;
  return (
    <main>
      {status !== 'live' && <mark>{status} {staleReason}</mark>}
      {Object.entries(rows).map(([name, value]) => (
        <p key={name}>
          {name}: <output name={name}>{value?.toString()}</output>
        </p>
      ))}
      {wallet ? <button onClick={() => mint(wallet)}>Mint</button> : <button onClick={() => connector && connect(config, { connector })}>Connect</button>}
      <button onClick={() => supply.refetch()}>Refetch</button>
    </main>
  );
}
