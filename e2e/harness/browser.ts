import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { writeFileSync } from 'node:fs';
import { createServer, type AddressInfo } from 'node:net';
import { join } from 'node:path';
import { fileURLToPath } from 'node:url';
import { getInstalledBrowsers } from '@puppeteer/browsers';
import puppeteer, { type Browser, type BrowserContext, type Page } from 'puppeteer-core';
import { findExecutable, signalProcessGroup, skipIfMissing } from './process.ts';
import { createTemporaryDirectory, type Scope } from './scope.ts';

// The benchmarks are outside the directory that has puppeteer-core.
export type { Browser, Page };

/** The downloads of install-chromium.sh. */
const downloadedBrowsers = await getInstalledBrowsers({
  cacheDir: fileURLToPath(new URL('../node_modules/.browsers', import.meta.url)),
});

export const chromiumPath: string | undefined = findExecutable(
  process.env.CHROMIUM_PATH,
  'chromium',
  'chromium-browser',
  'google-chrome',
  '/Applications/Google Chrome.app/Contents/MacOS/Google Chrome',
  downloadedBrowsers[0]?.executablePath,
);

export const firefoxPath: string | undefined = findExecutable(
  process.env.FIREFOX_PATH,
  'firefox-esr',
  'firefox',
  '/Applications/Firefox.app/Contents/MacOS/firefox',
);

export interface ChromiumOptions {
  /** A profile to reuse. The default is a new one. */
  profileDirectory?: string;
  extraArguments?: string[];
  /** Runs the browser, for example in another network namespace. */
  commandPrefix?: string[];
  /** Default true. DevTools then keeps a copy of every response in the renderer, and reports each request on the main thread. */
  isNetworkInspected?: boolean;
}

/** Returns the path of a program that runs `path` after `commandPrefix`. */
function addCommandPrefix(path: string, commandPrefix: string[] | undefined): string {
  if (!commandPrefix) return path;
  const scriptPath = join(createTemporaryDirectory(), 'browser');
  writeFileSync(scriptPath, `#!/bin/sh\nexec ${commandPrefix.join(' ')} '${path}' "$@"\n`, { mode: 0o755 });
  return scriptPath;
}

/** Returns a port on the loopback address that leads to the same one in the network namespace of `commandPrefix`. */
async function forwardPort(scope: Scope, commandPrefix: string[]): Promise<number> {
  const server = createServer((socket) => {
    const script = `process.stdin.pipe(require('net').connect(${socket.localPort}, '127.0.0.1')).on('close', () => process.exit()).on('error', () => {}).pipe(process.stdout)`;
    const child = spawn('env', [...commandPrefix, process.execPath, '-e', script], { stdio: ['pipe', 'pipe', 'inherit'] });
    socket.on('error', () => child.kill()).pipe(child.stdin.on('error', () => socket.destroy()));
    child.stdout.pipe(socket);
  });
  await once(server.listen(0, '127.0.0.1'), 'listening');
  scope.after(() => server.close());
  return (server.address() as AddressInfo).port;
}

/**
 * Starts a headless Chromium process. Puppeteer's flags that disable background throttling are
 * removed, so every tab but the one in front is hidden and throttled as it is for a user.
 */
export async function launchChromium(scope: Scope, options: ChromiumOptions = {}): Promise<Browser> {
  if (!chromiumPath) throw new Error('Chromium not found: install it, or set CHROMIUM_PATH');
  const browser = await puppeteer.launch({
    executablePath: addCommandPrefix(chromiumPath, options.commandPrefix),
    pipe: options.commandPrefix !== undefined,
    networkEnabled: options.isNetworkInspected ?? true,
    userDataDir: options.profileDirectory ?? createTemporaryDirectory(),
    // A killed Chromium leaves its temporary files behind.
    env: { ...process.env, TMPDIR: createTemporaryDirectory() },
    ignoreDefaultArgs: [
      '--disable-background-timer-throttling',
      '--disable-backgrounding-occluded-windows',
      '--disable-renderer-backgrounding',
    ],
    args: [
      '--disable-gpu',
      '--disable-quic',
      '--disable-component-update',
      // The sandbox cannot start as root, which includes the mapped root of isolate.sh.
      ...(process.getuid?.() === 0 ? ['--no-sandbox'] : []),
      ...(options.extraArguments ?? []),
    ],
  });
  scope.after(() => killBrowser(browser));
  return browser;
}

