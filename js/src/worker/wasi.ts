const ERRNO_BADF = 8;
const ERRNO_NOSYS = 52;
const SUBSCRIPTION_BYTES = 48;
const EVENT_BYTES = 32;
/** The module's only environment variable. Its memory never shrinks, so the heap's peak is what it costs. */
const ENVIRONMENT = 'GOGC=25\0';

/**
 * Returns the part of WASI preview 1 that the Go runtime needs in a program with no files: clocks,
 * the environment, randomness and the text of a panic. Any other function fails with ENOSYS.
 */
export function createWasiImports(getMemory: () => ArrayBuffer): WebAssembly.ModuleImports {
  let output = '';
  const getView = (): DataView => new DataView(getMemory());
  const reportListSize = (count: number, size: number) => (countAddress: number, sizeAddress: number): number => {
    getView().setUint32(countAddress, count, true);
    getView().setUint32(sizeAddress, size, true);
    return 0;
  };
  const implemented: WebAssembly.ModuleImports = {
    args_sizes_get: reportListSize(0, 0),
    environ_sizes_get: reportListSize(1, ENVIRONMENT.length),
    environ_get(listAddress: number, textAddress: number): number {
      getView().setUint32(listAddress, textAddress, true);
      new TextEncoder().encodeInto(ENVIRONMENT, new Uint8Array(getMemory(), textAddress, ENVIRONMENT.length));
      return 0;
    },
    sched_yield: () => 0,
    fd_prestat_get: () => ERRNO_BADF,
    clock_time_get(clock: number, _precision: bigint, address: number): number {
      // Go treats a monotonic reading of zero as a failure.
      const milliseconds = clock === 0 ? Date.now() : performance.now() + 1;
      getView().setBigUint64(address, BigInt(Math.round(milliseconds * 1e6)), true);
      return 0;
    },
    random_get(address: number, size: number): number {
      crypto.getRandomValues(new Uint8Array(getMemory(), address, size));
      return 0;
    },
    // A Worker must not block, so every timeout of the runtime expires at once.
    poll_oneoff(subscriptions: number, events: number, count: number, countAddress: number): number {
      const view = getView();
      new Uint8Array(getMemory(), events, count * EVENT_BYTES).fill(0);
      for (let index = 0; index < count; index++) {
        view.setBigUint64(events + index * EVENT_BYTES, view.getBigUint64(subscriptions + index * SUBSCRIPTION_BYTES, true), true);
      }
      view.setUint32(countAddress, count, true);
      return 0;
    },
    fd_write(_descriptor: number, vectors: number, count: number, sizeAddress: number): number {
      const view = getView();
      let totalSize = 0;
      for (let vector = vectors; vector < vectors + 8 * count; vector += 8) {
        const size = view.getUint32(vector + 4, true);
        if (output.length < 4096) output += new TextDecoder().decode(new Uint8Array(getMemory(), view.getUint32(vector, true), size));
        totalSize += size;
      }
      view.setUint32(sizeAddress, totalSize, true);
      return 0;
    },
    proc_exit(code: number): never {
      throw new Error(`exit code ${code}: ${output}`);
    },
  };
  return new Proxy(implemented, { get: (target, name: string) => target[name] ?? (() => ERRNO_NOSYS) });
}
