import type { Bytes } from '../engine/messages.ts';
import type { HttpRequest } from '../sources/feed-definition.ts';
import type { WasmCalls, WasmExports, WasmImports } from './abi.ts';
import { createWasiImports } from './wasi.ts';

/** The wall clock gaining this much on the monotonic clock means that the device slept. */
const SLEEP_THRESHOLD_MS = 1000;

const encoder = new TextEncoder();
const decoder = new TextDecoder();

export interface WasmPeerHandlers {
  /** Called with the delay of each timer beyond its due time. */
  onTimer(latenessMs: number): void;
  /** Called when the device has slept, which ends the reference clock of the module. */
  onSleep?(): void;
  /** Called once if the module throws. Later calls are ignored. */
  onCrash(error: unknown): void;
}

/** What the links and the trackers report to. */
export type PeerEvents = Pick<WasmPeer, 'call' | 'receivePacket'>;

/** The WebAssembly module, with its clock and its timer. */
export class WasmPeer {
  private exports!: WasmExports & { [Name in keyof WasmCalls]: (nowMs: number, ...parameters: WasmCalls[Name]) => void };
  private packetAddress = 0;
  private maxPacketBytes = 0;
  private timer: ReturnType<typeof setTimeout> | undefined;
  private timerDueMs = Infinity;
  private clockOffsetMs = Infinity;
  private isStopped = false;
  private readonly handlers: WasmPeerHandlers;

  constructor(handlers: WasmPeerHandlers) {
    this.handlers = handlers;
  }

  async instantiate(module: WebAssembly.Module, imports: WasmImports): Promise<void> {
    const instance = await WebAssembly.instantiate(module, {
      fetchmesh: imports as unknown as WebAssembly.ModuleImports,
      wasi_snapshot_preview1: createWasiImports(() => this.exports.memory.buffer),
    });
    this.exports = instance.exports as unknown as typeof this.exports;
    this.exports._initialize();
    this.packetAddress = this.exports.getPacketAddress();
    this.maxPacketBytes = this.exports.getMaxPacketBytes();
  }

  /** Returns a view that is valid until the next call into the module. */
  viewBytes(address: number, size: number): Bytes {
    return new Uint8Array(this.exports.memory.buffer, address >>> 0, size);
  }

  readText(address: number, size: number): string {
    return decoder.decode(this.viewBytes(address, size));
  }

  /** Reads the slices of the import `fetch`. */
  readRequest(slices: readonly number[]): HttpRequest {
    const [method = '', url = '', headers = '', body] = [0, 2, 4, 6].map((index) => this.readText(slices[index] ?? 0, slices[index + 1] ?? 0));
    const headerPairs = [...headers.matchAll(/(.+)\n(.*)/g)].map(([, name = '', value = '']): [string, string] => [name, value]);
    const [firstUrl = '', ...remainder] = url.split(' ');
    return { method, url: firstUrl, headers: headerPairs, body: body || undefined, ...(remainder.length > 0 && { instanceUrls: [firstUrl, ...remainder.slice(0, -1)] }) };
  }

  /** Returns the time until `timeMs` of the module's clock, less any sleep since the current call began. */
  getRemainingMs(timeMs: number): number {
    return Math.min(timeMs - performance.now(), timeMs + this.clockOffsetMs - Date.now());
  }

  call<Name extends keyof WasmCalls>(name: Name, parameters: WasmCalls[Name], ...byteArguments: (string | Uint8Array)[]): void {
    if (this.isStopped) return;
    const nowMs = performance.now();
    const previousOffsetMs = this.clockOffsetMs;
    this.clockOffsetMs = Date.now() - nowMs;
    try {
      if (this.clockOffsetMs - previousOffsetMs > SLEEP_THRESHOLD_MS) {
        this.exports.handleSleep(nowMs);
        this.handlers.onSleep?.();
      }
      for (const argument of byteArguments) {
        const bytes = typeof argument === 'string' ? encoder.encode(argument) : argument;
        this.viewBytes(this.exports.pushArgument(bytes.length), bytes.length).set(bytes);
      }
      (this.exports[name] as (nowMs: number, ...parameters: unknown[]) => void)(nowMs, ...parameters);
      this.scheduleTimer(this.exports.finishCall());
    } catch (error) {
      this.stop();
      this.handlers.onCrash(error);
    }
  }

  receivePacket(link: number, packet: ArrayBuffer): void {
    if (packet.byteLength > this.maxPacketBytes) return;
    this.viewBytes(this.packetAddress, packet.byteLength).set(new Uint8Array(packet));
    this.call('handlePacket', [link, packet.byteLength]);
  }

  stop(): void {
    this.isStopped = true;
    clearTimeout(this.timer);
  }

  /** A timer that is due before `deadlineMs` is left alone, because an early call is harmless. */
  private scheduleTimer(deadlineMs: number): void {
    if (deadlineMs >= this.timerDueMs) return;
    clearTimeout(this.timer);
    this.timerDueMs = deadlineMs;
    const delayMs = Math.min(Math.max(Math.ceil(deadlineMs - performance.now()), 0), 1000);
    const expectedMs = performance.now() + delayMs;
    this.timer = setTimeout(() => {
      this.timerDueMs = Infinity;
      const latenessMs = performance.now() - expectedMs;
      this.call('handleTimer', []);
      this.handlers.onTimer(latenessMs);
    }, delayMs);
  }
}
