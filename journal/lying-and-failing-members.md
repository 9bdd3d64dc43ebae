# Members that lie or fail

Four seeded fault tests passed, but failed with other random draws. We logged every listing, request and resignation of the failing runs. Each had a cause in the protocol.

| test | failed before | cause | change | fails now |
| --- | --- | --- | --- | --- |
| `OverspendingPeerInAnyRole`, as the root | 4 of 24 | Its forged results reached a replica before the real ones, which then dropped the members as silent, and listed the root's volunteers. | Only a result of a member, or of an announced request, removes members. | 0 of 42 |
| `ShortlistOfWithholdingMembersIsReplaced` | 5 of 40 | Both replicas were withholding members, and refused their replacements. Those that got in resigned behind the withholders. | The root takes another router as the second witness, and nobody resigns behind the members of an overdue feed, or behind one that has withheld a result. | 5 of 96 |
| `MajorityWithOutdatedSigners…` | 6 of 16 | A tab that failed, resigned and registered again had lost its deferral, and went ahead of members that had not tried. | It announces the deferral again, and a group ranks untried members first like any feed. That replaced a rule for groups. | 0 of 16 |
| `MembersWithStricterChecks…` | 2 of 24, stale for minutes | the same | the same | 1 of 32, stale for 32 s |

Ranking untried members first gained nothing by itself (5 of 16 with outdated signers).

## What remains

In both remaining cases five or six faulty members in a row really buy one version, and the limit of 8 then spaces or stops the honest ones. In the one run of each that we read, no honest member could have known that the provider had moved on.
