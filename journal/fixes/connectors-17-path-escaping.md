# connectors-17: a native peer sent `/` and `..` of a parameter unescaped

**Found by** the connectors tester (a model).

**Symptom.** With `|` in the URL's path, the parameter `BTC/../USD` reached the provider as three path segments.

**Cause.** `net/url` keeps a raw path only if all of it is validly encoded. Otherwise it encodes the decoded path again.

**Fix.** The native driver percent-encodes the invalid bytes before it parses the URL. Refusing such URLs would have broken sources that work.

**Test.** `TestEscapedParameterStaysEscapedBesideAnyCharacter`.
