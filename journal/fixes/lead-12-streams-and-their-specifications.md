# lead-12: streams differed from their specifications

**Found by** a tester (a model), by reading.

| suspicion | result |
| --- | --- |
| Native peers send no WebSocket Close frame. | True, and fixed: `TestPeerEndsAWebSocketWithACloseFrame`. The socket now waits up to 1 s for the answer. |
| The client can exceed Binance's 5 messages a second. | True by the code. Changes of a connection's feeds are now 350 ms apart, and the mesh's model test fails at a sixth message. A `subscribe` without an array is still one message per feed. |
| `retry` of server-sent events is ignored. | True, and now in the manual. The ledger and the backoff time a reconnection, and a long `retry` would make feeds stale. |
| Pyth Pro's 200 ms channel is assumed for every feed. | Only under a period of 1 s; the default asks for 1,000 ms. Pyth's page on error codes lists a feed without the channel among those that `ignoreInvalidFeeds` skips, so it fails alone. Not run. |
| HTTP/1.1 allows a browser six connections. | True for server-sent events without `batch`, and now in the manual. |
