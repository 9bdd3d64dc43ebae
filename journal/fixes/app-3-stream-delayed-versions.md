# app-3: in `direct` mode a stream showed each version up to a period late

**Found by** the application tester (a model).

**How it showed.** With a period of 12 s, versions were displayed 9 to 10 s after their arrival.

**Cause.** The reader waited one period after every delivery, also of a heartbeat.

**Fix.** Only the new versions of a `sampled` feed wait.

**Test.** "shows each version of a declared period when it arrives".

**Cost.** A provider that sends faster than it declares causes more renders.
