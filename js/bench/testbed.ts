// A deployment on the emulated network: a site and a provider with TLS and HTTP/2, a tracker with STUN and TURN, and native peers.
import { execFileSync } from 'node:child_process';
import { createHash, X509Certificate } from 'node:crypto';
import { copyFileSync, readFileSync, writeFileSync } from 'node:fs';
import { Agent, request as sendRequest } from 'node:http';
import { createSecureServer, type SecureServerOptions } from 'node:http2';
import { extname, join } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { brotliCompressSync } from 'node:zlib';
import { launchChromium, type Browser } from '../../e2e/harness/browser.ts';
import { CLI_PATH } from '../../e2e/harness/commands.ts';
import { CONTENT_TYPES } from '../../e2e/harness/http.ts';
import { startProcess, type ManagedProcess } from '../../e2e/harness/process.ts';
import { createTemporaryDirectory, type Scope } from '../../e2e/harness/scope.ts';
import type { MeshOptions } from '../src/index.ts';
import { SERVER_ADDRESS, startNetwork } from './emulated-network.ts';
import { buildRouterProgram, startPriceProvider, type PriceSource } from './native-mesh.ts';

const ROUTER_COUNT = 12;
const LEAF_COUNT = 18;
/** This many of the leaves are replaced in turn, one every CHURN_INTERVAL_MS. */
const REPLACED_LEAF_COUNT = 4;
const CHURN_INTERVAL_MS = 15_000;
const FEED_COUNT = 40;
/** Each feed has about 9 native watchers. */
const PEER_FEED_COUNT = 12;
const PROVIDER_URL = `https://${SERVER_ADDRESS}:8443`;
const UDP_FIREWALL = 'add table ip firewall; add chain ip firewall outbound { type filter hook postrouting priority filter; }; add rule ip firewall outbound oifname eth0 meta l4proto udp drop';

export interface Testbed {
  options: MeshOptions;
  sources: PriceSource[];
  /** Returns the tracker's STUN and TURN servers, with a credential. */
  iceServersUrl: string;
  /** Makes a host for browsers drop its UDP packets. */
  blockUdp(hostIndex: number): void;
  /** Serves `content` with brotli, and returns its URL. Only HTML is not cached. */
  publishFile(path: string, content: string | Uint8Array): string;
  /** Starts Chromium on one of the hosts for browsers, which have 10 Mbit/s down and 1 Mbit/s up. */
  launchBrowser(hostIndex: number, profileDirectory?: string): Promise<Browser>;
}

function serveSite(scope: Scope, tls: SecureServerOptions): Testbed['publishFile'] {
  const [files, compressedByHash] = [new Map<string, Buffer>(), new Map<string, Buffer>()];
  const server = createSecureServer(tls, (request, response) => {
    const { pathname } = new URL(request.url, 'https://site');
    const body = files.get(pathname);
    const cacheControl = extname(pathname) === '.html' ? 'no-cache' : 'max-age=31536000, immutable';
    if (body) response.writeHead(200, { 'content-type': CONTENT_TYPES[extname(pathname)], 'content-encoding': 'br', 'cache-control': cacheControl }).end(body);
    else response.writeHead(404).end();
  }).listen(443, SERVER_ADDRESS);
  scope.after(() => server.close());
  return (path, content) => {
    const hash = createHash('sha256').update(content).digest('hex');
    const compressed = compressedByHash.get(hash) ?? brotliCompressSync(content);
    compressedByHash.set(hash, compressed);
    files.set(path, compressed);
    return `https://${SERVER_ADDRESS}${path}`;
  };
}

function serveProvider(scope: Scope, tls: SecureServerOptions, upstreamUrl: string): void {
  const agent = new Agent({ keepAlive: true });
  const server = createSecureServer({ ...tls, allowHTTP1: true }, (request, response) => {
    const headers = Object.fromEntries(Object.entries(request.headers).filter(([name]) => !name.startsWith(':')));
    const forwarded = sendRequest(upstreamUrl + request.url, { method: request.method, headers, agent }, (upstream) => {
      const endToEndHeaders = Object.entries(upstream.headers).filter(([name]) => !['connection', 'keep-alive', 'transfer-encoding'].includes(name));
      upstream.pipe(response.writeHead(upstream.statusCode ?? 502, Object.fromEntries(endToEndHeaders)));
    });
    forwarded.on('error', () => response.destroy()).end();
  }).listen(8443, SERVER_ADDRESS);
  scope.after(() => server.close());
}

