# operator-7, operations-10, page-11: `doctor` exited with 0 for broken deployments

**Found by** the operator tester and the operations tester (models).

| case | cause | now |
| --- | --- | --- |
| every response after the first is refused or invalid | only the first failure counted | a failure; a throttle or an outage stays a warning |
| a signal ends the run | nothing read the context | a failure |
| `user:password@` in the URL | no preflight was sent for the `Authorization` header that a tab makes of it | the preflight is checked |
| a redirect without CORS headers | only the last response was checked | every response is |
| versions before their hint, without publish times | the comparison needed a publish time | `Date` or `asOf` replaces it |
| a wrong `batch.separator` | no request had two values | one has |
| `asOf` always over 5 s behind `Date` | not checked | a failure |
| a negative `maxRequestsPerMinute` | only the peer checked it | bad input |
| `signers` under the key of no source | not compared | a failure if it is the scheme's name of one of the file's oracles that has none, and otherwise a warning, since a peer may only relay that oracle |

The page tester (a model) found two wrong verdicts in the first version (page-11). A source that a cap left unobserved was only a warning, and is now a failure. Signers for a relayed oracle failed whenever another oracle used its default keys.

**Tests.** `internal/doctor/verdict_test.go` and `cmd/fetchmesh/doctor_test.go`.
