# server-7: 330 KB of requests took over 2 GiB of the proxy's memory

**Found by** the servers tester (a model).

**How it showed.** 32 requests from one address each named one feed of 200 KB 250 times, and read slowly.

**Cause.** The proxy copied a feed's result for each mention into one buffer per response. Nothing bounded that buffer, or the sum of a caller's responses.

**Fix.** A response is written from the shared results without a copy, and one over the 2 MiB that a client accepts is refused as oversized, which divides an honest batch as before.
One address may have 32 MiB of unread responses. The same reading found a second case: 256 connections with 100 streams each allowed 25,600 small requests, each with its goroutine and parsed feeds.
An address now has at most 2,048. The cap's window, the histories and the flights were already bounded.

**Tests.** `internal/proxy/memory_test.go`.

**Cost.** Behind a load balancer without `--client-address-header`, all callers share those limits.
