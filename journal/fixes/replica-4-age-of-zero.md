# With an Age of zero, a feed without versions missed most updates

Id: replica-4. Found by the replica tester (a model), on real processes.

`Age` dates a response back by a second. The retry that found a new publication therefore seemed to overlap the unchanged answer just before it, counted as lagging, and made the schedule back off.

New content must follow the first response with the known content, and must not start before a later confirmation does. It may now overlap that confirmation, in Go and TypeScript.

Test: the shared case "new content with an Age of zero follows an unchanged answer at once".
Two different contents with an `Age`, requested under about a second apart, still cannot be ordered, and the second is dropped.
