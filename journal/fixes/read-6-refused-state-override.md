# read-6: a node that refused state overrides in other words ended the sharing of reads

**Found by** the tester of the clients' fixes (a model). The fix of app-14 had made several shared reads depend on the override.

**How it showed.** Behind a node that answers the override with HTTP 400 or "Invalid Request", no read was shared, or all failed.

**Cause.** A peer turned to a contract creation only after a 2xx response whose error named an override, an argument or a parameter.

**Fix.** It also does after HTTP 400 or 422, after any JSON-RPC rejection but that of a credential, and after an error about support.

**Test.** The cases "a node that refuses state overrides" of `testdata/parsing-cases.json`, in Go and TypeScript.

**Cost.** Such a refusal for another reason makes the peer use creations, with their limits on size, until it restarts.
