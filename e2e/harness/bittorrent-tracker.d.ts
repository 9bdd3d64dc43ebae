declare module 'bittorrent-tracker/server' {
  import type { EventEmitter } from 'node:events';
  import type { Server as HttpServer } from 'node:http';

  export default class Server extends EventEmitter {
    constructor(options: { udp: boolean; http: boolean; ws: boolean; stats: boolean });
    http: HttpServer;
    ws: EventEmitter;
    listen(port: number, hostname: string, onListening: () => void): void;
    close(): void;
  }
}
