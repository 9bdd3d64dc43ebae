# oracle-3: six long polls starve the other feeds of an HTTP/1.1 origin

**Found by** the oracle tester (a model). **Open.**

**Symptom.** In one tab, another feed of the origin was live 43% of the time beside 6 long polls, 7% beside 8 and 4% beside 20. It was marked stale, so no value was wrong.

**Cause.** Chromium opens six HTTP/1.1 connections to an origin, and queues further requests. The same script has the feed live 99% of the time beside 5 long polls, and beside 20 behind an HTTP/2 proxy.

**Why there is no fix.** No change was tried, because each of these breaks a promise. Take seven long-poll feeds that publish once a minute at unknown times, and one tab.
With six connections, some feed has no open request at any time. It is live only if it is asked again within 5 s, so the tab sends at least 12 requests a minute that no update has caused.
The cost promise allows 10.5 for all seven.

| option | why not |
| --- | --- |
| hold at most five long polls, and poll the other feeds or rotate them | it breaks the cost promise, as above |
| hold at most five, and leave the other long polls stale | it saves the polled feeds only by giving up long polls, and would do so over HTTP/2 too: a page sees another origin's protocol only with `Timing-Allow-Origin` |
| hand the surplus to other peers | a lone tab has none, and a tab cannot count the connections that its application and the browser's other tabs hold |

**What changed.** `docs/sources.md` asks for HTTP/2. `doctor` warns about a public long poll that is answered with HTTP/1, and fails if the origin has six of them and a seventh feed.

**Tests.** "oracle-3" in `js/test/connection-limit.test.ts` is expected to fail; its `fetch` models the browser's limit. `TestLongPollsThatUseEveryConnectionFail` covers `doctor`.
