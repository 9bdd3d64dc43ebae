# replaced-caller: a `get` without a hash is late after its peer is replaced

**Found by** the [independent check](../independent-check.md), in Chromium: 8 of about 8,000 calls took 10.5 to 15.3 s. In each the leader tab crashed or hung 3 to 9 s into a call that no root confirmed. All answers were right. In a later run 22 of the 274 calls whose peer was replaced were late, up to 21 s after two replacements.

**Cause.** The contents that a call has found stay in its peer until the call ends. The next peer needs its join, and then searches for 2.5 s, so that its error does not lack the saved content.

**[Fixed since](distant-bridge-claimed-share-replaced-content.md)** by shorter calls. Two fixes were considered, and neither was built:

- The Worker passes on each content, and the page rejects with those at 10 s. A call looks for further contents only 5.5 s after its start, when routes have been repaired, so an earlier list can lack the saved one. That replaces a late answer with a wrong one.
- The Worker passes on the contents after that search. This covers only a loss in the call's last 2 s, and leaves the limit broken for the others.

A call with a hash ends at its first content, and is not affected.
