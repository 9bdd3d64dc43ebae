# view-4: a tab never moved to the second instance when the first one's provider failed

**Found by** the page tester (a model).

**How it showed.** With a 503 or a 401 at the first instance's provider, every retry went there again, in Chromium and Firefox.

**Cause.** The page judged the instance from a copy of the response, in the background. The caller aborts a failed request at once, which in a browser also fails the read of that copy.

**Fix.** `ProxyFailover.send` judges the body before it returns the response.

**Test.** "an instance is demoted although its caller aborts the request as soon as it has the response" in `js/test/proxy.test.ts`.

**Cost.** None: no caller acts on a proxy's response before its body is complete.
