# browser-1: the next user saw the previous user's private data

**Found by** the browser tester (a model).

**How it showed.** After a logout and a login within 1 s, the new listener got the previous account as live, and every later poll sent the
previous token.

**Cause.** Subscriptions were keyed by `Feed.id`, which leaves out credentials, and one without listeners was kept for 1 s with its first
definition. `useFeed` also kept its first feed while the id was equal. Concurrent subscriptions had the same fault with no time limit.

**Fix.** A private subscription is keyed by its id, URL, headers, secrets and the identity of its `fetch` function, and ends with its last
listener, which covers cookies. A public feed stays one subscription, because the core has one per feed and its data is the same for all,
but its requests use the credentials of the oldest current listener. `useFeed` subscribes again when credentials change, and reads no
private state before it has subscribed, because React renders the new component before it unmounts the old one.

**Test.** `js/test/credentials.test.ts`.

**Cost.** A remount of a private feed shows `loading` and sends one more request. Components that each create their own `fetch` function for
a private feed each poll. A `fetch` function that a parent creates in every render restarts the feed at each such render.

**Rejected options and wrong guesses.** Putting credentials in `Feed.id` would put them in storage. Taking the identity of `fetch` as a
plain dependency of `useFeed` loops for ever when the source is declared in the render, so the hook renders once more to see whether the
function is stable. A token that changes inside one function or one cookie, while a listener stays, is not observable.
