// Links through nftables masquerade, with coturn or the tracker as the STUN server.
import { execFile, spawnSync } from 'node:child_process';
import { describe, test } from 'node:test';
import { fileURLToPath } from 'node:url';
import { turnserverPath } from './harness/coturn.ts';
import { skipIfMissing } from './harness/process.ts';

// The end of the PID namespace ends every process of the scenario. Without root, a user namespace gives the rights.
const UNSHARE_FLAGS = ['--net', '--pid', '--fork', '--kill-child', '--mount-proc', ...(process.getuid?.() === 0 ? [] : ['--user', '--map-root-user'])];
const NAT_PROBE = 'add table ip t; add chain ip t c { type nat hook postrouting priority srcnat; }; add rule ip t c masquerade';
const canCreateNat = spawnSync('unshare', [...UNSHARE_FLAGS, 'nft', NAT_PROBE]).status === 0;
const skip = skipIfMissing('coturn', turnserverPath) || (!canCreateNat && !process.env.CI && 'nftables or namespaces are not available');

const SCENARIOS = {
  'nat-scenario.ts': 'tabs and native peers link across NATs and after a change of network',
  'firewall-scenario.ts': 'tabs get values without UDP and without WebRTC',
};

describe('real networks', { concurrency: true }, () => {
  for (const [fileName, title] of Object.entries(SCENARIOS)) {
    test(title, { skip }, (context, done) => {
      const scenario = [process.execPath, '--import', 'tsx', '--test-reporter=spec', fileURLToPath(new URL(fileName, import.meta.url))];
      const options = { env: { ...process.env, NODE_TEST_CONTEXT: undefined }, signal: context.signal, killSignal: 'SIGKILL' } as const;
      execFile('unshare', [...UNSHARE_FLAGS, ...scenario], options, (error, output) => {
        for (const line of output.match(/\w+ is live after \d+ ms/g) ?? []) context.diagnostic(line);
        done(error && new Error(`${error.message}\n${output}`));
      });
    });
  }
});
