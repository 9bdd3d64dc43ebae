# sign-2: after the proxy's upgrade, peers of 0.4.0 stop the feeds of upgraded peers too (open)

**Found by** the tester of the proxy's fixes (a model).

**How it showed.** With 8 peers of 0.4.0 and 4 new ones, 1 to 4 of 12 feeds were never live on the new peers after the proxy's upgrade. With the earlier proxy, or without earlier peers, all were.

**Cause.** A peer of 0.4.0 refuses [the new statement](../proxy-observation-time.md), but stays a root, member and relay.

**Not fixed.** The remedy is the order of the upgrade: peers first, `minRelease` for old tabs, and the proxy last. New peers and peers of 0.4.0 share a mesh and a bill under the earlier proxy (measured: all live, at 1.00 requests per update).

| option | why not |
| --- | --- |
| each caller gets the statement that it can verify | An earlier root still drops the records of new fetchers. |
| the proxy signs the earlier form for all while it has earlier callers | Any caller could then bring back server-10 and the stalls. |
| a form that 0.4.0 accepts | Its revision must equal `asOf`, which it takes for proof, so it would show a stalled node as live. |
| a new protocol version | It works, but gives every deployment two meshes and two bills during the deploy, also without a proxy. |

**Test.** None: it needs a binary of 0.4.0.
