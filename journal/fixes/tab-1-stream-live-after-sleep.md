# tab-1: after a sleep, a stream's value from before it was live

**Found by** the tab tester (a model).

**How it showed.** In `direct` mode the value from an hour ago turned live for 3 s on waking.

**Cause.** Messages and pings were dated only by the monotonic clock, and the lease's deadline was created after a wait.

**Fix.** A value gets its deadline on both clocks when it arrives. The first message after a sleep ends the connection, because those in transit cannot be dated.

**Test.** "shows nothing from before a sleep as live".

**Cost.** One connection per sleep.
