// The reports on a provider request, used in the Worker and, for a source that needs it, on the main thread.
import { ProviderError } from '../direct/provider-error.ts';
import { toError } from '../errors.ts';
import { readBody } from '../provider-client.ts';
import type { RequestReport } from './messages.ts';

export function describeFailure(request: number, error: unknown): Extract<RequestReport, { type: 'request_failed' }> {
  return { type: 'request_failed', request, message: toError(error).message || 'request failed', ...(error instanceof ProviderError && error.isDivisible && { isOversized: true }) };
}

/** Passes the body to `report` whole or, if `isStream`, by lines that end with an empty one. */
export async function reportResponse(request: number, response: Response, isStream: boolean, report: (report: RequestReport) => void): Promise<void> {
  const { status } = response;
  const lines: string[] = [];
  response.headers.forEach((value, name) => lines.push(name, value));
  const headers = lines.join('\n');
  const isSplit = isStream && status === 200;
  for await (const body of readBody(response, isSplit)) {
    report(isSplit ? { type: 'stream_line', request, headers, line: body } : { type: 'response', request, status, headers, body });
  }
  if (isSplit) report({ type: 'stream_line', request, headers, line: new Uint8Array() });
}
