import { execFile } from 'node:child_process';
import { join } from 'node:path';
import { promisify } from 'node:util';
import { CLI_PATH, type RunningCommand } from './commands.ts';
import { startProcess } from './process.ts';
import { createTemporaryDirectory, type Scope } from './scope.ts';

export async function makeSigningKey(): Promise<{ path: string; publicKey: string }> {
  const path = join(createTemporaryDirectory(), 'signing-key.pem');
  return { path, publicKey: (await promisify(execFile)(CLI_PATH, ['proxy', 'keygen', path])).stdout.trim() };
}

export async function startSigningProxy(scope: Scope, configPath: string, keyPath: string, address = '127.0.0.1:0'): Promise<RunningCommand> {
  const started = startProcess(scope, CLI_PATH, ['proxy', configPath, '--signing-key', keyPath, '--listen', address]);
  return { url: (await started.waitForOutput(/^http:\S+/))[0], process: started };
}
