# server-11: one byte that is not UTF-8 disconnected browsers from the tracker

**Found by** the servers tester (a model).

**How it showed.** The tracker forwarded an offer with the byte 0xFF in a text frame, at which a browser must close its connection (RFC 6455, 8.1).

**Cause.** Offers and answers are copied as raw JSON, and neither the WebSocket library nor the JSON decoder checks their encoding.

**Fix.** The tracker refuses a message that is not UTF-8, and tells its sender.

**Test.** `TestServerForwardsNoInvalidUTF8`.
