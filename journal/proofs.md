# Provider proofs

## Problem

No real provider signs fetchmesh's own statement, so every real deployment of 0.1.0 was `trustPeers`, and any visitor could forge any price.
`trust.verify` did not help: relays could not run it, and it did not bind the version or the time.

## The record

The proof takes the place of the record's signature, and the other fields must equal what the proof gives. So there is no new record format,
and an announcement without content still verifies. The content is sent although the proof implies it, which costs about 90 bytes; leaving it out would
have needed a second encoding in the store, the stream and the pull.

The version is Hermes' slot, or Pyth Pro's timestamp in microseconds. Hermes' `publish_time` has whole seconds, so several contents would share a version.
Both record times are the batch's signed time and not the price's own, which stands still while a market is closed.

## Rotation

| option | result |
| --- | --- |
| the current signers in the feed id | Each rotation makes two meshes with two bills. |
| signers in the descriptor, outside the id | Whoever first names a feed to a holder chooses its signers, and the holder then stores forgeries and refuses the truth. |
| one feed per signer set | Pyth's sets 0 and 1 have three signers in common, so both feeds would be valid and both would pay. |
| rotations that the previous set signs | Hermes has such messages, and Pyth Pro does not. A leaked set could also sign its successor. |
| the initial signers in the id, replaced only by a peer's own configuration (chosen) | Every peer can verify, and none takes a key from another. The remote file reaches open tabs and relays that watch nothing. |

These were compared on paper. A descriptor without signers means the production set of the build, which saves 100 bytes in each message with a
Hermes descriptor and lets a release update that set.

## Direct mode

The other sources have a second parser in TypeScript. For proofs that would be a second verifier to keep right, and a second file per scheme.
The page instead makes its own instance of the module, without a peer. The price is that an oracle needs the module in `direct` mode too: its
first request waits 275 to 333 ms on loopback, plus the download. A separate small module would still be 566 KB, the size of a Go program with SHA-256 and Ed25519.

## Cost

Measured on real sockets in headless Chromium, three runs of 200 responses, and natively with `go test -bench . ./internal/proof`, once. The machine was
a 32-core EPYC virtual machine with a load average near 40. The browser's figures include parsing the source and the response, and its timer has steps of 0.1 ms.

    cd e2e && ./isolate.sh node --import tsx ../js/bench/proof-cost.ts

| scheme | proof of one feed, bytes | Chromium, new signatures, p50 / p90 | signatures in the cache, p50 | native, new / cached |
| --- | --- | --- | --- | --- |
| `pyth-hermes` | 631 | 4.0 to 4.4 / 8.3 to 8.9 ms | 0.5 to 0.6 ms | 677 / 16 µs |
| `pyth-pro-ecdsa` | 121 | 1.3 to 1.4 / 1.6 ms | 0.2 ms | 234 / 1.5 µs |
| `pyth-pro-ed25519` | 152 | 1.1 / 1.3 to 1.5 ms | 0.2 ms | 100 / 2.0 µs |

The cache by itself turns the 765 recoveries of a Hermes batch of 255 feeds into 3. It keeps recovered signers and not verdicts, so a rotation needs no
invalidation. WebCrypto verifies Ed25519 in 0.11 ms, but it is asynchronous and the core is not. Each further feed adds 36 bytes to a Pyth Pro payload,
which every watcher of any of its feeds receives whole.

With 30 tabs a sampled oracle feed cost 300 requests in 300 periods and was never stale (simulated).

## Download

| change, each by itself, with brotli | base download |
| --- | --- |
| before | 987 KB |
| the schemes, the source and their bindings, with other work of the same hour | 1,010 KB |
| no file names and line numbers in the module's program counter tables | 904 KB |
| `secp256k1.js`, from `@noble/curves` and `@noble/hashes` | 17 KB more, only if needed |

A panic in a tab now names functions without lines. The script depends on the layout of two runtime structures, and leaves a module with another layout as it is.

Loading is asynchronous and verification is not. A subscription therefore waits for the script. A relay starts the load when it learns the descriptor, and drops
the records that arrive earlier without blaming their sender.

## Wrong guesses

- **A signed time makes a replay harmless.** A lease rests on the provider's clock, which a new tab learns from signed times and its neighbors. An oracle sells its history,
  so one relay could send an hour-old stream at its original pace: it was live for 56 s of 60 (simulated). A time over a minute behind the device's clock now needs the tab's own
  request or a second neighbor, and that stream is never live. A tighter limit would leave tabs with fast clocks stale.
- **A valid signature makes the price right.** Any customer of Pyth Pro can have a payload signed without the exponent. A proof must now have all four properties of the content.
  The published Ed25519 payload has only a price, so its test can show only that the signature is valid.
