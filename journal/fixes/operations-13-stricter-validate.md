# operations-13: an old release's stricter `validate` stopped a batch for the new one

**Found by** the operations tester (a model).

**How it showed.** Once a price passed the old release's limit, the new release was never live. Without `batch` it was always live.

**Cause.** That of operator-9. The refused item backed off for everybody, and the same member won every retry, because the digest that ranks the members changed only with a new version.

**Fix.** A member that fails an item as invalid ranks last for a minute. That applies to an item's first five failures in a row.
At first it also left the shortlist, which caused [freshness-10](freshness-10-one-member.md). A failed request is now part of the digest, so each later retry draws a new ranking.

**Tests.** `TestMembersWithStricterChecksDoNotStopABatch` had 0 to 32% live time without the fix, and requires 95%. `TestItemThatEveryMemberRefusesFailsOnlyItsFeed` checks that the others stay live throughout.

**Cost.** A stricter member fails the item again once a minute.
