import type { EventEmitter } from 'node:events';
import type { AddressInfo } from 'node:net';
import Server from 'bittorrent-tracker/server';
import type { Scope } from './scope.ts';

export interface NpmTracker {
  url: string;
  port: number;
  /** Every message that the tracker has received. */
  messages: string[];
  getConnectionCount(): number;
  stop(): void;
}

/** Starts npm's bittorrent-tracker with only its WebSocket endpoint. Port 0 selects a free port. */
export async function startNpmTracker(scope: Scope, requestedPort = 0): Promise<NpmTracker> {
  const server = new Server({ udp: false, http: false, ws: true, stats: false });
  const messages: string[] = [];
  const sockets = new Set<EventEmitter & { terminate(): void }>();
  server.ws.on('connection', (socket: EventEmitter & { terminate(): void }) => {
    sockets.add(socket);
    socket.on('close', () => sockets.delete(socket));
    socket.on('message', (message: Buffer) => messages.push(message.toString()));
  });
  await new Promise<void>((resolve) => server.listen(requestedPort, '127.0.0.1', resolve));
  const { port } = server.http.address() as AddressInfo;
  const stop = (): void => {
    for (const socket of sockets) socket.terminate();
    server.close();
  };
  scope.after(stop);
  return { url: `ws://127.0.0.1:${port}`, port, messages, getConnectionCount: () => sockets.size, stop };
}
