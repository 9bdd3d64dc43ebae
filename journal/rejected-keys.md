# Tabs whose API key is rejected

**Not measured by itself:** the four parts of the chosen rule.

**The problem.** A key in a static bundle is public, so it is replaced while old tabs are open. With three such tabs and two valid ones in Chromium, the valid tabs had their first values
after 193 to 295 s, and showed the others' error. Three rejected devices counted as a failure of the feed, which then backed off for all, and the rejected tabs kept the shortlist and used up the ledger.

**The limit.** A tab learns that its key is rejected only by one paid request, so a mesh with a fraction r of such tabs needs r / (1 - r) requests to find a valid fetcher: 2.3 at 70%.

| option | result |
| --- | --- |
| Treat a 401 as any failure of one device, with more devices needed | Any number of old tabs can outnumber the threshold. |
| Leave all elections of the provider after one 401 or 403 | A 403 for one symbol outside the plan would take every watcher of that symbol out of all feeds. |
| Gossip a hash of the rejected key | It saves the discoveries, but publishes something about each key, and any peer could retire the valid one. Not built. |
| **Chosen:** never the feed's failure; resign; answer only calls that nobody else does; one slow retry per feed, not per tab | below |

A rejection covers the whole source once a second feed is rejected, or one that others have been served.

| simulated | before | after |
| --- | --- | --- |
| `revoked-key`, stale time of valid tabs | 14 to 26% | 0.00% (seed 501), with p99 1,219 ms |
| 3 rejected tabs alone for 20 s or 4 minutes, then 2 valid ones | minutes | live within 10 s, batched or not |

On real WebRTC, `TestPeersWithARevokedKeyGetValuesAndPassOnNoError` takes 6 s from the first peer's start until all four are live.

**What failed.** That figure predates the rule that a failed request counts toward its version's 8. With it, eight rejected tabs in a row stop a feed for minutes.
One valid tab among 12 lost a batched feed in 1 of 8 random networks. Letting a tab that was just served name all feeds of the batch did not help alone (6 of 24), and letting it go first left 1 of 24. Both together left 0 of 32.
In `revoked-key` one feed still stopped during the warmup (seed 508: 2.9% stale), so a tab that has not just been served now waits longer for a version's last requests: 0.02, 0 and 0% in the first minute of seeds 508 to 510, at a p99 of 1,217 to 1,355 ms.

**What stands in the way.** If nearly all tabs are rejected and no valid one has fetched yet, nothing tells it from the others before it pays.
