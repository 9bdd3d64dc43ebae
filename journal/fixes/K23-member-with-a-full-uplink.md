# K23: an order book took 88 s

**From** the project's earlier records. `fetchmesh sim scenarios/large-content.yaml --tabs 50 --duration 90s` repeats it: seeds 7219, 7221 and 7203 of 7200 to 7223 had 87, 61 and 41 s.

**Cause** (seed 7219). The feed's only member had over 100 transfers queued on 1 Mbit/s. Its announcements and results arrived, so it stayed listed, but no content did.
The call for volunteers travels with updates, so a second watcher, on a fast link, was never called. The holders also took the member's requests for those of crashed fetchers, which blocked any other member.

**Fix.** The root calls by itself while results wait for content of over four packets, which a full uplink sends last, and the shortlist has a vacancy. After four such results a peer forgets that fetcher's requests for the versions which its ledger shows replaced.

**Tests.** `TestWatcherJoinsAMemberWhoseContentDoesNotArrive` and `TestRequestsOfAFetcherWhoseContentDoesNotArriveAreNotLost`. Seed 7219 now takes 10 s and seed 7203 19 s.

**Open.** Seed 7221 has a book that takes 90 s, which was not traced. A watcher also gets no value if such a member fetches every 2 s, probably because each announcement postpones its attempt: `TestWatcherReplacesAFrequentFetcherWhoseContentDoesNotArrive` is expected to fail.
No longer waiting for the content after three results did not change that test, but was tried before the second part of the fix.

Calling for content of any size changed the course of `TestRandomFaultsOfRegressionSeeds` seed 61, which then had 98.9% on time for a limit of 99%. Its late updates were those of three blind feeds whose polls were 7 to 11 s apart, two of them after duplicates, so that seed has little margin.
