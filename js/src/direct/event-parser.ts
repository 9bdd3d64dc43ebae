import { MAX_MESSAGE_BYTES } from '../stream-socket.ts';

/** Each character is at least one byte, so text of this length is oversized. */
const MAX_TEXT_LENGTH = MAX_MESSAGE_BYTES + 'data: '.length + 1;

/** `type` is empty for the default one, "message". */
export interface ServerEvent {
  type: string;
  data: Uint8Array;
}

/** Splits a `text/event-stream` body into its events, like internal/provider/event_stream.go. An oversized event is cut. */
export class EventParser {
  private readonly decoder = new TextDecoder();
  private line = '';
  private type = '';
  private data: string | undefined;
  /** Set if the last chunk ended with CR, whose LF may start the next. */
  private followsCarriageReturn = false;

  /** Returns the events that `chunk` completes. */
  parseChunk(chunk: Uint8Array): ServerEvent[] {
    const text = this.decoder.decode(chunk, { stream: true });
    const [first = '', ...remainder] = (this.followsCarriageReturn ? text.replace(/^\n/, '') : text).split(/\r\n?|\n/);
    const lines = [this.line.length < MAX_TEXT_LENGTH ? this.line + first : this.line, ...remainder];
    const events: ServerEvent[] = [];
    this.followsCarriageReturn = text.endsWith('\r');
    this.line = lines.pop() ?? '';
    for (const line of lines) {
      const [prefix] = /^data(?:: ?|$)/.exec(line) ?? [];
      if (prefix !== undefined && (this.data?.length ?? 0) < MAX_TEXT_LENGTH) this.data = (this.data === undefined ? '' : `${this.data}\n`) + line.slice(prefix.length);
      const [typePrefix] = /^event(?:: ?|$)/.exec(line) ?? [];
      if (typePrefix !== undefined) this.type = line.slice(typePrefix.length);
      if (line !== '') continue;
      if (this.data !== undefined) events.push({ type: this.type === 'message' ? '' : this.type, data: new TextEncoder().encode(this.data) });
      [this.type, this.data] = ['', undefined];
    }
    return events;
  }
}
