# Tests and promises that changed for 0.5.0

A reviewer that wrote none of the changes compared the tests, test helpers, checkers, test data, promises and threat model with those of 0.4.0. The reviewer is a model, and every verdict is model-labelled.
"Forced" means that an intended change of behavior leaves the old form no way to pass. "Restored" means that the first replacement was weaker and has been corrected. A verdict that names no run rests on reading the change.

| change | verdict | reason |
| --- | --- | --- |
| The mock provider's heartbeats confirm each feed of an unsigned stream. | **weaker** | With the earlier heartbeats, such a stream with `asOf` was stale 23% of the time in one simulated run, and never in 0.4.0. A new test asserts what plain heartbeats now give, and the changelog has the upgrade step. |
| U13 has new limits. | stricter, after a repair | Replicas may now continue the numbering for 7 versions. For a holder that joined later, the wording also excluded 8 versions of another numbering within 11 minutes, which 0.4.0 allowed. Such a holder [now keeps that too](fixes/open-4-latest-version-behind-replicas.md), and the wording of 0.4.0 is back. |
| The error of `get` lists the saved content. | restored, but **open** | The promise lost its new exception. `second-root` breaks it about ten times as often as in 0.4.0. Its six seeds fail on both releases, also for calls with the hash. |
| `RequireGet`, `RequireRetrievedContent` and the tests of `get` accept the error in place of a value. | forced, restored | They still require the content in time. No test required a value for a source without versions; one now fails without that rule. Two tests fail without the rule for oracles. |
| Four tests of confirmations measure when the call ends. | restored | One passed with confirmations disabled. All four now fail then. |
| `late-confirmation`, `distant-bridge`, `claimed-share`, `replaced-caller`, `calls-2` and `C11` are ordinary tests. | restored | The first two had dropped 90 of 98 and 4 of 6 seeds, which all pass and are back. `distant-bridge` and `claimed-share` use a source with reorgs, which never gives a value now. |
| The random cuts have other draws and lost 8 pinned seeds. | stricter | Any replaced content fails, and the bridge is anywhere. A value for every source without reorgs fails 20 of 32 seeds. |
| Two tests of root checks are deleted, and a damaged mesh is searched early. | forced | Root checks are gone. The search is bounded in packets. |
| `peak` bounds the p99 of calls without a hash in place of the unconfirmed share. | forced | It fails with confirmations disabled. No scenario bounds the share of calls that return a value. |
| The invariant on pending calls covers only calls with a hash. | forced, restored | It had been dropped whole. Other calls may now wait for a listed content. |
| The audit's `latest_content` has no exception for partitions, and its header is a secret. | stricter; forced | Other headers are now part of a feed's id. |
| A stopped feed's test bounds the versions offered to new holders (10) in place of those held (4). Other retention tests publish more versions, or use a store without room. | forced | Holders keep unordered versions while there is room: 18 to 42 in the old form. Separate tests bound that surplus. |
| Restores evict nothing and keep unknown formats, and the store's invariant allows the excess. A rebuilt database has 30 versions, not 29. | forced | The old tests required deletions that are now forbidden. After such a restore the invariant ignores both limits until the next start. |
| Tests of private floors use versions further apart, a longer lag and either role of the same credentials. U9 says so. | forced | A renewed token keeps its floor. A second user with a version just below it waits up to 10 minutes, where it was 20 s in a page and none in Go (`open-18`). |
| The page's memory test omits the floors, and an epoch need only be higher. | forced | The floors have their own tested limit, and the epoch comes from the clock. |
| The proxy's tests assert the observation time and a lying relay's lease in place of `asOf`. | forced, restored | The times are the same, except that a sampled mainnet block is due after 13 s and not 1, and `publishDelayMs` no longer shortens a lease without times. `late-observation` and its exception in the threat model are gone again. |
| Expected times of heartbeats, one missed live target, the shorter sleep, and the test that requires anvil in CI. | stricter | Each expects an earlier time or more cases. |
| The test of malformed stream messages declares `unsubscribe`, and `fetchDirect` gets 50 ms more. | forced | A failed feed is requested again, which takes a second connection in the old form. The call waits for the rest of a replay. |
| Stream cases have event types and both of two swapped events. An unknown type is an error. | stricter | More of each message is asserted. |
| The viem test's provider has the feed's block, and the persisted query has an observer. | forced | In the old form the read goes to the provider, as for an orphan. Another test covers the result of `fetchQuery`. |
| A capped redirect takes exactly 8 requests, not 10. | as strict | The count is still exact, and leaves the token of `fetchDirect`. |
| The record cache returns distinct pointers, and a refused batch names its items. | forced | The old assertions were the bugs `limit-5` and `open-53`. |
| `K28` tries up to 30 seeds, starting with its old one. | stricter | The old seed had begun to pass by chance. |
| Signed test responses, new statements, error texts, file names and function signatures. | as strict | No limit, seed or workload changed. |
| U8 is narrower, U15 is gone, and `saved` follows at once. `get` without a hash returns a value less often. | stricter; forced | The threat model follows those changes. |

The eight new expected failures in TypeScript each fail at the assertion that names their bug. The browser tests and the audit were read, and not run.
