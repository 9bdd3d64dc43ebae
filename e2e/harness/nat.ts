// Builds networks with real NATs. The calling process must own its network namespace, which plays the internet.
import { execFileSync } from 'node:child_process';
import { startProcess } from './process.ts';
import type { Scope } from './scope.ts';

/** Every TCP server on the loopback address of this process is also reachable at this address. */
export const PUBLIC_ADDRESS = '198.51.100.1';

/** A network namespace. */
export class Host {
  /** Runs the command that follows it on this host. */
  readonly commandPrefix: string[];
  private readonly pid: string;

  private constructor(pid: string) {
    this.pid = pid;
    this.commandPrefix = ['nsenter', `--net=/proc/${pid}/ns/net`];
  }

  static async create(scope: Scope): Promise<Host> {
    const holder = startProcess(scope, 'unshare', ['--net', 'sh', '-c', 'ip link set lo up && echo "pid $$" && exec sleep infinity']);
    return new Host((await holder.waitForOutput(/pid (\d+)/))[1] ?? '');
  }

  /** Configures the namespace of this process, and returns it. */
  static configureInternet(): Host {
    const internet = new Host(String(process.pid));
    internet.run(`
      ip link set lo up
      ip link add name backbone type bridge
      ip address add ${PUBLIC_ADDRESS}/24 dev backbone
      ip link set backbone up
      echo 1 >/proc/sys/net/ipv4/conf/backbone/route_localnet
      nft 'add table ip servers; add chain ip servers inbound { type nat hook prerouting priority dstnat; }
        add rule ip servers inbound ip daddr ${PUBLIC_ADDRESS} meta l4proto tcp dnat to 127.0.0.1'`);
    return internet;
  }

  run(script: string): void {
    execFileSync('nsenter', [...this.commandPrefix.slice(1), 'sh', '-ec', script]);
  }

  /** Replaces this host's uplink by one to `gateway`, whose end is named `port`. Open sockets keep the former address. */
  connectTo(gateway: Host, port: string, address: string, gatewayAddress: string): void {
    this.run('ip link delete uplink 2>/dev/null || true');
    gateway.run(`ip link add name ${port} type veth peer name uplink netns ${this.pid}; ip link set ${port} up`);
    this.run(`ip address add ${address}/24 dev uplink; ip link set uplink up; ip route add default via ${gatewayAddress}`);
  }
}

export class Internet {
  private readonly host = Host.configureInternet();
  private readonly scope: Scope;
  private lastIndex = 1;

  constructor(scope: Scope) {
    this.scope = scope;
  }

  /** Returns a host with a public address. */
  async createPublicHost(): Promise<Host> {
    const [host, index] = [await Host.create(this.scope), ++this.lastIndex];
    host.connectTo(this.host, `port${index}`, `198.51.100.${index}`, PUBLIC_ADDRESS);
    this.host.run(`ip link set port${index} master backbone`);
    return host;
  }

  /** Puts `host` behind a new router that drops unsolicited packets. A symmetric one draws a port for each destination. */
  async moveBehindNat(host: Host, kind: 'cone' | 'symmetric'): Promise<Host> {
    const router = await this.createPublicHost();
    const subnet = `10.${this.lastIndex}.0`;
    host.connectTo(router, 'lan', `${subnet}.2`, `${subnet}.1`);
    router.run(`
      ip address add ${subnet}.1/24 dev lan
      echo 1 >/proc/sys/net/ipv4/ip_forward
      nft 'add table ip router
        add chain ip router outbound { type nat hook postrouting priority srcnat; }
        add rule ip router outbound oifname uplink masquerade ${kind === 'symmetric' ? 'fully-random' : ''}
        add chain ip router inbound { type filter hook prerouting priority filter; }
        add rule ip router inbound iifname uplink ct state != established drop'`);
    return host;
  }
}
