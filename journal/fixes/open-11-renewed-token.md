# open-11, keep-2: a renewed token let a private feed go back

**Found by** the model that wrote [the floors of a page](../storage-is-a-floor-in-the-page.md), which accepted it as a cost.

**How it showed.** A private source had no `owner`. After its token had been renewed, a lagging replica's lower version was shown: at once in Go, and after 20 s in a page.

**Cause.** Other credentials alone counted as another user.

**Fix.** A floor with other credentials yields only to a response that no lagging replica explains: `record.MayBeEarlierState`, and its port for pages.
That is a response with a later publish time or `asOf`. Without `asOf` it is also one after the floor has become 10 minutes old, or one with under half its version.
Those are the bounds with which a fetcher already tells a replica from a restarted numbering.

The tester of the storage fixes (a model) showed the same for an unchanged token with blocked or cleared site data (keep-2), which the fix of tab-4 had treated as other credentials.
That now applies only if storage was cleared and the user is in a cookie or in `fetch`; `js/test/page-floors.test.ts` has the cases.

**Options.** The two cases give the same responses, so a floor that always holds keeps the next user `loading` for good (browser-7).
The subject of a JSON Web Token would identify many users, but one subject can have several accounts, and other tokens have none.

**Tests.** `TestRenewedTokenKeepsTheFloorAgainstALaggingReplica`, `js/test/owners.test.ts`, and `testdata/earlier-state-cases.json` in both languages.

**Cost.** Without `owner` and `asOf`, a second user whose version is just below the first user's, or whose publish time is earlier, waits until the first user's version is 10 minutes old.

**What remains.** A replica that lacks half of all versions, or lags by over 10 minutes, still passes for another user after a renewal. `owner` excludes that.
