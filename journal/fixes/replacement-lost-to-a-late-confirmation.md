# `Get` returned withdrawn content whose replacement had no holder

**Found by** the load tester and the tester of the last fixes (models), as two leads. In neither had the replacement been saved.

## The lost publication

In one record, `Get` returned a withdrawn content 5 minutes after a `saved` that followed its replacement. A holder reports `held` again when it replaces a content, and none did.
The root was cut off 0.6 s after the replacement was bought, and the next root reported the withdrawn content saved. The record predates the fix of [versions without a holder](version-without-a-holder.md).

That fix had a gap for replacements. The root's confirmation named only the version number. If the holders took longer to write a content than the fetcher took to buy its replacement, the fetcher took that confirmation for both,
and a replacement whose publication was lost never had a holder.

**Fix.** The confirmation has the content's digest, which costs 8 bytes per version. Test: `TestLateConfirmationOfWithdrawnContentDoesNotLoseItsReplacement`.

## The direct fallback

A fault script flagged 28 results of `Get`, because three peers had shown a later content of that version. We repeated it with only the fault that restarts peers while all trackers are down, and had 21 in 490 calls.
Each replacement had been bought by peers in their direct fallback, which store nothing for the mesh. Five results followed a later `saved`, from a root that had only the earlier content and had copied it to the returning peers.

We did not make such peers hold what they buy. Each has its own epochs and clock, and all would report to the root for 11 minutes after an outage.
