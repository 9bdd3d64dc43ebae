# last-1: `get` without a hash returned a value for a version with two saved contents

**Open, without a test. Found by** the independent check (a model), in one run of 12 real peers.

**How it showed.** After the provider had restarted its numbering, 8 of 215 calls returned the new content of a reused version, although the earlier one was saved. Each result was the provider's latest. The promise's table allows that, and its first sentence does not: in 6 calls the caller had displayed both.
Two other calls got an error where the table promises a value, for versions from before the restart.

**Probable cause.** The caller answers from the publications that it has displayed in the current numbering, and asks no holder. That is not traced.
