import { spawn, type ChildProcess } from 'node:child_process';
import { accessSync, constants } from 'node:fs';
import { delimiter, join } from 'node:path';
import { createInterface } from 'node:readline';
import type { Scope } from './scope.ts';
import { waitUntil } from './wait.ts';

const runningProcesses = new Set<ManagedProcess>();
process.prependListener('exit', () => {
  for (const running of runningProcesses) running.sendSignal('SIGKILL');
});
for (const signal of ['SIGINT', 'SIGTERM'] as const) process.once(signal, () => process.exit(1));

/** A child process in its own process group, with its output captured. */
export class ManagedProcess {
  readonly stdoutLines: string[] = [];
  readonly stderrLines: string[] = [];
  readonly exited: Promise<void>;
  private readonly child: ChildProcess;

  constructor(command: string, args: string[]) {
    const child = spawn(command, args, { detached: true, stdio: ['ignore', 'pipe', 'pipe'] });
    this.child = child;
    runningProcesses.add(this);
    createInterface(child.stdout).on('line', (line) => this.stdoutLines.push(line));
    createInterface(child.stderr).on('line', (line) => this.stderrLines.push(line));
    child.on('error', (error) => this.stderrLines.push(error.message));
    this.exited = new Promise((resolve) => {
      child.on('close', () => {
        runningProcesses.delete(this);
        resolve();
      });
    });
  }

  get isRunning(): boolean {
    return runningProcesses.has(this);
  }

  sendSignal(signal: NodeJS.Signals): void {
    if (this.isRunning) signalProcessGroup(this.child.pid, signal);
  }

  /** Ends the process as a crash would: it sends nothing. */
  async kill(): Promise<void> {
    this.sendSignal('SIGKILL');
    await this.exited;
  }

  /** Returns the first match of `pattern` in stdout or stderr. Fails at once if the process ends without one. */
  async waitForOutput(pattern: RegExp): Promise<RegExpExecArray> {
    const getOutput = (): string => [...this.stdoutLines, ...this.stderrLines].join('\n');
    const command = this.child.spawnargs.join(' ');
    await waitUntil(`"${command}" prints ${pattern}`, () => pattern.test(getOutput()) || !this.isRunning);
    const match = pattern.exec(getOutput());
    if (!match) throw new Error(`"${command}" exited without printing ${pattern}:\n${getOutput()}`);
    return match;
  }
}

/** Starts a process that is killed when `scope` ends. */
export function startProcess(scope: Scope, command: string, args: string[]): ManagedProcess {
  const started = new ManagedProcess(command, args);
  scope.after(() => started.kill());
  return started;
}

/** Signals the process group led by `pid`, if it still exists. */
export function signalProcessGroup(pid: number | undefined, signal: NodeJS.Signals): void {
  if (pid === undefined) return;
  try {
    process.kill(-pid, signal);
  } catch (error) {
    if ((error as NodeJS.ErrnoException).code !== 'ESRCH') throw error;
  }
}

/** Returns the first of `candidates`, each a name on PATH or an absolute path, that is executable. */
export function findExecutable(...candidates: (string | undefined)[]): string | undefined {
  const directories = (process.env.PATH ?? '').split(delimiter);
  return candidates
    .filter((candidate) => candidate !== undefined)
    .flatMap((name) => (name.startsWith('/') ? [name] : directories.map((directory) => join(directory, name))))
    .find((path) => {
      try {
        accessSync(path, constants.X_OK);
        return true;
      } catch {
        return false;
      }
    });
}

/** Returns the `skip` option of a test that needs an optional program. With CI set, the test runs and fails. */
export function skipIfMissing(name: string, path: string | undefined): string | false {
  return path || process.env.CI ? false : `${name} is not installed`;
}
