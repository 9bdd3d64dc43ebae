import { randomBytes } from 'node:crypto';
import { createSocket } from 'node:dgram';
import { join } from 'node:path';
import { findExecutable, startProcess } from './process.ts';
import { createTemporaryDirectory, type Scope } from './scope.ts';

export const TURN_USER: { username: string; credential: string } = { username: 'e2e', credential: randomBytes(12).toString('hex') };
export const turnserverPath: string | undefined = findExecutable('turnserver');

/** Starts coturn on `address` and returns its HOST:PORT. */
export async function startCoturnAt(scope: Scope, address: string): Promise<string> {
  // The browsers of other tests hold hundreds of UDP ports, and coturn retries an occupied one for a minute.
  const reservation = createSocket('udp4');
  await new Promise<void>((resolve) => reservation.bind(0, address, resolve));
  const { port } = reservation.address();
  await new Promise<void>((resolve) => reservation.close(resolve));
  const directory = createTemporaryDirectory();
  const coturn = startProcess(scope, turnserverPath ?? 'turnserver', [
    ...['-n', '--no-cli', '--no-tls', '--no-dtls', '--no-tcp', '--relay-threads=1', '--log-file=stdout'],
    ...[`--listening-ip=${address}`, `--relay-ip=${address}`, `--listening-port=${port}`],
    ...['--lt-cred-mech', '--realm=e2e', `--user=${TURN_USER.username}:${TURN_USER.credential}`],
    ...[`--pidfile=${join(directory, 'pid')}`, `--db=${join(directory, 'db')}`],
  ]);
  await coturn.waitForOutput(/Total General servers/);
  return `${address}:${port}`;
}
