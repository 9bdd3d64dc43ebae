# C1 to C22: the documents contradicted each other, the requirements or the code

**Found by** a model that listed every promise in the documents.

**Cause.** A rule was stated on several pages, and later changes reached only one. `docs/promises.md` had the product's wording of the promises and not the required one.

**Fix.** That page now starts with the required wording and the four departures from it, and calls every other breach a bug. No behavior changed.

| id | what the documents say now |
| --- | --- |
| C1 | The standing pull is one of the four departures. Only the testbed can select the literal order |
| C2 | Only the five members decide, and the root calls for them (protocol: Election). A stall by a modified root is K27 |
| C3 | The mesh cannot start without a tracker (deployment) |
| C4 | The falling version is one of the four departures |
| C5 | The epoch also rises when the provider contradicts a forged version. The forgery is K8 |
| C6, C7 | The protocol page no longer claims that the limit of 8 and the sum of the shares have no exception. The breaches are K14, K15 and K16 |
| C8 | `live` is about the age of a newer version, as in the requirements. The README's sentence was the wrong one |
| C9 | A batch's fetcher also requests other allowed values (threat model) |
| C10 | Tabs without a link do not pay, except one where no tabs can link |
| C11 | A source's cap of 0 forbids requests in a document, and is the unset value in the Go structs |
| C12 | `off` and the remote cap do not apply to `fetchDirect` |
| C13 | The comment on `StateDirectory` says that an old value waits for the mesh |
| C14 | The storage of a native peer without a state directory is its memory |
| C15 | `trust.verify` is `trustPeers` to the mesh, with a check in the page |
| C16 | TypeScript checks an oracle's scheme, keys and ids on first use |
| C17 | `pollIntervalMs` is a key of every source |
| C18 | Phones hold where the routers are full, and in small meshes |
| C19 | A signed feed without publish times is named as the exception to "no wrong version is permanent" |
| C20 | `get` and `fetchDirect` report the subscription's epoch in TypeScript, and 0 in Go |
| C21 | The retention and the request budget are given as fixed numbers |
| C22 | The package is no longer 0.1.0 |

**Test.** None: no test compares prose with code. C11, C16 and C20 remain differences between the two APIs, because aligning them would break working programs or need the WebAssembly module at declaration.

The behavior behind two entries has tests that are expected to fail: `TestSourceCapOfZeroIsTheSameInGoAndInADocument` (C11) and `TestVersionsSavedByPeersWithoutStorageSurviveTheirRestart` (C14).
