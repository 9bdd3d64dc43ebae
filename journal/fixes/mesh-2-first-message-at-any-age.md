# mesh-2, app-8, report-3: the first message of a subscription was live at any age

**Found by** three testers (models), independently.

**How it showed.** Each new connection to a stalled or lagging replica made its old version live for 5 s. `fetchDirect` returned the first event of a replay, which was 60 s old.

**Cause.** A first message was dated by its subscription, and its own times were not applied. Each connection started without the lag that the last had shown. Go's `FetchDirect` tested nothing.

**Fix.** Usable times bound the lease, and the longest interval counts from the publish time. The feed's evidence keeps a lag for 60 s across connections and holders, or until a version's age refutes it.
Without usable times, the versions that answer a subscription wait 50 ms for the rest of a replay. Both `fetchDirect`s read until `Subscription.IsCurrent`, and count the outdated versions against the cap.

**Test.** The two model tests, `TestNewConnectionInheritsTheLagOfTheLast`, `TestFetchDirectSkipsTheReplayOfAStream`, and "gives fetchDirect no version that the declared period has replaced".

**Cost.** 50 ms for the first value of a subscription without usable times. Such a source's replay with gaps of over 50 ms is still live for a moment (U2).
