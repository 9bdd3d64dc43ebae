// The requests and proofs of oracles and of the signing proxy have one implementation, in Go. Direct mode runs it in an instance of the module that has no peer.
import { getCurveUrl, getModuleUrl, type AssetOptions } from '../asset-urls.ts';
import { toError } from '../errors.ts';
import type { BatchFormat, DirectFormat, HttpRequest, Reading, StreamFormat } from '../sources/feed-definition.ts';
import type { WasmImports } from '../worker/abi.ts';
import { compileModule } from '../worker/compile-module.ts';
import { CurveLoader } from '../worker/curve-loader.ts';
import { WasmPeer } from '../worker/wasm-peer.ts';
import { readCacheHeaders } from './headers.ts';
import { ProviderError } from './provider-error.ts';

/** The page's instance, which all feeds share so that they share its cache of signatures. */
let instance: Promise<VerifierModule> | undefined;

class VerifierModule {
  readonly curve: CurveLoader;
  /** What the current call has produced. It stays empty if the call needs the curve. */
  private outputs: (HttpRequest | Reading | ProviderError)[] = [];
  private crash: Error | undefined;
  private readonly peer = new WasmPeer({
    onTimer: () => undefined,
    onCrash: (error) => {
      this.crash = toError(error);
      instance = undefined;
    },
  });

  constructor(curveUrl: string) {
    this.curve = new CurveLoader(curveUrl);
  }

  async instantiate(url: string): Promise<this> {
    const { peer } = this;
    const imports: Partial<WasmImports> = {
      ...this.curve.createImports(peer),
      fetch: (_request, _handle, ...slices) => this.outputs.push(peer.readRequest(slices)),
      deliverReading: (version, publishedAt, asOf, nextAt, date, hasAge, ageMs, ageBoundMs, lagMs, ...content) => {
        const times = Object.entries({ publishedAt, asOf, nextAt, date, ageBoundMs, lagMs }).filter(([, value]) => value !== 0);
        this.outputs.push({ version: BigInt.asUintN(64, version), ...Object.fromEntries(times), ...(hasAge && { ageMs }), content: peer.viewBytes(...content).slice() });
      },
      failDirect: (address, size, isRejected) => this.outputs.push(new ProviderError(peer.readText(address, size), isRejected ? 'rejected' : 'failed')),
    };
    try {
      // Only a peer calls the other imports.
      await peer.instantiate(await compileModule(url), new Proxy(imports as WasmImports, { get: (target, name): unknown => Reflect.get(target, name) ?? (() => undefined) }));
      return this;
    } catch (cause) {
      instance = undefined;
      throw new Error(`cannot load ${url}: ${toError(cause).message}`, { cause });
    }
  }

  call(name: 'setSigners' | 'buildDirectRequest' | 'verifyDirectResponse', ...byteArguments: (string | Uint8Array)[]): unknown[] {
    this.outputs = [];
    this.peer.call(name, [], ...byteArguments);
    if (this.crash) throw this.crash;
    return this.outputs;
  }
}

export class VerifiedFormat implements DirectFormat {
  readonly batch: BatchFormat | undefined;
  readonly stream: StreamFormat | undefined;
  private module: VerifierModule | undefined;
  private readonly document: string;
  private readonly parameters: string;

  /** The feeds with the same `batch.key` may differ in their parameters, or in the calls of their documents. */
  constructor(document: object, parameters: object, batch: Pick<BatchFormat, 'key' | 'weight'> | undefined) {
    this.document = JSON.stringify(document);
    this.parameters = JSON.stringify(parameters);
    this.batch = batch && {
      key: batch.key,
      weight: batch.weight,
      buildRequest: (formats) => this.buildBatchRequest(formats as VerifiedFormat[]),
      parseResponse: (formats, ...response) => this.parseBatchResponse(formats as VerifiedFormat[], ...response),
    };
    this.stream = 'stream' in document && document.stream === true ? this.createStream() : undefined;
  }

  async prepare(assets: AssetOptions): Promise<void> {
    const module = (this.module = await (instance ??= new VerifierModule(getCurveUrl(assets)).instantiate(getModuleUrl(assets))));
    const error = this.buildRequest() ? undefined : await module.curve.attempt;
    if (error) throw error;
  }

  buildRequest(): HttpRequest {
    return this.buildBatchRequest([this]);
  }

  parseResponse(body: Uint8Array, headers: Headers, signers?: string): Reading {
    return this.parseBatchResponse([this], body, headers, signers)(0);
  }

  /** Returns each feed's document, or "" for that of its predecessor, and its parameters. */
  private static listArguments(formats: VerifiedFormat[]): string[] {
    return formats.flatMap(({ document, parameters }, index) => [document === formats[index - 1]?.document ? '' : document, parameters]);
  }

  /** The module gives the subscription of a WebSocket as the body of its request, and a result for each feed or for none. */
  private createStream(): StreamFormat {
    return {
      hasTimes: true,
      listOpeningMessages: () => [],
      listSubscriptions: (formats) => [this.buildBatchRequest(formats as VerifiedFormat[]).body ?? []].flat(),
      parseMessage: (formats, data, signers) => ({ items: this.verifyBody(formats as VerifiedFormat[], data, signers).map((outcome, index) => ({ index, outcome })) }),
    };
  }

  private verifyBody(formats: VerifiedFormat[], body: Uint8Array, signers = '{}', date = ''): (Reading | ProviderError)[] {
    this.module?.call('setSigners', signers);
    return (this.module?.call('verifyDirectResponse', ...VerifiedFormat.listArguments(formats), date, body) ?? []) as (Reading | ProviderError)[];
  }

  private buildBatchRequest(formats: VerifiedFormat[]): HttpRequest {
    const [output] = this.module?.call('buildDirectRequest', ...VerifiedFormat.listArguments(formats)) ?? [];
    // The cause may be one feed's id.
    if (output instanceof ProviderError) throw new ProviderError(output.message, output.kind, 0, true);
    return output as HttpRequest;
  }

  private parseBatchResponse(formats: VerifiedFormat[], body: Uint8Array, headers: Headers, signers?: string): (index: number) => Reading {
    const outputs = this.verifyBody(formats, body, signers, headers.get('Date') ?? '');
    // The module gives the Date, and the age that a proxy's body states, which are the provider's.
    const cache = readCacheHeaders(headers);
    delete cache.date;
    return (index) => {
      if (outputs[index] instanceof Error) throw outputs[index];
      return { ...cache, ...(outputs[index] as Reading) };
    };
  }
}
