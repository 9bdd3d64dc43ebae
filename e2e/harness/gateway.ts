import { request as sendRequest, type IncomingHttpHeaders } from 'node:http';
import { startHttpServer } from './http.ts';
import type { Scope } from './scope.ts';

export interface PaidRequest {
  time: number;
  /** The query parameter `tab`, which names the peer. */
  peerName: string;
  path: string;
  headers: IncomingHttpHeaders;
}

/** A reverse proxy in front of a provider, which attributes every request to a peer. */
export interface Gateway {
  url: string;
  /** Every request but CORS preflights. */
  requests: PaidRequest[];
  /** Withholds the response to the next paid request, and resolves to that request once the provider has answered it. */
  withholdNextResponse(): Promise<PaidRequest>;
}

export async function startGateway(scope: Scope, upstreamUrl: string): Promise<Gateway> {
  const requests: PaidRequest[] = [];
  let pendingInterception: ((request: PaidRequest) => void) | undefined;
  const { url } = await startHttpServer(scope, (request, response) => {
    const target = new URL(request.url ?? '/', upstreamUrl);
    const { method, headers } = request;
    const paid = { time: Date.now(), peerName: target.searchParams.get('tab') ?? '', path: target.pathname, headers };
    let interception: typeof pendingInterception;
    if (method !== 'OPTIONS') {
      requests.push(paid);
      [interception, pendingInterception] = [pendingInterception, undefined];
    }
    const upstream = sendRequest(target, { method, headers }, (reply) => {
      reply.on('error', () => response.destroy());
      if (interception) {
        reply.resume();
        interception(paid);
      } else {
        reply.pipe(response.writeHead(reply.statusCode ?? 502, reply.headers));
      }
    });
    upstream.on('error', () => response.destroy());
    request.pipe(upstream);
  });
  return { url, requests, withholdNextResponse: () => new Promise((resolve) => (pendingInterception = resolve)) };
}
