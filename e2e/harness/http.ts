import { once } from 'node:events';
import { readFile } from 'node:fs/promises';
import { createServer, type RequestListener } from 'node:http';
import type { AddressInfo } from 'node:net';
import { extname, join } from 'node:path';
import type { Scope } from './scope.ts';

export interface HttpServer {
  /** The origin, without a trailing slash. */
  url: string;
  stop(): void;
}

/** Starts an HTTP server on a free loopback port. */
export async function startHttpServer(scope: Scope, listener: RequestListener): Promise<HttpServer> {
  const server = createServer(listener).listen(0, '127.0.0.1');
  await once(server, 'listening');
  const stop = (): void => {
    server.close();
    server.closeAllConnections();
  };
  scope.after(stop);
  return { url: `http://127.0.0.1:${(server.address() as AddressInfo).port}`, stop };
}

export const CONTENT_TYPES: Record<string, string> = {
  '.css': 'text/css',
  '.html': 'text/html; charset=utf-8',
  '.js': 'text/javascript',
  '.json': 'application/json',
  '.wasm': 'application/wasm',
};

/** Serves directories by URL prefix, such as `{ '/dist/': directory }`. The first matching prefix applies. */
export function serveDirectories(
  scope: Scope,
  directories: Record<string, string>,
  headers: Record<string, string> = {},
): Promise<HttpServer> {
  return startHttpServer(scope, (request, response) => {
    // The URL parser resolves ".." segments, so path stays inside its directory.
    const path = new URL(request.url ?? '/', 'http://localhost').pathname.replace(/\/$/, '/index.html');
    const mount = Object.entries(directories).find(([prefix]) => path.startsWith(prefix));
    if (!mount) {
      response.writeHead(404).end();
      return;
    }
    readFile(join(mount[1], decodeURI(path.slice(mount[0].length)))).then(
      (body) => response.writeHead(200, { 'content-type': CONTENT_TYPES[extname(path)] ?? 'text/plain', ...headers }).end(body),
      () => response.writeHead(404).end(),
    );
  });
}
