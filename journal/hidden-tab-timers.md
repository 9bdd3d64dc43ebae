# Timers in a hidden tab

**Problem.** Most dashboard tabs are hidden, and browsers run a hidden page's timers once a second. A winner that fetches up to a second late
uses a fifth of the 5 s bound and triggers its fallback. It was not known whether a dedicated Worker escapes that limit.

**Method.** A page runs a 50 ms timer chain itself and another in a Worker, which also posts a message to the page at every tick. A second tab is brought to
the front, and `visibilityState` is checked to be `hidden`. Headless Chromium 156 and Firefox ESR 153, real time, a shared machine.

| browser, time hidden | page timer, median | Worker timer, median / max | gap between Worker messages at the page, max |
| --- | --- | --- | --- |
| Chromium, first 5 minutes | 1,000 ms | 51 / 65 ms | 76 ms |
| Chromium, sixth minute | one tick in 60 s | 50 / 53 ms | 52 ms |
| Firefox, 30 s | 1,001 ms | 51 / 56 ms | 56 ms |

**Decision.** The core runs on the Worker's timers, and everything that the page does for it (requests, connections, the stale mark) is started by a message.
`e2e/lifecycle.test.ts` checks the product: with a source sampled every 250 ms in a hidden tab, the page's timers fired every 1,000 ms and the provider
saw a request every 247 ms. So the simulator need not slow the timers of hidden tabs. The driver still reports late timers to the core, for browsers that differ.

**Pitfalls and wrong guesses.**

- Puppeteer starts Chromium with three flags that disable throttling. With them such a test would pass and show nothing, so the harness removes them for all tests,
  and this test first waits until the page's own timers are slow.
- We expected to need a real window under Xvfb. Headless Chromium and Firefox both hide and throttle a background tab.

**Not measured.** Safari, phones, a minimized window, and Firefox beyond the first minute. Polling in `direct` mode uses the page's timers and is throttled.
