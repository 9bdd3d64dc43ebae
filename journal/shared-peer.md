# One peer per browser

**Not measured by itself:** sending a hidden tab its messages twice a second.

**Problem.** Each tab ran its own peer. Five tabs took 3.6 times the CPU of five that poll, and 236 MB against 43. A further tab was live after 2.9 s, against 0.5 s (measured).

**Options.** A `SharedWorker` has no `RTCPeerConnection`, so a page would still own the links. Sharing values between tabs, each with its own subscriptions to a leader's `Mesh`,
would run the leader's `decode` and credentials for other tabs, and could not serve a feed that the leader has not declared.

**Choice.** The holder of a Web Lock runs the Worker. Every other tab sends that Worker the messages that it would send its own, on a `BroadcastChannel` for each session.
Everything above the `Engine` is unchanged, so **no promise rests on the lock**:

| case | why it is safe |
| --- | --- |
| two leaders, during a takeover | They are two ordinary peers with one device id, which count as one holder. A follower takes messages only from the first that answered. |
| a leader resumes | Its Worker closes when it hears of another, and the page follows. |
| a message waits in a channel | A lease carries the time at which it was sent, and each page ends it by its own clock. |
| a tab has shown more than the peer knows | Its subscription has its floor. The peer catches up from the highest floor, and each tab stores a record before it shows it. |
| only a follower declares a feed | A source is a JSON document, so the Worker needs no code of that tab. |
| tabs have different credentials | A request is built from one current watcher's declaration, and that tab sends it. After a failure another watcher is next. |
| a feed is private | It never reaches a Worker. |

A follower gives the Worker a random token for each credential, and replaces the tokens in the requests that the Worker builds. Any script of the origin can listen to the channels, and a token that a tab keeps only in memory is otherwise beyond its reach.
Building requests in the page would have repeated the batch, check and stream formats there. A successful response still passes unchanged, because its bytes are the content.

A leader is replaced after 1.5 s of silence, and tabs keep their leases while the new peer joins. In the benchmark no feed was stale after a leader closed, or after its Worker hung (measured).
In a mesh of three peers, with 20 feeds of 500 ms, repeated losses of the leader left feeds stale for up to 18 s, then with the reason `isolated`, and once in about 100 losses for over 60 s. The [share now returns sooner](share-return.md).
On an overloaded machine tabs took the lock from each other in a loop, so each takeover now doubles the timeouts for a minute.

**What cost CPU.** Most of a follower's cost was its number of tasks, and its write of each version. A hidden tab now gets its messages twice a second, if its lease outlasts that,
and then finds that another tab has stored the version.

**Rejected: a total of tabs from the gossiped density of routers.** It was off by up to 30% in a tab (simulated). The count now adds up along the routes of the request counts, and is within 20% at 1, 12 and 400 tabs.
