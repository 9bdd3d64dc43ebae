# page-1: a native peer applied one request's permanent redirect to other feeds and users

**Found by** the page tester (a model), as a regression of this round.

**How it showed.** After a 301 for one symbol or user, other feeds of that path showed its data as live.

**Cause.** The fix of field-11 remembered a target by method and path, on the wrong guess that a permanent redirect holds for every query.

**Fix.** A target is remembered for a hash of the exact request: method, URL, headers and body. Only a change of the trailing slash holds
for the whole path.

**Test.** `TestPermanentRedirectAppliesOnlyToItsOwnRequest`.

**Cost.** Requests that differ each time, as long polls do, pay each hop.
