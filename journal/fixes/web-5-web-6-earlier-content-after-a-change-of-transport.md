# web-5, web-6: a change of mode or a reload showed earlier content as live

**Found by** the web tester (a model).

**Symptom.** With a replica 40 s behind and a source without versions, a change between `direct` and `mesh` replaced the shown content with an earlier publication (web-5).
After a reload, the first poll replaced it with content whose `asOf` was earlier (web-6).

**Cause.** Each transport ordered only its own responses by their times. The page let a live record pass a polled value with a later publish time. Polling measured a replica's
progress in versions, which such a source lacks, and so took it for a response that does not change. A stored entry had no `asOf`.

**Fix.** A record that was published before a polled value is refused. The 20 s of an unchanged response start again with each publish time.
An entry keeps its `asOf`, whichever transport delivered it, and polling starts from that.

**Test.** `js/test/earlier-content.test.ts`.

**Cost.** The feed is stale until the replica has passed the shown value. Rows in IndexedDB have one more member, which earlier releases ignore. The floor in localStorage has no `asOf`, because they would refuse another format.
