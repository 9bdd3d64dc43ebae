# tab-8: a stream in `direct` mode forgot `Retry-After` with its subscription

**Found by** the tab tester (a model).

**How it showed.** Six requests followed a `Retry-After: 600` within 16 s.

**Cause.** The delay was only in the stream's own timer.

**Fix.** A refusal goes into the page's table of delays, which `RequestCaps.queuePoll` checks for polls and connections alike.

**Test.** "obeys Retry-After in a later subscription". "closes at a fractional cap" covers tab-5 through a whole stream.

**Cost.** None.
