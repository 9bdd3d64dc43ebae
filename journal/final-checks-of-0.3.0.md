# The checks of release 0.3.0

All ran on one busy machine. After 879eba4 the core changed twice: for [wake-1](fixes/wake-1-lag-after-a-sleep-of-several-tabs.md), and for [budget-1](fixes/K15-answers-before-a-short-outage.md).

| check | code | result |
| --- | --- | --- |
| an independent record of four loads of 11 minutes, with 7 to 20 native peers, by a tester (a model) | 879eba4 | No wrong content, lower version, late mark, failed or late `Get`, or exceeded cost limit. A batched feed was up to 176 s late twice. In 4 `saved` events a holder already had the replacement (queue-2), and 49 versions never had three holders, 48 of them in the load with restarts. |
| audit `churn` and `restart`, seed 851 | 879eba4 | Passed. |
| audit `split`, seed 851 | 879eba4 | `retrieval` failed for 2 of 19,493 calls, both by one client and for versions with one running holder. Not traced (K10). |
| audit `unreliable`, seed 851 | 879eba4 | `recovery` failed for 9 of 869 subscriptions, among them a hinted feed behind lagging replicas. Not traced. |
| `peak-host-faults` in 21 processes with 1,500 tabs | 879eba4 | 2 of 19,542 retrievals failed, as the six-way split began. No other violation. |
| 200 random split schedules, seeds 5001 to 5200 | the last | All kept both cost limits and had no late mark. Seed 5074 had 3 late or failed retrievals, and four seeds had 98.5 to 98.9% of their updates on time, against 99%. |
| the scenarios at up to 10,000 tabs, seed 8301 | the last | `outage` had 92.7% on time against 93%, and `cold-start` 98.3% against 99%. `islands` met its targets with 97 late retrievals. |

Earlier, at b70e30f and with timers up to 1 s late, the audit's `restart` and `unreliable` failed many checks, among them 22 results of `latest_content`. `Get` has [changed](fixes/overloaded-get-returns-earlier-content.md) since, and no run was as overloaded again.

The browser test of a modified peer that repeats an oracle's record failed in 2 of 3 runs of the whole suite under load, and in none of 10 alone. One tab's feed was stale for a moment, once or twice, and no wrong value showed. It was not traced (K27).
