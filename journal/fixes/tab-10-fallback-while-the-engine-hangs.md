# tab-10: `directFallback` waited 120 s if the module's download hung

**Found by** the browser tester (a model).

**How it showed.** With no response for `fetchmesh.wasm`, a feed was `loading` for 120 s. With HTTP 503 it was live after 0.5 s.

**Cause.** The page polled only after the load had failed, and a load times out after 120 s.

**Fix.** A feed that may fall back also polls once no engine has run for 10 s, whether the Worker is loading, silent or being replaced.

**Test.** `js/test/rollout.test.ts`: "the capped fallback starts 10 s after the Worker has begun to hang".

**Cost.** With that option, a tab whose download takes over 10 s pays until it ends.