export async function startTestbed(scope: Scope, browserHostCount: number): Promise<Testbed> {
  const directory = createTemporaryDirectory();
  const [certificatePath, keyPath] = [join(directory, 'certificate.pem'), join(directory, 'key.pem')];
  const subject = ['-subj', '/CN=testbed', '-addext', `subjectAltName=IP:${SERVER_ADDRESS}`];
  execFileSync('openssl', ['req', '-x509', '-newkey', 'ec', '-pkeyopt', 'ec_paramgen_curve:P-256', '-nodes', ...subject, '-keyout', keyPath, '-out', certificatePath], { stdio: 'ignore' });
  const tls = { key: readFileSync(keyPath), cert: readFileSync(certificatePath) };
  // A build during the run must not change the peers that start later.
  const [routerPath, leafPath] = [buildRouterProgram(), join(directory, 'fetchmesh')];
  copyFileSync(CLI_PATH, leafPath);
  const peerCount = ROUTER_COUNT + LEAF_COUNT;
  const links = Array.from({ length: peerCount + browserHostCount }, (_, index) => (index < peerCount ? { uploadBitRate: 1e7, downloadBitRate: 1e9 } : { uploadBitRate: 1e6, downloadBitRate: 1e7 }));
  const hostPrefixes = await startNetwork(scope, links);

  const provider = await startPriceProvider(scope, FEED_COUNT, PROVIDER_URL);
  serveProvider(scope, tls, provider.url);
  const tracker = startProcess(scope, CLI_PATH, ['tracker', '--listen', `${SERVER_ADDRESS}:9443`, '--tls-cert', certificatePath, '--tls-key', keyPath, '--stun-listen', ':3478', '--turn-address', SERVER_ADDRESS]);
  const options = { namespace: 'visitor-cost', trackers: [(await tracker.waitForOutput(/^wss:\S+/))[0]], iceServers: [{ urls: `stun:${SERVER_ADDRESS}:3478` }] };
  const publishFile = serveSite(scope, tls);

  const startPeer = (index: number): ManagedProcess => {
    const watched = Array.from({ length: PEER_FEED_COUNT }, (_, offset) => provider.sources[(4 * index + 7 * offset) % FEED_COUNT]);
    const configPath = join(createTemporaryDirectory(), 'peer.json');
    writeFileSync(configPath, JSON.stringify({ ...options, feeds: watched, stateDirectory: 'state' }));
    const command = [...(hostPrefixes[index] ?? []), index < ROUTER_COUNT ? routerPath : leafPath, 'peer', configPath];
    return startProcess(scope, 'env', [`SSL_CERT_FILE=${certificatePath}`, 'GOMAXPROCS=1', ...command]);
  };
  const peers: ManagedProcess[] = [];
  for (let index = 0; index < peerCount; index++) {
    peers.push(startPeer(index));
    await sleep(index === 0 ? 4000 : index === ROUTER_COUNT - 1 ? 15_000 : 300);
  }
  await sleep(20_000);
  let replacementCount = 0;
  const churnTimer = setInterval(() => {
    const index = ROUTER_COUNT + (replacementCount++ % REPLACED_LEAF_COUNT);
    peers[index]?.sendSignal('SIGTERM');
    peers[index] = startPeer(index);
  }, CHURN_INTERVAL_MS);
  scope.after(() => clearInterval(churnTimer));

  const keyHash = createHash('sha256').update(new X509Certificate(tls.cert).publicKey.export({ type: 'spki', format: 'der' })).digest('base64');
  // Unlike --ignore-certificate-errors, the key's hash leaves the HTTP cache enabled.
  const extraArguments = ['--no-proxy-server', `--ignore-certificate-errors-spki-list=${keyHash}`];
  return {
    options,
    sources: provider.sources,
    iceServersUrl: `https://${SERVER_ADDRESS}:9443/ice-servers`,
    blockUdp: (hostIndex) => void execFileSync('env', [...(hostPrefixes[peerCount + hostIndex] ?? []), 'nft', UDP_FIREWALL]),
    publishFile,
    launchBrowser: (hostIndex, profileDirectory) => launchChromium(scope, { profileDirectory, extraArguments, commandPrefix: hostPrefixes[peerCount + hostIndex], isNetworkInspected: false }),
  };
}
