# K8: any visitor can forge a `trustPeers` value

**Found in** the project's earlier records. **Open; no fix is possible for such a source.**

## Proof

A watcher that has not requested a version knows it only from other peers' messages. Take a run in which an honest fetcher receives content X and publishes it. The watcher must show X, or no feed is ever shared.
Now let the provider publish Y, and let a visitor run the honest code against a provider of its own that answers X. It has a key and an id like any tab, because there is no backend to issue them.
Nothing that the provider sends is signed, and a browser has no transferable proof of a TLS session. The watcher receives the same bytes as in the first run, and shows X.

| option | why it fails |
| --- | --- |
| require that two fetchers agree | It costs 2 requests per update, against the limit of 1.5, and one visitor can be both. |
| let each watcher check by itself | That is the bill that the mesh exists to avoid. |
| hold back a version that is far ahead | The forger sends the next version instead. A watcher that joins has nothing to compare with. |
| ban the signer | A new key is free, and the forger's "correction" would ban honest fetchers. |

So the trust is declared: a public source must name `trustPeers` or a key, and `fetchDirect` gives a value that no peer has touched.

## What is bounded

A forged version is replaced by the next honest fetch, or abandoned in a new epoch. Forged versions raise the bill only to the contract's rate ([guards-12](guards-12-forged-rounds.md)), and cannot reach a private feed.

`TestUnsignedFeedShowsOnlyTheProvidersContent` is expected to fail.

`TestForgedVersionOfAnUnsignedFeedIsNotFollowedByALowerOne` is also expected to fail.
