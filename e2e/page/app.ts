// The test page: one row per source, and a record of every state and event in `probe`.
import * as fetchmesh from 'fetchmesh';
import type { Feed, MeshEvent, MeshOptions } from 'fetchmesh';
import type { ObservedEvent, ObservedState, PageConfig, SourceDocument } from './types.ts';

// The page also runs on the builds of earlier releases, which refuse unknown options. 0.1.0 lacks `oracle`.
const { createMesh, ethereum, httpSource, oracle } = fetchmesh;

function createFeed(source: SourceDocument): Feed<unknown> {
  if (source.kind === 'http') return httpSource(omitKeys(source, 'kind', 'parameters')).withParameters(source.parameters ?? {});
  if (source.kind === 'oracle') return oracle(omitKeys(source, 'kind', 'id')).withParameters({ id: source.id });
  const endpoint = ethereum(omitKeys(source, 'kind', 'query', 'addresses', 'to', 'data'));
  if (source.query === 'call') return endpoint.call({ to: source.to ?? '', data: source.data ?? '' });
  return source.query === 'block' ? endpoint.blocks() : endpoint.balances(source.addresses ?? []);
}

type OmitEach<T, Key extends PropertyKey> = T extends unknown ? Omit<T, Key> : never;

function omitKeys<T extends object, Key extends keyof T>(object: T, ...keys: Key[]): OmitEach<T, Key> {
  return Object.fromEntries(Object.entries(object).filter(([key]) => !keys.includes(key as Key))) as OmitEach<T, Key>;
}

const config = JSON.parse(new URLSearchParams(location.search).get('config') ?? '') as PageConfig;
const states: ObservedState[] = [];
const events: ObservedEvent[] = [];

function recordEvent(event: MeshEvent): void {
  events.push({
    time: Date.now(),
    type: event.type,
    key: 'key' in event ? event.key : undefined,
    feedId: 'feedId' in event ? event.feedId : undefined,
    version: 'version' in event ? Number(event.version) : undefined,
    hash: 'hash' in event ? event.hash : undefined,
    message: 'error' in event ? event.error?.message : undefined,
  });
}

// These listeners precede those of the mesh, so they see the text that the page had while it was suspended.
const recordPageText = (type: string): number => events.push({ time: Date.now(), type, message: document.body.textContent.trim() });
document.addEventListener('resume', () => recordPageText('resume'));
addEventListener('pageshow', ({ persisted }) => persisted && recordPageText('restored_from_cache'));

const { iceServersUrl, ...options } = config.options;
if (iceServersUrl) options.iceServers = async () => (await (await fetch(iceServersUrl)).json()) as RTCIceServer[];
const { preconnection } = globalThis as Pick<MeshOptions, 'preconnection'>;
const mesh = createMesh({ ...options, ...(preconnection && { preconnection }), onEvent: recordEvent });
for (const source of config.sources) {
  const row = document.body.appendChild(document.createElement('p'));
  row.dataset.key = source.key;
  mesh.subscribe(createFeed(source), ({ status, staleReason, origin, publishedAt, epoch, ...state }) => {
    const content = state.content && new TextDecoder().decode(state.content);
    const version = state.version === undefined ? undefined : Number(state.version);
    const cached = state.cached && { version: Number(state.cached.version), content: new TextDecoder().decode(state.cached.content) };
    states.push({ time: Date.now(), key: source.key, status, staleReason, epoch, version, origin, publishedAt, content, cached });
    row.textContent = `${status.toUpperCase()} ${staleReason ?? ''} ${content ?? cached?.content ?? ''}`;
  });
}
addEventListener('error', ({ message }) => events.push({ time: Date.now(), type: 'uncaught', message }));
addEventListener('unhandledrejection', ({ reason }) => events.push({ time: Date.now(), type: 'uncaught', message: String(reason) }));
globalThis.probe = { mesh, states, events, config, createMesh, createFeed };
