# Compatibility of 0.4.0

The changelog claims that programs of 0.3.0 (6a2397b) need only its steps, that all stored data opens, and that later releases can share the mesh.
Each claim was checked against real builds of the earlier commits (`git archive`, `make build`), on servers that the check started. All figures are measured.

## Programs of 0.3.0

| check | result |
| --- | --- |
| The README's app, unchanged, installed from a git URL and built with its types | live in `direct` and `mesh` mode. `make test-install` repeats it, also with a tarball and the README of 0.1.0 |
| The program of `docs/go.md`, in a new module with `go mod tidy` | three copies share one fetch. Its text has not changed, so `docs_test.go` repeats it |
| The test page, the dashboard's page and `examples/wagmi` of 0.3.0 | compile against today's types, and run below |
| Exported TypeScript names, by the compiler | all 53 remain. The types that changed for a caller are `confidence` and the unions of stale reasons and events |
| `apidiff` of the Go package | one incompatible change: `Price.Confidence` is a pointer |
| Flags and defaults of every command; the keys in the tables of its docs | none lost or changed |
| Its scenario files | all load |

Types say nothing about behavior, so **the browser tests of 0.3.0 also ran on today's package and command**, with two of the changelog's steps in their harness: `sharePeer: false`, and a mock that signs the source key.
Of 92 tests and subtests, 65 pass. The others are these 22, and their 5 parents:

| tests | cause | the changelog's step |
| --- | --- | --- |
| 10 | expect `stale` with the stored value after a reload | render `cached` |
| 4 | expect the epoch 0 or 1, or the same after a reload | compare epochs with each other |
| 4 | the provider sends `public, max-age=600` without `Age` | send `Age` |
| 2 | `get` without a hash, from the last holder | pass the hash |
| 1 | a signed feed under another key | update the signer |
| 1 | edits a source file that has moved | none: it uses no public interface |

The changelog lacked three things: tabs of 0.3.0 ignore `minRelease`, the mock signs a group's name as the key, and a mock of `Mesh` needs the new members.
One step did not work: `createSharedReads` refused `cacheBusting`, although its type had it.

## Stored data

The tests in the repository import fixtures, which are exports. `e2e/upgrade-in-place.ts` uses the files themselves: a release runs, and today's build starts on the same directory or profile.
Each cell is a native peer that was stopped, one that was killed, Chromium and Firefox, and all four gave the same result.

| written by | floors, public and private | held versions, by hash from another browser | requests for a stopped version, before and in the minute after the upgrade |
| --- | --- | --- | --- |
| 6051d33 | hold | none stored | 2 and 6; no ledger stored |
| 002b095 | hold | 11 of 11 | 2 and 6; no ledger stored |
| 6a2397b | hold | 11 of 11 | 6 and 0 |

The first two rows are the control for the third: without a ledger a peer spends 6 more requests.
No test showed that `fetchmesh-floor-1` is read, because the fixture also has the database. `upgrade.test.ts` now has that case, which fails without the items.

## The wire

0.3.0 has protocol 6, and this release 7: the constant has changed once since.

The hello already had feature bits, and a peer ignored unknown bits, further fields and unknown types. That suffices for an addition on one link, which is sent only to a neighbor with its bit.
It did not suffice for a routed message, because a router dropped every type that it did not know, and a sender cannot know the bits of a whole route. In a mesh of 80 tabs, half of them later, such a message reached 8 of 39 targets (simulated).

| option | verdict |
| --- | --- |
| forward every unknown type as routed | a later type for one link could then not be told from it, and the counters are indexed by type |
| one reserved routed type, `extension`, which is forwarded and ignored at its destination | taken: it needs no code beyond its constant |

`later_release_test.go` gives half of the tabs all 64 bits and a longer hello, and has them send an unknown type alone, in a bundle and in fragments. They stay one mesh within 1.5 requests per update, and `extension` reaches 39 of 39.
The tests fail if a peer refuses unknown bits, closes a link on an unknown type, or drops `extension`.
