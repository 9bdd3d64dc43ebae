# admin-3: overlapping numberings of 0.2.0 replace and expire the latest version (open)

**Found by** the operator tester (a model), on real processes. A relative of [upgrade-10](upgrade-10-latest-version-beside-an-old-numbering.md).

**Symptom.** A mesh of 0.2.0 saved a feed without times, and stopped. The provider restarted its numbering at the same number, and other peers of 0.2.0 saved fewer versions. After the upgrade one of the earlier directories returned.
`Get` of the latest version returned the earlier content, and failed after 11 minutes.

**Cause.** Both numberings have epoch 0, and their records have no revision and no time. The hash decides between two contents of one number, and the earlier numbering's next number supersedes the latest version.

**Why the store cannot fix it.** If the meshes had run in the other order, the holders would have the same entries, because their times are on each run's own clock. The other content would then be the right answer,
and the version would be superseded. Keeping each number that has two contents would turn the failed call into a wrong answer in one of the two orders, for good. So no change was tried.
Only the files' modification times differ, and a copy or a later start changes those. Records of later releases have revisions, and are not affected.

**Test.** `TestDiskOfAnOverlappingNumberingWithoutRevisionsDoesNotExpireTheLatestVersion` is expected to fail.

`TestDiskOfAnOverlappingNumberingWithoutRevisionsDoesNotReplaceARepeatedVersion` is also expected to fail.
