import { toError } from '../errors.ts';
import type * as Curve from '../secp256k1.ts';
import type { WasmImports } from './abi.ts';
import type { WasmPeer } from './wasm-peer.ts';

const RETRY_DELAY_MS = 5000;

/** Gives the WebAssembly module secp256k1 and Keccak, from a script that is loaded on first use. */
export class CurveLoader {
  /** Resolves when the latest attempt ends, to its error if it failed. */
  attempt: Promise<Error | undefined> | undefined;
  private curve: typeof Curve | undefined;
  private attemptCount = 0;
  private retryAt = 0;
  private readonly url: string;
  private readonly onAttemptEnd: (error: Error | undefined) => void;

  constructor(url: string, onAttemptEnd: (error: Error | undefined) => void = () => undefined) {
    this.url = url;
    this.onAttemptEnd = onAttemptEnd;
  }

  createImports(peer: WasmPeer): Pick<WasmImports, 'loadCurve' | 'hashKeccak256' | 'recoverAddress'> {
    return {
      loadCurve: () => {
        if (performance.now() >= this.retryAt) this.attempt = this.load();
        return this.curve !== undefined;
      },
      hashKeccak256: (address, size, output) => peer.viewBytes(output, 32).set(this.curve?.hashKeccak256(peer.viewBytes(address, size)) ?? []),
      recoverAddress: (digest, signature, output) => {
        const signer = this.curve?.recoverAddress(peer.viewBytes(digest, 32), peer.viewBytes(signature, 65));
        if (signer) peer.viewBytes(output, 20).set(signer);
        return signer !== undefined;
      },
    };
  }

  private async load(): Promise<Error | undefined> {
    let error: Error | undefined;
    this.retryAt = Infinity;
    try {
      // A browser remembers a failed import by its URL.
      const url = this.attemptCount++ === 0 ? this.url : `${this.url}#${this.attemptCount}`;
      this.curve = (await import(/* webpackIgnore: true */ /* @vite-ignore */ url)) as typeof Curve;
    } catch (cause) {
      this.retryAt = performance.now() + RETRY_DELAY_MS;
      error = new Error(`cannot load ${this.url}: ${toError(cause).message}`);
    }
    this.onAttemptEnd(error);
    return error;
  }
}
