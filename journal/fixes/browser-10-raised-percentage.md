# browser-10: raising the `mesh` percentage sent every browser to `direct`

**Found by** the browser tester (a model).

**How it showed.** `{"mesh": 60, "shadow": 50}` and `{"mesh": 99.9, "shadow": 0.1}` were invalid, so all browsers polled.

**Cause.** `shadow` had to be at most `100 - mesh`, in floating point.

**Fix.** Each percentage may be up to 100. `mesh` is assigned first, and `shadow` gets at most the rest.

**Test.** The table of remote configurations in `js/test/rollout.test.ts`. Its row that expected the refusal now has a percentage above 100.

**Cost.** None.
