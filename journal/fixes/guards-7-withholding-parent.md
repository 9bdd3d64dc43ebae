# guards-7: a withholding parent was never bypassed

**Found by** the tester of guards against bad input (a model).

**How it showed.** A parent sent one valid update whose lease and due time were a day ahead, and then nothing. Its child was 45 versions behind after 90 s.

**Cause.** The repair timer was bounded only by the notice, which no signature covers. Three relatives had the same effect: repeated failure notices with later due times,
announcements whose content never came, and old records at a slow pace. Each restarted the timer, and the last two also canceled a backup.

**Fix.** The contract bounds the lease that the timer uses. A watcher of a signed feed also takes a backup once it has been stale for 3 s, whatever its notices say,
and only a new value from the parent ends that backup. The delay doubles, up to 192 s, while backups deliver nothing, because many feeds are stale for honest reasons.

**Option.** A bound on the due time by the contract's longest interval would repair sooner, but a parent can add a failure to its notice, after which any due time is plausible.

**Test.** `TestParentThatWithholdsBehindItsNoticesIsBypassed`, whose four cases all fail without the fix.

**Cost.** In an outage each watcher of a signed feed sends up to six more subscriptions in the first 3 minutes, each for a repair token. A parent that lies about times still makes its children stale for about 4 s.
