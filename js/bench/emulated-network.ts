// Hosts in network namespaces of their own, 80 ms (one way) from each other. It needs Linux, root and /dev/net/tun.
import { execFileSync, spawn } from 'node:child_process';
import { once } from 'node:events';
import { writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { REPOSITORY_ROOT } from '../../e2e/harness/commands.ts';
import { startProcess } from '../../e2e/harness/process.ts';
import { createTemporaryDirectory, type Scope } from '../../e2e/harness/scope.ts';

/** A range for documentation, because the tracker's relay refuses private addresses. */
const SUBNET = '198.51.100';
/** The address of this process's namespace. */
export const SERVER_ADDRESS = `${SUBNET}.1`;

export interface AccessLink {
  uploadBitRate: number;
  downloadBitRate: number;
}

/** Starts one host for each of `links`, and returns the command prefix that runs a program on it. */
export async function startNetwork(scope: Scope, links: AccessLink[]): Promise<string[][]> {
  if (!process.env.FETCHMESH_ISOLATED) throw new Error('FETCHMESH_ISOLATED is not set: run this command with e2e/isolate.sh, as root');
  const emulatorPath = join(createTemporaryDirectory(), 'network-emulator');
  execFileSync('go', ['build', '-buildvcs=false', '-o', emulatorPath, './js/bench/network-emulator'], { cwd: REPOSITORY_ROOT, stdio: 'inherit' });
  const hosts = [{ uploadBitRate: 1e9, downloadBitRate: 1e9 }, ...links].map((link, index) => ({ ...link, device: `tun${index}`, address: `${SUBNET}.${index + 1}` }));
  const emulator = spawn(emulatorPath, [JSON.stringify(hosts)], { stdio: ['pipe', 'pipe', 'inherit'] });
  scope.after(() => emulator.stdin.end());
  await once(emulator.stdout, 'data');
  const prefixes: string[][] = [];
  for (const { device, address } of hosts) {
    const commands = [`address add ${address}/24 dev ${device}`, `link set ${device} txqueuelen 5000 up`];
    let prefix: string[] = [];
    if (address !== SERVER_ADDRESS) {
      const [pid] = await startProcess(scope, 'unshare', ['--net', 'sh', '-c', 'echo $$; exec sleep infinity']).waitForOutput(/^\d+/);
      execFileSync('ip', ['link', 'set', device, 'netns', pid]);
      prefix = ['nsenter', `--net=/proc/${pid}/ns/net`];
      prefixes.push(prefix);
      // WebRTC takes an interface with the name of a TUN device for a VPN.
      commands.splice(0, 2, 'link set lo up', `link set ${device} name eth0`, ...commands.map((command) => command.replace(device, 'eth0')), 'route add default dev eth0');
    }
    execFileSync('env', [...prefix, 'ip', '-batch', '-'], { input: commands.join('\n') });
  }
  // Each visit starts with TCP's initial congestion window. The setting belongs to this namespace.
  writeFileSync('/proc/sys/net/ipv4/tcp_no_metrics_save', '1');
  emulator.stdin.write('\n');
  return prefixes;
}
