# read-1, read-5: a user who changes during a suspended render, and a proxy of 0.4.0

**Found by** the tester of the clients' fixes (a model), in real browsers.

## read-1

**How it showed.** A user who was selected while the previous one's `useSuspenseQuery` was suspended got that user's data for one poll. The feed had no `owner`.

**Cause.** React keeps no state of a suspended component, so its repetition and another user's first render make the same calls. Every such render was taken for a repetition.

**Fix.** A render while the first request is open starts the subscription again, at most three times. Renders in the first 250 ms, and in the 50 ms after a restart, count as React's own repetitions.

**Test.** "a render that is suspended when the user changes" in `js/test/query-private.test.ts`.

**Cost.** Without `owner`, a response that takes over 250 ms is requested up to three more times while the parent keeps rendering. After a change of user it is requested once more, 300 ms later, because React renders again then.

**Failed attempts.** A first window of 50 ms paid twice for each change of user, since the previous component's update renders the next one again. One of 250 ms after each restart missed the tester's switch, which came 100 ms after React's own render.

**What remains** (`unnamed-user`). The user changes in those windows, or between the response and the commit. A component commits only with data from a request before that render, and that render may be the next user's first, so no rule closes the last case.

## read-5, open

With a signing proxy of 0.4.0, several reads of a new page all go to the application's own transport, because that proxy refuses `isolatesCalls`.
Repeating the feed without it would bring back the wrong values of app-14. It ends when the proxy is upgraded. A test would need the earlier binary.
