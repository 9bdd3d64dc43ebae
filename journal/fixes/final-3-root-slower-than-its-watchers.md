# final-3: `Get` kept an orphan that the watchers had left

**Found by** the tester of the last fixes (a model), in the fix of history-3.

**Symptom.** Without times, a stuck node served an orphan for 14 s after a restart of all peers, and the provider then served the canonical block for 16 s. The watchers showed that block, and `Get` returned the orphan for good.

**Cause.** Watchers and fetchers follow a returning content after 5 s, and the root only after 20 s.

**Fix.** The root takes 5 s too. The responses are those of a real reorg followed by a stuck node, so neither choice is always right, but `Get` now agrees with the display.

**Test.** The 16 s cases of `TestReplacedForkReturnsOnlyIfItLasts`.
