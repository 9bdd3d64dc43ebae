import type { SourceDocument } from '../page/types.ts';
import { startHttpServer } from './http.ts';
import type { Scope } from './scope.ts';

export interface JsonProvider {
  /** An unsigned public source, sampled every `periodMs`, whose version is the member `version`. */
  source: SourceDocument & { kind: 'http' };
  /** The times of all requests but CORS preflights. */
  requestTimes: number[];
}

/** Starts a provider that answers every request with the result of `buildBody`. */
export async function startJsonProvider(scope: Scope, key: string, periodMs: number, buildBody: () => { version: number }): Promise<JsonProvider> {
  const requestTimes: number[] = [];
  const { url } = await startHttpServer(scope, (request, response) => {
    response.writeHead(200, { 'access-control-allow-origin': '*', 'access-control-allow-headers': '*', 'content-type': 'application/json' });
    if (request.method !== 'OPTIONS') requestTimes.push(Date.now());
    response.end(JSON.stringify(buildBody()));
  });
  return {
    requestTimes,
    source: { kind: 'http', key, scope: 'public', trust: 'trustPeers', url: `${url}/`, response: { version: 'version' }, timing: { mode: 'sampled', periodMs } },
  };
}
