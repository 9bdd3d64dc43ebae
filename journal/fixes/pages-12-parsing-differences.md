# pages-12: the modes disagreed on four unusual responses

**Found by** the pages tester (a model), among 71 responses that it compared.

| response | cause | now |
| --- | --- | --- |
| a truncated UTF-8 sequence | Go wrote one U+FFFD per byte | one per sequence, as `TextDecoder` does |
| the time `24:00:00` | `Date.parse` accepts it | refused, as RFC 3339 says |
| the leap second `23:59:60` | `Date.parse` refuses it | accepted |
| `Age: 99999999999999999999` | see below | stale |

The last one was no parsing bug. A notice has its `checkedAt` as a stamp of 32 bits in milliseconds. One that is over 24.8 days old was read as a future time, and so as the present, and the lease is relative to it.
So in `mesh` mode any response that was a month old, by `Age` or by `Date`, was live. A sender now writes at most 20 days; the lease and the due time keep their values.

**Tests.** `TestResponseOfAnyAgeBeyondTheBoundIsNeverLive`, `TestTruncatedUTF8SequenceIsOneReplacementCharacter`, and two rows of `testdata/parsing-cases.json`.
