# Questions that need a machine of their own

A run of `peak` at full size did not end within 12 minutes on the busy development machine, and smaller runs do not answer these. Each batch of runs takes one machine of 32 cores, which is returned after it.

- Why did one version get 9 requests while the mesh grew to 150,000 tabs, and does the new rule prevent it, for streams too?
- What keeps second fetchers off in the first minutes, and why is the spread 170 ms slower at p99 than with 14,000 tabs?
- Does each change to promotion keep a mesh of that size live, and do the scenarios that need the full size meet their targets?
- What is the largest `spike` that one idle machine of 32 cores carries in real time, with four trackers on TLS? A real-time run is void beside other work.

That machine carried a spike to 18,000 tabs, or 270 joins a second, on 17 cores, and was overloaded by one to 40,000. So one question needs several machines:

- Do four trackers and the routers hold 2,250 joins a second? At that rate of CPU the tabs need about 140 cores, so the run takes 20 machines of 8 for them, two for the trackers and one for the provider.

[They hold](spikes-on-real-sockets.md), on 32 machines for the tabs; 20 were too few. The last question takes one machine of 32 cores, because the development machine runs `million` meanwhile:

- Do `peak`, `spike`, `mass-departure` and `winner-crash` keep the promises at 150,000 tabs on the release's code, and which targets do they meet? The machine also ran most of [the smaller scenarios](final-checks-of-0.4.0.md), and `million` at 300,000 tabs.

## Short visits and a redeploy, for 0.5.0

With 15,000 tabs, short visits have a p99 of 12 s and keep the promises. With 150,000 they have 51 s and break both limits on cost, so a small run does not answer these.
Each batch takes one machine of 32 cores, while the development machine runs the small cases:

- Where does the time go in `full-short-visits` and `full-redeploy` at 150,000 tabs, after the fixes of the ledger, the queue and the record cache?
- Do the changes that help with 15,000 tabs also help with 150,000, and do the promises hold there, in `full-faults` too?
- Are `peak`, `spike` and `cold-start` as fast as before?
