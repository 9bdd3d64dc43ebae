# A batch table's times were not corrected for a slow link

Id: K9, from the project's earlier records (`../leases.md`, last section).

A slow link dates a message too early, which makes the upper bound on a publication too early. Results allowed for that, and tables did not. Both messages that carry a table now do.

Test: `TestTableThatASlowLinkDatedEarlyKeepsItsUpperBounds`. Cost: none.
