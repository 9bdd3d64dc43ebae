# Late calls and unsaved versions that stay open

These come from the project's known issues and journal. Each needs only plain use or one fault. All figures are simulated unless stated.

| id | state | attempt or reason | expected failure |
| --- | --- | --- | --- |
| open-42 | Under short visits some versions get no `saved` event. | The root checks were a suspected cause. Without them 30 tabs save 94.2% in place of 93.2% (12 seeds), and three tabs 93.8% in place of 94.1% (8 seeds). The rest is not traced. | `unsaved-short-visits` |
| open-49 | A shown version is lost if its fetcher crashes before the save. | Not attempted. Showing only saved versions puts a write and a round trip before every update, and a mesh of two devices would show nothing. | `shown-before-saved` |
| slow-leaf | A leaf on a slow path needs 8 s for new routers. | The fixes of the queues and of the overload leave the test failing. | `slow-leaf` |
| K12 | Links of 1.5 s | Three hops each way take 9 s before any loss: see [K12](K12-late-get-on-bad-networks.md). | `K12` |
| calls-6 | late calls after a common pause | The pause demotes every router. A trial by a reviewer (a model) that kept the roles passed 2,000 seeds, but left a small mesh unjoined for 25% of the time where 15% are allowed. | `calls-6` |
| K13, operations-1 | unsaved versions | No new attempt; see [K13](K13-record-9-large-versions-on-slow-links.md) and [operations-1](operations-1-outdated-root.md). | `K13`, `operations-1` |
| open-43, open-44 | late calls in a reload after a surge, and on a newcomer after three crashes | Not reproduced, and not attempted. | none |
| open-48 | Five peers cannot hold 8,192 busy feeds. | Each version needs three of their 96 MiB for 10 minutes. | none |
