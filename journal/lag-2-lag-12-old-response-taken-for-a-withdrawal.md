# lag-2, lag-12: an old response was taken for a withdrawal

**Found by** the lag tester (a model), on real processes. The fix of recheck-2 caused both.

**lag-2.** After a reload, a source with `maxLagMs` went back to an earlier publication that `Age` or the declared lag dated before the stored one. Any declared lag counted as proof that a response was current.
Without `as_of`, the deciding response must now have been generated after the dispute's first one arrived. That needs no clock. Go had the same condition, and has the same fix. Test: `js/test/withdrawn-content.test.ts`.

**lag-12, open.** If `as_of` comes from a gateway's clock and the replica behind it is stuck on an earlier publication, the responses are those of a withdrawal, and that publication shows live after a minute.
Such an `as_of` is false, and would also keep a replica live that is stuck on the latest publication. Refusing it would undo recheck-2 for providers that keep their contract. A test in the same file is expected to fail.
