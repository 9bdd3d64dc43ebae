// The CPU time and the memory of a browser, from Linux's /proc.
import { readdirSync, readFileSync } from 'node:fs';

export interface ProcessCost {
  /** The CPU time of each running thread, by "process type/thread name/thread id". Time that other processes take does not count. */
  cpuMs: Map<string, number>;
  /** Anonymous and shared memory by process type, each page counted once. */
  megabytes: Map<string, number>;
}

export const sumValues = (values: Map<string, number>): number => [...values.values()].reduce((sum, value) => sum + value, 0);

export function readProcessGroup(group: number): ProcessCost {
  const cost: ProcessCost = { cpuMs: new Map(), megabytes: new Map() };
  for (const pid of readdirSync('/proc').filter((name) => /^\d+$/.test(name))) {
    const readFile = (path: string): string => readFileSync(`/proc/${pid}/${path}`, 'utf8');
    try {
      if (Number(readFile('stat').replace(/^.*\) /s, '').split(' ')[2]) !== group) continue;
      const type = (/utility-sub-type=(\w+)/.exec(readFile('cmdline')) ?? /--type=([\w-]+)/.exec(readFile('cmdline')))?.[1] ?? 'browser';
      for (const [, kibibytes] of readFile('smaps_rollup').matchAll(/^Pss_(?:Anon|Shmem): +(\d+)/gm)) {
        cost.megabytes.set(type, (cost.megabytes.get(type) ?? 0) + (Number(kibibytes) * 1024) / 1e6);
      }
      for (const thread of readdirSync(`/proc/${pid}/task`)) {
        const name = thread === pid ? 'main' : readFile(`task/${thread}/comm`).trim();
        cost.cpuMs.set(`${type}/${name}/${thread}`, parseInt(readFile(`task/${thread}/schedstat`)) / 1e6);
      }
    } catch {
      // The process has exited.
    }
  }
  return cost;
}

/** Adds the CPU time between two readings to `totals`, by "process type/thread name". */
export function addCpuTime(totals: Map<string, number>, previous: ProcessCost, current: ProcessCost): void {
  for (const [key, cpuMs] of current.cpuMs) {
    const name = key.replace(/\/\d+$/, '');
    totals.set(name, (totals.get(name) ?? 0) + cpuMs - (previous.cpuMs.get(key) ?? 0));
  }
}
