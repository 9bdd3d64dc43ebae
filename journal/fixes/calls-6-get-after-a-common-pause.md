# calls-6: `Get` takes 15 s after all peers were paused together (open)

**Found by** the tester of the `Get` fixes (a model), on real processes with 5 and 10 peers and a pause of 7 s. In four runs, 2 to 4 of 60 calls took over 10 s, and at most 15 s. None failed or was wrong, and none was late without the pause.
The same runs at b70e30f had 4 to 11 late calls, of up to 21 s.

**Cause.** The tester attributes it to [soak-1](soak-1-all-peers-paused-together.md): after such a pause every router joins again, and a call waits for that. It was not traced further.

**No fix was tried,** because the core was frozen.

**Test.** `TestGetIsOnTimeAfterACommonPause` is expected to fail.
