# Switches that are off by default

A switch is off if turning it on everywhere would break a promise or cost most deployments more than it gains. The figures are those of the entries named.

| switch | gains | is off because | entry |
| --- | --- | --- | --- |
| `directFallback` | A tab that cannot reach the mesh stays live. | 1% of the tabs doing so cost several times the whole budget. | [joining](joining.md) |
| `receiveOnly` | The peer needs no credentials, and neither routes nor holds. A tab took 1.8 times the CPU time of polling, where a leaf meets 2.5 times only with few links (measured). | A feed whose watchers all have it is never fetched, and a mesh in which most have it starts slowly (`K11`). | [browser-cost](browser-cost.md), [joining](joining.md#receive-only-tabs-kept-a-mesh-from-being-founded) |
| `--stun-listen`, `--turn-address` | Tabs link across NATs, and through a relay where that fails. | They open further public ports, and the relay serves anyone. | [turn-as-a-last-resort](turn-as-a-last-resort.md) |
| `includeLoopback` | Native peers link on a host with no other interface. | No other host can reach those addresses. Its cost was not measured. | |
| `--delivery pull` (testbed) | No version is displayed before it is stored. | Delivery takes over three times as long. | [delivery](delivery.md) |
| `--readable` (mock provider) | Contents are JSON that a page can show. | They ignore `payload_bytes`, so a run's traffic is not the scenario's. | |
| `--opaque-throttle` (mock provider) | A page meets a 429 without CORS headers. | That hides the `Retry-After`, which most tests rely on. | |
| `--provider-date` (audit) | Feeds are live at every seed. | The default is harder on cost. | [audit](audit.md) |
| `--watcher-publishes` (gossipsub benchmark) | The publisher has a tab's uplink. | The default is gossipsub's best case. | [gossipsub](gossipsub.md) |
