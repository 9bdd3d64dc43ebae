# read-1, read-5, read-10: open cases of queries and shared reads

**Found by** the tester of the clients' fixes (a model), in real browsers. None is fixed.

| id | how it shows | cause | why it is open | test |
| --- | --- | --- | --- | --- |
| read-1 | A user who is selected while the previous one's `useSuspenseQuery` is suspended gets that user's data for one poll. | React keeps no state of a suspended component, so its repetition and another user's first render make the same calls. | Starting the subscription again for each of them never renders. `owner` prevents it. | `unnamed-user` |
| read-5 | With a signing proxy of 0.4.0, several reads of a new page all go to the application's own transport. | That proxy refuses `isolatesCalls`. | Repeating the feed without it would bring back the wrong values of app-14. It ends when the proxy is upgraded. | None: it needs the earlier binary. |
| read-10 | A memoized query that `<Activity>` reveals paints its last `success` for one frame. | React subscribes again only after the paint, and the binding cannot make it render. | It needs a layout effect, as `useFeed` has, and so a hook in place of options. | None: it needs a real paint. |
