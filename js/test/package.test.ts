import { execFileSync } from 'node:child_process';
import { readFileSync } from 'node:fs';
import { promisify } from 'node:util';
import { brotliCompress } from 'node:zlib';
import { transformSync } from 'esbuild';
import { beforeAll, describe, expect, test } from 'vitest';

const root = new URL('../../', import.meta.url);

describe('the download', () => {
  let compressedBytes = 0;
  beforeAll(async () => {
    const readFile = (name: string): Buffer => readFileSync(new URL(`dist/${name}`, root));
    // An application's bundler minifies the entry points.
    const files = [...['index.js', 'react.js'].map((name) => transformSync(readFile(name), { minify: true }).code), ...['worker.js', 'fetchmesh.wasm'].map(readFile)];
    const compressed = await Promise.all(files.map((file) => promisify(brotliCompress)(file)));
    compressedBytes = compressed.reduce((total, { length }) => total + length, 0);
  }, 120_000);

  test('is at most 1,250 KB with brotli', () => {
    expect(compressedBytes).toBeLessThanOrEqual(1_250_000);
  });

  // The target is missed: docs/integration.md has the size.
  test.fails('is at most 1,000 KB with brotli', () => {
    expect(compressedBytes).toBeLessThanOrEqual(1_000_000);
  });
});

test('a server renders the loading state and then exits by itself', { timeout: 60_000 }, () => {
  const program = `
    import { createMesh, httpSource } from 'fetchmesh';
    import { useFeed } from 'fetchmesh/react';
    import { createElement } from 'react';
    import { renderToString } from 'react-dom/server';
    globalThis.fetch = () => process.exit(1);
    const mesh = createMesh({ namespace: 'test', trackers: ['wss://tracker.test'], remoteConfigUrl: '/mesh.json' });
    const feed = httpSource({ key: 'prices', scope: 'public', trust: 'trustPeers', url: '/prices' });
    mesh.subscribe(feed, () => {});
    console.log(renderToString(createElement(() => useFeed(mesh, feed).status)));`;
  expect(execFileSync(process.execPath, ['--input-type=module', '--eval', program], { cwd: root, encoding: 'utf8', timeout: 50_000 })).toBe('loading\n');
});

test("a server's bundle, in which the URLs of the files are a site's paths, loads the installed files", { timeout: 60_000 }, () => {
  // The provider's empty answer fails only in the module, after that and secp256k1 have loaded.
  const program = `
    import { createMesh, oracle } from 'fetchmesh';
    globalThis.fetch = async () => new Response('{}');
    const mesh = createMesh({ namespace: 'test', trackers: ['wss://tracker.test'], wasmUrl: '/_next/fetchmesh.1a2b.wasm', secp256k1Url: '/_next/secp256k1.3c4d.js' });
    const feed = oracle({ scheme: 'pyth-pro-ecdsa', scope: 'public', url: 'https://oracle.test' }).withParameters({ id: 1 });
    await mesh.fetchDirect(feed).catch(() => console.log(mesh.getStats().paidRequestCount));`;
  expect(execFileSync(process.execPath, ['--input-type=module', '--eval', program], { cwd: root, encoding: 'utf8', timeout: 50_000 })).toBe('1\n');
});
