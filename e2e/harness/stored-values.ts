// The database of displayed values as a fixture: the sources that fill it, and its export and import.
import { text } from 'node:stream/consumers';
import type { Page } from 'puppeteer-core';
import { encodeChainState } from '../../js/test/chain-state.ts';
import type { PageConfig, SourceDocument } from '../page/types.ts';
import { startHttpServer } from './http.ts';
import type { Scope } from './scope.ts';

/** A whole IndexedDB database with one object store. In `rows`, a bigint is `{ bigint }` and a Uint8Array is `{ bytes }`. */
export interface DatabaseDump {
  name: string;
  version: number;
  storeName: string;
  indexes: [name: string, keyPath: string][];
  rows: [key: IDBValidKey, value: Record<string, unknown>][];
  /** The items of localStorage, which has a second copy of each floor since 6a2397b. */
  localItems?: [key: string, value: string][];
  /** The Workers' logs in base64, which have the mesh's last values since 7296ca5c. */
  logFiles?: string[];
}

export interface FixtureProvider {
  /** The version and the HTTP status with which the provider answers. */
  version: number;
  status: number;
  /** Returns the query of the test page for all sources, whose keys begin with `keyPrefix`. `owner` is that of the private source. */
  buildQuery(trackerUrl: string, keyPrefix: string, mode: 'mesh' | 'direct', owner?: string): URLSearchParams;
}

export const FIXTURE_VERSION = 500;
export const FIXTURE_SOURCE_NAMES = ['price', 'private', 'block'] as const;

/**
 * Starts a provider of a price and of Ethereum blocks. A version has one content and one time, which is in the past.
 * After 0.1.0 a stored key depends on the URL, so `endpointGroup` must replace this provider's random port.
 */
export async function startFixtureProvider(scope: Scope, endpointGroup?: string): Promise<FixtureProvider> {
  const { url } = await startHttpServer(scope, async (request, response) => {
    const isChainCheck = (await text(request)).includes('eth_call');
    const { version, status } = provider;
    const [number, timestamp] = [version, 1_700_000_000 + version].map((value) => `0x${value.toString(16)}`);
    const [hash, parentHash] = [version, version - 1].map((value) => `0x${value.toString(16).padStart(64, '0')}`);
    const result = isChainCheck ? encodeChainState(version, Number(timestamp), 1) : { number, timestamp, hash, parentHash };
    response.writeHead(status, { 'access-control-allow-origin': '*', 'access-control-allow-headers': '*' });
    response.end(JSON.stringify(request.url === '/rpc' ? { jsonrpc: '2.0', id: 1, result } : { version, price: version / 4 }));
  });
  const provider: FixtureProvider = {
    version: FIXTURE_VERSION,
    status: 200,
    buildQuery(trackerUrl, keyPrefix, mode, owner) {
      const common = { scope: 'public', trust: 'trustPeers', endpointGroup, timing: { mode: 'sampled', periodMs: 1000 } } as const;
      const price = { ...common, kind: 'http', url: `${url}/price`, response: { version: 'version', content: 'price' } } as const;
      const sources: SourceDocument[] = [
        { ...price, key: `${keyPrefix}/price` },
        { ...price, key: `${keyPrefix}/private`, scope: 'private', ...(owner && { owner }) },
        { ...common, kind: 'ethereum', key: `${keyPrefix}/block`, query: 'block', chainId: 1, url: `${url}/rpc` },
      ];
      const config: PageConfig = { options: { namespace: 'fixture', trackers: [trackerUrl], mode }, sources };
      return new URLSearchParams({ config: JSON.stringify(config) });
    },
  };
  return provider;
}

export function exportDatabase(page: Page, name: string): Promise<DatabaseDump> {
  return page.evaluate(async (name) => {
    const wait = <T>(request: IDBRequest<T>): Promise<T> => new Promise((resolve) => (request.onsuccess = () => resolve(request.result)));
    const encode = (value: unknown): unknown =>
      typeof value === 'bigint' ? { bigint: String(value) } : value instanceof Uint8Array ? { bytes: btoa(String.fromCharCode(...value)) } : (value ?? null);
    const database = await wait(indexedDB.open(name));
    const [storeName = ''] = database.objectStoreNames;
    const store = database.transaction(storeName).objectStore(storeName);
    const indexes = [...store.indexNames].map((index): [string, string] => [index, String(store.index(index).keyPath)]);
    const [keys, values] = await Promise.all([wait(store.getAllKeys()), wait(store.getAll())]);
    const rows = keys.map((key, index): DatabaseDump['rows'][0] => [key, Object.fromEntries(Object.entries(values[index]).map(([field, value]) => [field, encode(value)]))]);
    const logFiles: string[] = [];
    for await (const file of (await (await navigator.storage.getDirectory()).getDirectoryHandle(name, { create: true })).values()) {
      logFiles.push(btoa(String.fromCharCode(...new Uint8Array(await (await (file as FileSystemFileHandle).getFile()).arrayBuffer()))));
    }
    return { name, version: database.version, storeName, indexes, rows, localItems: Object.entries<string>(localStorage).sort(), logFiles };
  }, name);
}

export function importDatabase(page: Page, dump: DatabaseDump): Promise<void> {
  return page.evaluate(async ({ name, version, storeName, indexes, rows, localItems = [], logFiles = [] }) => {
    for (const item of localItems) localStorage.setItem(...item);
    const decode = (value: unknown): unknown => {
      const { bigint, bytes } = (value ?? {}) as { bigint?: string; bytes?: string };
      return bigint ? BigInt(bigint) : bytes ? Uint8Array.from(atob(bytes), (character) => character.charCodeAt(0)) : (value ?? undefined);
    };
    for (const [index, bytes] of logFiles.entries()) {
      const directory = await (await navigator.storage.getDirectory()).getDirectoryHandle(name, { create: true });
      const writer = await (await directory.getFileHandle(String(index), { create: true })).createWritable();
      await writer.write(decode({ bytes }) as Uint8Array<ArrayBuffer>);
      await writer.close();
    }
    const request = indexedDB.open(name, version);
    request.onupgradeneeded = () => {
      const store = request.result.createObjectStore(storeName);
      for (const index of indexes) store.createIndex(...index);
      for (const [key, row] of rows) store.put(Object.fromEntries(Object.entries(row).map(([field, value]) => [field, decode(value)])), key);
    };
    return new Promise<void>((resolve) => (request.onsuccess = () => resolve(request.result.close())));
  }, dump);
}
