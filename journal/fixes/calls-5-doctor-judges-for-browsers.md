# calls-5: `doctor` fails sources that are live on native peers (intended)

**Found by** the tester of the `Get` fixes (a model): a source that needs `Cookie`, one that needs `Proxy-Authorization`, and seven long polls to one HTTP/1.1 origin. A native peer kept each live, and `doctor` exited with 1.

**Cause.** Since [oracle-4](oracle-4-doctor-passes-stale-sources.md), `doctor` applies a browser's limits, and no browser can keep those sources live. It has no option for a deployment without browsers.

**Change.** `docs/cli.md` listed those checks, but did not say that the verdict is for browsers. It now does. `internal/doctor/browser_test.go` tests the checks.
