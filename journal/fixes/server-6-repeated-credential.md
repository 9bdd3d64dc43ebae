# server-6, lead-8, open-29: the proxy published credentials and private data

**Found by** the servers tester (a model); open-29 was a known issue.

**How it showed.** A provider that repeated its request gave every caller the API key, if that was in `?token=`, `?app_id=`, a `project_id` header or a `Cookie` (server-6).
A header declared as `{"Authorization: Bearer KEY": ""}` was printed whole in the error at the start (lead-8). Anyone could read a source with `scope: "private"` and no `owner` (open-29).

**Cause.** The proxy took a value for a credential only if its name said so. The error quoted the invalid name. The check at the start looked at `owner` and not at the scope.

**Fix.** The default is reversed: each constant of the URL, the headers and the body is withheld unless its name or its form shows it to be data, or the clients declare it too.
A credential is also recognized by its longest run of letters and digits, which no escaping changes. The error gives the member's position. The proxy refuses any private source.

**Tests.** `TestRepeatedCredentialIsWithheldWhateverItsName`, `TestInvalidProxyDeclarationsNameTheirKey`, and "the error for a malformed header name does not repeat it" in `js/test/proxy.test.ts`.

**Cost.** A source whose response repeats an opaque constant that is no credential, such as a Solana address in the path, now fails with an error that says to make it a parameter.

**Not chosen.** Withholding every constant fails most price APIs, which repeat the symbol. Refusing every declaration with a constant outside `secrets` does the same at the start.

**What remains.** A key under 8 bytes, or one that looks like data and is not in `secrets`, is not recognized. By default any origin may still spend the cap, which is the rest of open-29: an origin proves nothing outside a browser.
