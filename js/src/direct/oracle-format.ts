// An oracle's requests and proofs have one implementation, in Go. Direct mode runs it in an instance of the module that has no peer.
import { getCurveUrl, getModuleUrl } from '../asset-urls.ts';
import { toError } from '../errors.ts';
import type { DirectFormat, HttpRequest, Reading } from '../sources/feed-definition.ts';
import type { WasmImports } from '../worker/abi.ts';
import { compileModule } from '../worker/compile-module.ts';
import { CurveLoader } from '../worker/curve-loader.ts';
import { WasmPeer } from '../worker/wasm-peer.ts';
import { readCacheHeaders } from './headers.ts';
import { ProviderError } from './provider-error.ts';

/** The page's instance, which all feeds share so that they share its cache of signatures. */
let instance: Promise<OracleModule> | undefined;

class OracleModule {
  readonly curve = new CurveLoader(getCurveUrl());
  /** What the current call has produced. It stays undefined if the call needs the curve. */
  private output: HttpRequest | Reading | Error | undefined;
  private crash: Error | undefined;
  private readonly peer = new WasmPeer({
    onTimer: () => undefined,
    onCrash: (error) => {
      this.crash = toError(error);
      instance = undefined;
    },
  });

  async instantiate(): Promise<this> {
    const { peer } = this;
    const imports: Partial<WasmImports> = {
      ...this.curve.createImports(peer),
      fetch: (_request, _handle, ...slices) => (this.output = peer.readRequest(slices)),
      deliverRecord: (_handle, _epoch, version, _revision, signedAt, _origin, address, size) => {
        this.output = { version: BigInt.asUintN(64, version), publishedAt: signedAt, asOf: signedAt, content: peer.viewBytes(address, size).slice() };
      },
      failDirect: (address, size, isRejected) => (this.output = new ProviderError(peer.readText(address, size), isRejected ? 'rejected' : 'failed')),
    };
    const url = getModuleUrl();
    try {
      await peer.instantiate(await compileModule(url), new Proxy(imports as WasmImports, { get: (target, name: keyof WasmImports) => target[name] ?? (() => undefined) }));
      return this;
    } catch (cause) {
      instance = undefined;
      throw new Error(`cannot load ${url}: ${toError(cause).message}`, { cause });
    }
  }

  call(name: 'setSigners' | 'buildDirectRequest' | 'verifyDirectResponse', ...byteArguments: (string | Uint8Array)[]): unknown {
    this.output = undefined;
    this.peer.call(name, [], ...byteArguments);
    const output: unknown = this.crash ?? this.output;
    if (output instanceof Error) throw output;
    return output;
  }
}

export class OracleFormat implements DirectFormat {
  private module: OracleModule | undefined;
  private readonly feedArguments: [document: string, parameters: string];

  constructor(document: object, parameters: object) {
    this.feedArguments = [JSON.stringify(document), JSON.stringify(parameters)];
  }

  async prepare(): Promise<void> {
    const module = (this.module = await (instance ??= new OracleModule().instantiate()));
    const error = this.buildRequest() ? undefined : await module.curve.attempt;
    if (error) throw error;
  }

  buildRequest(): HttpRequest {
    return this.module?.call('buildDirectRequest', ...this.feedArguments) as HttpRequest;
  }

  parseResponse(body: Uint8Array, headers: Headers, signers = '{}'): Reading {
    this.module?.call('setSigners', signers);
    return { ...(this.module?.call('verifyDirectResponse', ...this.feedArguments, body) as Reading), ...readCacheHeaders(headers) };
  }
}
