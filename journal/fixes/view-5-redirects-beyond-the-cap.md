# view-5: redirects took a page to 1.8 times its cap

**Found by** the page tester (a model).

**How it showed.** 20 feeds with a cap of 20, whose provider redirects, sent 36, 34 and 22 requests in three minutes.

**Cause.** A redirect was charged after its response, without a token, so every request that had started meanwhile overdrew the cap.

**Fix.** Unless a source's last response came without a redirect, each open request keeps a token of each cap until its headers arrive. A poll
waits for those tokens, and so does a request of the mesh, which the page refuses only if they were needed.

**Test.** `js/test/request-limits.test.ts`: "the polls of 20 feeds use a cap of 20", and "18 requests of the mesh at once".

**Cost.** If a page's first requests need over half of a cap, the rest start one response later. The mesh takes a refusal for a failed request.
A source that begins to redirect while the page runs can still exceed the cap once, by its open requests.
