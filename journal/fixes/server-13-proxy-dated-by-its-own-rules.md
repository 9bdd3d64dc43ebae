# server-13, server-1, server-10, server-2, server-3, server-5, server-12: the proxy dated results by rules of its own

**Found by** the servers tester (a model).

**How it showed.** Each declaration worked without the proxy, except that of server-10, which needs it.

| id | behind the proxy |
| --- | --- |
| server-13 | A stalled provider without publish times stayed live without limit, despite `maxIntervalMs`. |
| server-1 | With jitter, a replaced version was live for up to 9.7 s. |
| server-10 | The hash decided a reorg of an overdue block. |
| server-2 | `max-age` or `maxLagMs` made a healthy feed stale for good. |
| server-3 | A source with only `version` and a period of 12 s was live 40% of the time. |
| server-5 | A chain with its own `timing` was overdue 1 s after each block. |
| server-12 | One late version stopped a batch for 5 minutes. |

**Cause.** The proxy signed an `asOf` that it had moved back or capped. Peers read that field as proof that the value was current, as the provider's clock,
and as the order of forks, and skipped their own rules for responses without it.

**Fix.** The proxy signs the provider's times unchanged and its observation time as the record's revision, and passes on the cache headers.
`lease` then judges the response as a direct one, and `lease/proxied.go` limits what a relay can claim. See [the decision](../proxy-observation-time.md).

**Tests.** `TestSourceBehavesBehindTheProxyAsWithoutIt` serves the same history to two meshes, for 58 declarations and 7 faults.
`TestRelayCannotExtendTheLeaseOfASignedResult` and `TestStalledNodeIsCurrentOnlyUntilItsNextBlockIsDue` check the limit, `TestProxiedRecordAndIDOfRelease040AreUnchanged`
what is stored, and `js/test/proxy.test.ts` the page's rule for samples.

**Cost.** A peer of 0.4.0 refuses the new statement, so the proxy is upgraded last. A value has `asOf` only if its provider gives one. A proxied source without
times now also has the weaknesses of a direct one: its phase takes some versions to find. A chain with its own `timing` and no `blockTimeMs` is due after 13 s, where it was after 1 s.
