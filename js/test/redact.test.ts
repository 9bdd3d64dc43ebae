import { expect, test } from 'vitest';
import { redactCredentials } from '../src/direct/redact.ts';

test("a token in a stream's opening message is redacted", () => {
  const stream = { onOpen: [{ login: 'token-of-the-first-user' }] };
  expect(redactCredentials({ url: 'wss://api.test/', stream }, 'login token-of-the-first-user refused')).toBe('login [redacted] refused');
});
