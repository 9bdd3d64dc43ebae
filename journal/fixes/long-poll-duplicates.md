# A long poll cost up to 1.4 requests per update

**Found in** the project's earlier records, as a rise from 1.11 to 1.41 between two commits.

**Wrong guess.** We suspected the requests that name no version after a backlog. In the test network, 002b095 and 19648b5 both cost 1.12 to 1.35 with three or eight watchers, by seed, and 1.00 with one. The original run was not repeated.

**Causes.** Both need the next poll to start at once, as it does without `minIntervalMs` or `as_of`.

- Its announcement could overtake the last result, which waits for its content. The new round then forgot it, and the next member opened a second poll.
- The next fetcher could have the round before the tree had delivered the version. Its request named none, and returned that version again.

**Fix.** A round keeps a poll that was announced after the answer which ended the last one. A member waits up to half a step for the version.

**Test.** `TestLongPollWithoutAMinIntervalCostsOneRequestPerUpdate`. The same runs now cost 1.00 to 1.01. Cost: a version that follows another within half a step can be that much later.
