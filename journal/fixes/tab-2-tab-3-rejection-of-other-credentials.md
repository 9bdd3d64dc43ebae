# tab-2, tab-3: a rejection was shown by, and delayed, other credentials

**Found by** the browser tester (a model).

**How it showed.** A tab with a valid key was an `error` for up to 5 minutes, without a request of its own, because another tab of its browser had a revoked one. A key that was renewed after a login waited as long.

**Cause.** The core keeps a rejection and its backoff per peer and source. No driver told it that it had other credentials.

**Fix.** `Peer.RenewCredentials` ends the backoff and the status for one attempt. In a browser the page numbers each source's credentials, because another tab's Worker sees only masks. The Worker prefers a watcher whose credentials
have not been rejected, and renews a feed while it has one. So a rejection shows only when every watcher of the feed has had one. A native peer renews a feed whose credentials differ from those of its source's last subscription.

**Options.** Renewing at every subscription needs no numbers, but a tab with a revoked key would then spend a request of each feed that it opens.

**Tests.** `TestRenewedCredentialsDoNotWaitForTheBackoffOfTheRejectedOnes`, `TestNewSubscriptionWithAnotherKeyShowsNoEarlierRejection`, `TestCredentialsThatAreRenewedAndRejectedAgainLeaveTheVersionARequest`, `js/test/credentials-numbers.test.ts`, and the revoked key of `e2e/shared-peer.test.ts`.

**Cost.** Each tab with the same revoked key sends it once. After renewed credentials have been rejected too, a version's last two requests keep to the backoff, and the feed is `loading` or `stale` meanwhile.
