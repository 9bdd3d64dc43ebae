# `get` without a hash returned a replaced content

Ids: distant-bridge, claimed-share, open-9, open-41, open-80, open-101, late-confirmation, replaced-caller, mesh-6, lead-3, lead-14, open-45. The project's random cuts found the first two, the mesh tester (a model) mesh-6 and lead-3, and the independent check replaced-caller.

**Cause.** A value rested on a root's confirmation that no other content exists, which is an inference from silence. The other ids are the cost of making that inference safer. [The decision](../get-without-a-hash.md) has the options and figures.

**Fix.** A value needs arguments, or a sequence of the caller's own display, that name one content. The root checks and assumption U15 are deleted.

| id | how it showed | test in `replication` |
| --- | --- | --- |
| distant-bridge | a wrong value after a long cut with one distant link | `TestGetConfirmsNoReplacedContentLongAfterACutWithADistantBridge` |
| claimed-share | a wrong value just after a split | `TestGetConfirmsNoReplacedContentJustAfterASplitInWhichBothSidesHadAShare` |
| open-9, open-80, open-101 | a wrong value while the replacement's holders are away; the random test avoided such cuts | `TestGetReturnsNoReplacedContentUnderRandomCuts`, `TestWatcherThatMissesAReplacementReturnsNoValue` |
| mesh-6 | Versions between two reorgs ended unconfirmed after 9 s. A source with reorgs now always gets the error, but at once. | `TestGetOfASourceWithReorgsListsItsContentAtOnce` |
| lead-3 | The error had one of two contents of the same holders. The call ended at its deadline although an answer was lost. Answers now name all contents, and the call waits for them. The overloaded host on which it was seen was not reproduced. | `TestGetWaitsForAContentThatAHolderHasListed` |
| lead-14 | A call took 9 s just after the only holder had reloaded, because no root had settled. Its one result of undefined was not reproduced. | `TestGetEndsPromptlyJustAfterTheOnlyHolderHasRestarted` |
| late-confirmation, open-41 | unconfirmed long after a fault | `TestGetFindsItsContentFortySecondsAfterTheTrackerEndsAPartition` |
| replaced-caller, and probably open-45 | A call that the next leader continued, or that began before the join, was late. A call now lasts about 3 s at most, and one that has waited for the join shortens its search to end in time. | `TestUnconfirmedCallEndsInTimeAlthoughItsPeerIsReplaced` |

**pull-1, a regression of the first version,** found by the retrieval tester (a model) on real peers and by reading it again: a confirmation also stopped the retries of a concurrent call by hash for that version. `TestConfirmationOfAnotherCallDoesNotStopTheRetriesOfACallByHash` shows it.

**Cost.** Most calls without a hash now end in the error. A watched feed keeps up to 512 bytes for its sequence.

**Open: second-root.** The error can lack a reachable saved content while two roots have no link to each other, and the search does not cross their bridge. The root check found those within the feed's zone, so this is about ten times as frequent as in 0.4.0. Behind a distant bridge a call by hash fails too, as it did before. `TestGetListsAContentWhoseHoldersAreBehindADistantBridge` is expected to fail.
