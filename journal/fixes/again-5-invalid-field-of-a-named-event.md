# again-5: a named event with an invalid version was ignored

**Found by** the tester of the follow-up fixes (a model). Heartbeats then kept the version before it live.

**Cause.** Of an event type that had not yet shown data, only malformed and oversized events failed the feed (flow-3).

**Fix.** So does one that has a value at `response.content` and does not fit the rest of the mapping, in Go and TypeScript.

**Test.** "an invalid time in an event of a new type" in `testdata/stream-cases.json`.