/** Starts a headless Firefox process with default WebRTC preferences. */
export async function launchFirefox(scope: Scope, { profileDirectory, commandPrefix, preferences }: Pick<ChromiumOptions, 'profileDirectory' | 'commandPrefix'> & { preferences?: Record<string, unknown> } = {}): Promise<Browser> {
  if (!firefoxPath) throw new Error('Firefox not found: install it, or set FIREFOX_PATH');
  const browser = await puppeteer.launch({
    browser: 'firefox',
    executablePath: addCommandPrefix(firefoxPath, commandPrefix),
    debuggingPort: commandPrefix && (await forwardPort(scope, commandPrefix)),
    extraPrefsFirefox: preferences,
    userDataDir: profileDirectory ?? createTemporaryDirectory(),
    timeout: 120_000,
  });
  scope.after(() => killBrowser(browser));
  return browser;
}

export const BROWSERS: readonly (readonly [name: string, launchBrowser: (scope: Scope) => Promise<Browser>, skip: string | false])[] = [
  ['Chromium', launchChromium, false],
  ['Firefox', launchFirefox, skipIfMissing('Firefox', firefoxPath)],
];

/** Ends all processes of a browser as a crash would: no page runs `pagehide`. */
export async function killBrowser(browser: Browser): Promise<void> {
  const child = browser.process();
  if (!child || child.exitCode !== null || child.signalCode !== null) return;
  const exited = once(child, 'exit');
  signalProcessGroup(child.pid, 'SIGKILL');
  await exited;
}

/** Opens a tab in front, without navigating. With FETCHMESH_E2E_VERBOSE set, its console is printed. */
export async function createPage(browser: Browser | BrowserContext): Promise<Page> {
  const page = await browser.newPage();
  page.setDefaultTimeout(60_000);
  // tsx wraps named functions in calls to __name, also inside functions passed to page.evaluate.
  await page.evaluateOnNewDocument('globalThis.__name = (target) => target');
  page.on('pageerror', (error) => console.error(`uncaught error in ${page.url().split('?')[0]}:`, error));
  if (process.env.FETCHMESH_E2E_VERBOSE) page.on('console', (message) => console.error(`console: ${message.text()}`));
  return page;
}

/** Limits a page's HTTP and WebRTC traffic. It must be called once before the page creates its connections. */
export type NetworkEmulator = (conditions: { offline?: boolean; uploadBytesPerSecond?: number }) => Promise<unknown>;

export async function createNetworkEmulator(page: Page): Promise<NetworkEmulator> {
  const session = await page.createCDPSession();
  await session.send('Network.enable');
  return ({ offline = false, uploadBytesPerSecond = 1e9 }) =>
    session.send('Network.emulateNetworkConditions', {
      offline,
      latency: 0,
      downloadThroughput: -1,
      uploadThroughput: uploadBytesPerSecond,
      packetLoss: offline ? 100 : 0,
      packetQueueLength: 100,
    });
}

declare global {
  /** Set by `trackConnections`. */
  var connections: RTCPeerConnection[];
}

/** Makes the page keep every RTCPeerConnection that it creates in `connections`. */
export async function trackConnections(page: Page): Promise<void> {
  await page.evaluateOnNewDocument(() => {
    globalThis.connections = [];
    globalThis.RTCPeerConnection = class extends RTCPeerConnection {
      constructor(configuration?: RTCConfiguration) {
        super(configuration);
        connections.push(this);
      }
    };
  });
}
