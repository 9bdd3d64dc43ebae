import { afterEach, beforeEach, expect, test, vi } from 'vitest';
import { IceServers } from '../src/engine/ice-servers.ts';

const buildServers = (credential: string): RTCIceServer[] => [{ urls: ['stun:relay.test', 'turn:relay.test'], username: 'user', credential }, { urls: 'TURNS:relay.test', username: 'user', credential }];
const STUN_ONLY = [{ urls: ['stun:relay.test'] }];

beforeEach(() => void vi.useFakeTimers({ toFake: ['setTimeout', 'clearTimeout', 'performance'] }));
afterEach(() => vi.useRealTimers());

test('a connection has the TURN servers only if it may use them, or if the policy leaves no other path', async () => {
  const iceServers = buildServers('a');
  const servers = new IceServers({ iceServers }, vi.fn());
  expect([(await servers.getConfiguration(false)).iceServers, (await servers.getConfiguration(true)).iceServers]).toEqual([STUN_ONLY, iceServers]);
  expect(await new IceServers({ iceServers, iceTransportPolicy: 'relay' }, vi.fn()).getConfiguration(false)).toEqual({ iceServers, iceTransportPolicy: 'relay' });
});

test('a TURN server on UDP stands for a missing STUN server', async () => {
  const servers = new IceServers({ iceServers: [{ urls: ['turn:a.test:3478', 'turn:b.test?transport=udp', 'turn:c.test?transport=tcp', 'turns:d.test'] }] }, vi.fn());
  expect((await servers.getConfiguration(false)).iceServers).toEqual([{ urls: ['stun:a.test:3478', 'stun:b.test'] }]);
});

test('a function is called at the start, and again only for TURN with a result that is over 30 s old', async () => {
  let callCount = 0;
  const servers = new IceServers({ iceServers: () => Promise.resolve(buildServers(String(++callCount))) }, vi.fn());
  expect((await servers.getConfiguration(true)).iceServers).toEqual(buildServers('1'));
  await vi.advanceTimersByTimeAsync(30_000);
  expect([(await servers.getConfiguration(false)).iceServers, callCount]).toEqual([STUN_ONLY, 1]);
  expect((await servers.getConfiguration(true)).iceServers).toEqual(buildServers('2'));
});

test.for([
  ['rejects', () => Promise.reject(new Error('HTTP 503')), 'iceServers failed: HTTP 503'],
  ['returns another type', () => ({ iceServers: [] }), 'iceServers failed: its result is no array of RTCIceServer'],
] as const)('a function that %s gives an error, and is called again', async ([, fail, message]) => {
  const [iceServers, onError] = [vi.fn().mockImplementationOnce(fail).mockReturnValue(buildServers('a')), vi.fn()];
  const servers = new IceServers({ iceServers }, onError);
  expect((await servers.getConfiguration(false)).iceServers).toEqual([]);
  expect(onError.mock.calls).toMatchObject([[{ message }]]);
  await vi.advanceTimersByTimeAsync(3000);
  expect((await servers.getConfiguration(false)).iceServers).toEqual(STUN_ONLY);
});

test('a function that hangs delays a connection by 3 s', async () => {
  const configuration = new IceServers({ iceServers: () => new Promise(() => undefined) }, vi.fn()).getConfiguration(false);
  await vi.advanceTimersByTimeAsync(3000);
  expect((await configuration).iceServers).toEqual([]);
});
