# A holder that had missed a replacement answered with the withdrawn content

Id: K1. From the project's earlier records (audit `unreliable` 221, `restart` 224). The history tester (a model) reproduced it on real processes.

## How it showed

The root was stopped for 7 s, during which a reorg replaced a version and three other peers saved the replacement. After it resumed, 7 to 9 of 120 calls of `Get` returned the withdrawn content.
A cut link or a restart with the old disk does the same, at a replica too.

## Cause

The first answer won. Any holder answered a retry, any root answered a first attempt, and a caller took its own copy after 1 s.

## Options

| option | verdict |
| --- | --- |
| a holder stays silent until it has caught up | a sole survivor cannot know that nobody is left to catch up from, and one that is wrongly sure still wins the race |
| a quorum of two answers | two former holders agree on the withdrawn content, and a sole survivor has no quorum |
| only the root asks its replicas on each call | new replicas know as little as a new root |
| every holder answers, and the caller waits for a root's confirmation (chosen) | a sole survivor answers after a wait |

## Fix

A replacement is saved without a holder only while another router is the root. So a root is **caught up** (`catch_up.go`) once it has been the root for 7 s, the time in which every holder reports to it,
both replicas have reported to it, it has the listed records of that version, and nothing suggests that it was cut off: no pause, no silent replica, and a share of at least three quarters.

We first let such a root confirm alone, and 2 of 376 further seeds of the property test refuted that. In one, a replacement was saved during a pause of 2.2 s, which the root did not notice.
In the other, a root came back from a cut with links only to distant routers, and took those for its replicas. So the confirmation passes through both replicas (`confirmation.go`).
Each stops it if it has other content, or knows a closer router that the root does not.

Three more of 776 seeds had a caller that was still finding its links 7 s after a cut, and took itself for the sole survivor. A caller that has a record of its own and has lately been cut off now waits until 7 s after it has a link again,
or 27.5 s in all, if another router has sent it a signal through the tracker. We first let every such caller wait, which made a leaf late that had lost both routers in a rolling restart.

The caller (`get_candidate.go`) collects answers, and returns once its content is confirmed, or else after 7 s with the record that the provider served last. Its attempts name the content that it has, so holders send only other content.
A holder of large content sends the announcement ahead, and the caller never returns a record that it knows to be replaced. A confirmation counts only for calls that began before its attempt left.
The root also sends the replacement to a former holder that lists the withdrawn record.

No protocol can return a replacement to a caller that reaches none of its holders. Such a call returns the latest content of the holders that it can reach.

Our first version also waited 7 s after every change of replicas, and an unconfirmed call swept and flooded like an unanswered one. In `field.yaml` at 30 tabs (simulated, seed 77, 4 minutes) that was 126,000 `get` messages
for 4,800 calls, against 4,500 before the fix. Now only a silent or a first replica restarts the wait, and a caller that has a record sweeps only if links have been lost: 37,000 messages.

## Witnesses

That fix made a call wait for up to 7 s after every change of the root, which in a mesh with churn is over 1% of calls. The guarantee does not need the wait if the knowledge of the former root survives.
A caught-up root tells a replica so in the answer to its inventory, if that replica has acknowledged everything. Both are then **witnesses** for 18 s, while they stay among the three closest routers that they know, do not pause, and see no sign of a cut.
A replacement in that time is saved on the witness or, during a fault too short to notice, on the two other holders and the next router. A confirmation passes through the three closest, so it misses that only if two of them have also left and two closer ones have joined.
Any root now starts a confirmation, also without the record, and it counts if one of the three is a witness with that content. A version that another holder has listed and the root lacks still waits.

| `peak.yaml --tabs 1000 --duration 90s`, seed 1, simulated | `get` p99 |
| --- | --- |
| only a caught-up root confirms | 2,557 ms |
| with witnesses | 1,116 ms; 3 of 1,787 calls over 2 s |

At 2,000 tabs for 1 minute (seeds 7101 to 7103) the p99 went from 5.2–7.0 s to 1.3–1.4 s, and 6 of 3,553 calls still took 7 s. 700 further seeds of the property test returned no withdrawn content.

We also looked for feeds that need no confirmation. There are none with version numbers: a provider without reorgs can still restart its numbering.

## Tests

`TestHolderThatMissedAReplacementDoesNotAnswerWithTheWithdrawnContent` (pause, cut and restart, of each holder, signed and not), `TestSoleSurvivingHolderAnswersWithinTheTimeLimit` `TestGetInASettledMeshDoesNotWait`,
`TestGetDoesNotWaitForANewRootToCatchUp` and `TestReplicaThatMissedAReplacementIsNoWitness`.

## Cost

Every `Get` takes two more hops. It takes up to 7 s after a change of holders that leaves no witness (a feed without a new version for 18 s has none but its root), during a split, and for a version that only former holders have. Before, it took one round trip in most of these cases.
In that run, before there were witnesses, the slowest 1% of calls went from 0.7 to 7 s, and the mean upload, with all changes to storage, from 653 to 717 kbit/s.
Small content now always comes from the root. A peer on the route still sends large content, and the root only confirms it.
