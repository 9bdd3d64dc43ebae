# oracle-4: `doctor` exited with 0 for sources that are never live in a browser

**Found by** the oracle tester (a model). The last two rows were leads of the operator tester (a model).

| symptom | cause | now |
| --- | --- | --- |
| no finding for publish times 20 s behind `Date`, or for a provider that has stalled | only `asOf` was compared with `Date` | a failure if the next version is over 5 s overdue in every response, by the period, the hint, `maxIntervalMs` or, for a sampled feed that changes continuously, the observed gaps |
| no finding for `Age: 20` | `Age` was not judged | a failure if it exceeds the shortest interval by 5 s in every response |
| a required `Cookie` in `headers` passed | `doctor` sent headers that `fetch` drops | a warning for each forbidden header. It is not sent, so the provider's refusal is a failure |
| two chains shared one `maxRequestsPerMinute`, so one could stay unobserved | the cap was by source key, as in browser-4 | it is by `GetCapKey` |
| no finding for a preflight that refuses `Cache-Control` | that preflight was not sent | a warning. A tab stays live, but needs a preflight for every request |

**Limits.** An observation of at most 5 s gives only a warning, since one version may be late. So does an `Age` beside `asOf`, or one that rises with the clock, since the cache may refresh its copy later.
`Origin`, `Referer`, `Sec-*` and a `Cookie` for the page's own origin are still sent, because a browser has values of its own for them.

**Tests.** `internal/doctor/browser_test.go`.

**Cost.** One more preflight for a GET source that needs one. A source with a period or `maxIntervalMs` fails while its provider rests, as does a source for native peers only that needs a `Cookie`.
