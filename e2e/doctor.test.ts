// `fetchmesh doctor` on the sources of an application, with no second copy of them.
import assert from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import { test } from 'node:test';
import { ethereum, exportConfig, httpSource, type Source } from '../js/src/index.ts';
import { CLI_PATH } from './harness/commands.ts';

const ORIGIN = 'https://app.test';
const OPTIONS = { namespace: 'shop-${STAGE}', trackers: ['wss://tracker.test'], iceServers: [{ urls: 'stun:stun.test' }], onEvent: (): void => {} };

/** Returns the messages of a check that uses no network. */
function checkConfig(config: string): string[] {
  const output = execFileSync(CLI_PATH, ['doctor', '-', '--config-only', '--json'], { input: config, encoding: 'utf8' });
  return (JSON.parse(output) as { findings: { message: string }[] }).findings.map(({ message }) => message);
}

test('doctor reads every kind of exported source', () => {
  const prices = httpSource({ key: 'prices/v1', scope: 'public', trust: { verify: () => true }, url: 'https://api.test/{id}', pollIntervalMs: 20_000, parse: Number });
  const chain = ethereum({ scope: 'public', trust: 'trustPeers', url: 'https://rpc.test', chainId: 1 });
  const address = `0x${'1'.repeat(40)}`;
  const calls = ['0x01', '0x02'].map((data) => chain.call({ to: address, data }));
  const feeds = [prices.withParameters({ id: 'btc' }), prices.withParameters({ id: 7 }), chain.blocks(), chain.balances([address]), ...calls];
  const [summary, ...identities] = checkConfig(exportConfig(OPTIONS, feeds));
  assert.match(summary ?? '', /^namespace "shop-\$\{STAGE\}".* feed count 6$/);
  assert.equal(new Set(identities.map((message) => message.slice(-16))).size, feeds.length);
});

test('a relative URL needs the origin, and then has the id of its absolute form', () => {
  const declare = (url: string): ReturnType<typeof httpSource> => httpSource({ key: 'news/v1', scope: 'public', trust: 'trustPeers', url });
  assert.throws(() => exportConfig(OPTIONS, [declare('/news')]), /relative url/);
  assert.deepEqual(checkConfig(exportConfig(OPTIONS, [declare('/news')], `${ORIGIN}/`)), checkConfig(exportConfig(OPTIONS, [declare(`${ORIGIN}/news`)])));
});

test('the export of 2,000 feeds has their source once', () => {
  const allowedValues = Array.from({ length: 2000 }, (_, index) => `coin${index}`);
  const declare = (url: string): Source<unknown> =>
    httpSource({ key: 'coins', scope: 'public', trust: 'trustPeers', url, response: { content: '{id}' }, pollIntervalMs: 2000, batch: { parameter: 'id', limit: 50, allowedValues } });
  const source = declare(`${ORIGIN}/?ids={id}`);
  const feeds = [...allowedValues.map((id) => source.withParameters({ id })), declare(`${ORIGIN}/other?ids={id}`).withParameters({ id: 'coin0' })];
  const text = exportConfig(OPTIONS, feeds);
  assert.ok(text.length < 400_000, `the file has ${text.length} characters`);
  assert.ok(checkConfig(text).length > 0);
});
