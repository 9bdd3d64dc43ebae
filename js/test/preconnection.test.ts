// @vitest-environment happy-dom
import { beforeEach, expect, test, vi } from 'vitest';
import type { CoreStats } from '../src/engine/messages.ts';
import type { MeshOptions } from '../src/index.ts';
import { advance, events, getWorker, IdleSocket, openMesh, runTasks } from './page.ts';

class FakeConnection extends EventTarget {
  static instances: FakeConnection[] = [];
  signalingState = 'stable';
  isUsed = false;
  readonly configuration: RTCConfiguration | undefined;

  constructor(configuration?: RTCConfiguration) {
    super();
    this.configuration = configuration;
    FakeConnection.instances.push(this);
  }

  createDataChannel = (): object => ({});
  setLocalDescription = (): Promise<never> => new Promise(() => (this.isUsed = true));
  close = (): string => (this.signalingState = 'closed');
}

const iceServers = [{ urls: 'stun:stun.test' }];
const trackers = ['wss://a.test', 'wss://b.test'];
const listStates = (): string[] => FakeConnection.instances.map(({ isUsed, signalingState }) => (signalingState === 'closed' ? 'closed' : isUsed ? 'used' : 'spare'));
const createPreconnection = (url = 'wss://b.test'): MeshOptions['preconnection'] => ({ socket: new WebSocket(url), peerConnections: [new RTCPeerConnection(), new RTCPeerConnection()] });
const openLinks = (...links: number[]): void => getWorker().send(...links.map((link) => ({ type: 'open_link' as const, link, offer: undefined, allowsTurn: false })));

beforeEach(() => {
  FakeConnection.instances = [];
  vi.stubGlobal('RTCPeerConnection', FakeConnection);
});

test("the first attempt uses the page's socket and connections, and the missing ones are started before the Worker runs", async () => {
  const preconnection = createPreconnection();
  Object.assign(IdleSocket.instances[0] ?? {}, { readyState: 1 });
  const mesh = openMesh({ trackers, iceServers, preconnection });
  await runTasks();
  expect(getWorker().received).toMatchObject([{ type: 'start', firstTrackerIndex: 1 }, { type: 'socket_event', event: 'open' }]);
  expect(FakeConnection.instances[2]?.configuration).toMatchObject({ iceCandidatePoolSize: 1 });
  openLinks(1, 2, 3);
  await advance(4000);
  expect([listStates(), IdleSocket.instances.map(({ readyState }) => readyState)]).toEqual([['used', 'used', 'used'], [1]]);
  mesh.close();
  await advance(1000);
  expect([listStates(), IdleSocket.instances[0]?.readyState]).toEqual([['closed', 'closed', 'closed'], 3]);
});

test('a tab without a Worker closes them', async () => {
  openMesh({ trackers, mode: 'direct', preconnection: createPreconnection() });
  await advance(3000);
  expect([listStates(), IdleSocket.instances.map(({ readyState }) => readyState)]).toEqual([['closed', 'closed'], [3]]);
});

test('a socket to another server is an error, and the policy relay admits no connection', async () => {
  openMesh({ trackers, iceServers, iceTransportPolicy: 'relay', preconnection: createPreconnection('wss://other.test') });
  await runTasks();
  expect(events).toMatchObject([{ error: { message: 'preconnection.socket has the URL "wss://other.test/", expected one of trackers' } }]);
  expect([listStates(), IdleSocket.instances.map(({ readyState }) => readyState)]).toEqual([['closed', 'closed'], [3, 0]]);
});

test('only a router keeps a spare connection, and renews it', async () => {
  openMesh({ iceServers });
  await advance(1);
  getWorker().isHung = true;
  const reportRole = (isRouter: boolean): Promise<void> => (getWorker().onmessage?.({ data: [{ type: 'stats', stats: { isRouter } as CoreStats }] }), advance(1000));
  FakeConnection.instances = FakeConnection.instances.filter(({ signalingState }) => signalingState !== 'closed');
  expect(listStates()).toEqual([]);
  for (let second = 0; second <= 60; second++) await reportRole(true);
  expect(listStates()).toEqual(['closed', 'spare']);
  await reportRole(false);
  expect(listStates()).toEqual(['closed', 'closed']);
});
