import { MAX_MESSAGE_BYTES } from '../stream-socket.ts';

/** Each character is at least one byte, so text of this length is oversized. */
const MAX_TEXT_LENGTH = MAX_MESSAGE_BYTES + 'data: '.length + 1;

/** Splits a `text/event-stream` body into the data of its events, like internal/provider/event_stream.go. An oversized event is cut. */
export class EventParser {
  private readonly decoder = new TextDecoder();
  private line = '';
  private data: string | undefined;
  /** Set if the last chunk ended with CR, whose LF may start the next. */
  private followsCarriageReturn = false;

  /** Returns the data of the events that `chunk` completes. */
  parseChunk(chunk: Uint8Array): Uint8Array[] {
    const text = this.decoder.decode(chunk, { stream: true });
    const [first = '', ...remainder] = (this.followsCarriageReturn ? text.replace(/^\n/, '') : text).split(/\r\n?|\n/);
    const lines = [this.line.length < MAX_TEXT_LENGTH ? this.line + first : this.line, ...remainder];
    const events: Uint8Array[] = [];
    this.followsCarriageReturn = text.endsWith('\r');
    this.line = lines.pop() ?? '';
    for (const line of lines) {
      const [prefix] = /^data(?:: ?|$)/.exec(line) ?? [];
      if (prefix !== undefined && (this.data?.length ?? 0) < MAX_TEXT_LENGTH) this.data = (this.data === undefined ? '' : `${this.data}\n`) + line.slice(prefix.length);
      if (line !== '' || this.data === undefined) continue;
      events.push(new TextEncoder().encode(this.data));
      this.data = undefined;
    }
    return events;
  }
}
