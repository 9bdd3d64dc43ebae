# Journal

One entry for each design decision: the problem, the options with their numbers, the choice, and what failed. An entry describes the code of its time; the [manual](../README.md#documentation) describes today's.
Start with [five rules](five-rules.md), which replaced many of the entries on single bugs in [fixes](fixes). Those are named by the id that their tests use.

## Who fetches, and the bill

- [sortition](sortition.md): what other systems do, and why open sortition costs too much here.
- [baseline](baseline.md): the required mechanism as stated, at 4.9 requests per update. **Replaced** by the shortlist and the standing pull.
- [election](election.md): open sortition, a shortlist or claims. **Replaced** by the next.
- [leader-free-election](leader-free-election.md): each member of the shortlist decides for itself.
- [late-fetchers](late-fetchers.md): a report before the due time, messages through the root, and links between members.
- [roots-in-growth](roots-in-growth.md): calls with a quota, one lookup per router, and the hand-over.
- [scheduling](scheduling.md): when to fetch, with and without a known period.
- [ledger](ledger.md): one check of both cost limits before each request.
- [resuming after failures](resuming-after-failures.md): each recovery of the provider resumes a feed once.
- [what the limit forces](what-the-limit-forces.md): the bound on the wait after an outage, and the longer waits that were defects.
- [one-set-of-requests](one-set-of-requests.md): one representation of a version's count, and why failed requests are in it.
- [excess](excess.md): a bound on what earlier updates pay for.
- [priority](priority.md): one order of requests for rate limits, the total cap and halts.
- [second-fetchers](second-fetchers.md): optional requests, their budget and audit, and request timing.
- [rejected-keys](rejected-keys.md): tabs whose API key is revoked.
- [shares](shares.md): one budget, however the mesh splits.
- [churn-is-not-a-split](churn-is-not-a-split.md): which losses lower the share.
- [share-return](share-return.md): shorter claims, and a majority that presumes the whole share.
- [savings-for-blind-feeds](savings-for-blind-feeds.md): why blind feeds were stale under churn and after a split into six.
- [priority-on-a-side](priority-on-a-side.md): which feeds a side of a split keeps live.
- [trackers-share-the-joins](trackers-share-the-joins.md): one tracker per newcomer.
- [unseen-requests](unseen-requests.md): requests that a member cannot have heard of.
- [lying-and-failing-members](lying-and-failing-members.md): why four fault tests failed on other draws.
- [reservations](reservations.md): why a version was bought nine times while the mesh grew, and the rule that replaced the timeouts.
- [stalls](stalls.md): feeds that stop, and ninth requests.
- [provider-recovery](provider-recovery.md): feeds resume together after an outage.
- [resume](resume.md): what a peer may do after a pause.
- [batches](batches.md): groups of feeds with one election and one ledger.
- [streams](streams.md): one connection per group, its holder, and what its messages prove.
- [messages-are-responses](messages-are-responses.md): one owner for the leases and the order of streams, and the model test.
- [churn-elections](churn-elections.md): shortlists that were full of departed members, and duplicates on slow paths.
- [churn-cost](churn-cost.md): the share was not a cause; duplicates, reservations and earlier polls for blind feeds.

## Freshness

- [five-rules](five-rules.md): the rules against wrong answers, each known case with its test, and the attempt to break them.
- [replaced-tests](replaced-tests.md): a model's review of the tests that those rules changed.
- [other-draws](other-draws.md): the tests of order, freshness, durability and confirmation under other random draws, and each failure.
- [leases](leases.md): leases without synchronized clocks. **Replaced** by the next for sources with usable times.
- [lease-from-contract-and-reference-clock](lease-from-contract-and-reference-clock.md): inference only shortens a lease.
- [reference-clock-sampling](reference-clock-sampling.md): UTC from `Date` headers.
- [publish-delay-and-feed-ids](publish-delay-and-feed-ids.md): two more facts in the contract, without new ids for existing feeds.
- [polled-lease](polled-lease.md): the same rule in `direct` mode, compared on random sequences.
- [fresh-responses](fresh-responses.md): service workers, the HTTP cache and CDNs.

## Order and storage

- [epochs](epochs.md): how a wrong or withdrawn version is abandoned. Its restored value is **replaced** by the floor.
- [record-order](record-order.md): a response is only as new as its request. Its choice among stored contents is **replaced** by the next.
- [contents-and-retention](contents-and-retention.md): holders keep every content, and `get` is exact by hash.
- [replica-with-an-earlier-state](replica-with-an-earlier-state.md): a later request is not always a later publication.
- [durability](durability.md): retrieval from any surviving holder, and holders that write to storage. Its first half is **replaced** by its second.
- [gets-in-small-and-large-meshes](gets-in-small-and-large-meshes.md): detours that congest five tabs, and a hedge for thousands.
- [two-roots](two-roots.md): the check that keeps a root from confirming a content that another has replaced. **Replaced** by the next.
- [get-without-a-hash](get-without-a-hash.md): a value rests on what the caller itself has displayed.
- [gets-under-churn](gets-under-churn.md): why answers never left a congested holder, and cheaper retries, copies and confirmations.
- [capacity](capacity.md): what gives way on a full peer.
- [storage-is-a-floor-native](storage-is-a-floor-native.md): every start catches up, and no code detects a restore.
- [storage-is-a-floor-in-the-page](storage-is-a-floor-in-the-page.md): the same in a page, with `cached` and `owner`.

## Sources and trust

- [sources](sources.md): a source is one JSON document.
- [feed-identity](feed-identity.md): the endpoint is part of a feed's id.
- [batch-sources](batch-sources.md): how a source declares batches.
- [proofs](proofs.md): every peer verifies an oracle's own signatures.
- [shared-proofs](shared-proofs.md): bounded requests, and a proof that crosses a link once.
- [absent-confidence](absent-confidence.md): a missing confidence is not 0.
- [statement-with-the-source-key](statement-with-the-source-key.md): a provider's signature names its source.
- [signing-proxy](signing-proxy.md): a stateless signer for providers that sign nothing.
- [proxy-observation-time](proxy-observation-time.md): why the proxy's time is the revision and not `asOf`, and what a relay can still do.
- [chain-of-a-block](chain-of-a-block.md): which chain a block belongs to, and which unit a balance has.
- [viem](viem.md): where to intercept a wagmi app's reads.
- [shared-reads-equal-plain-viem](shared-reads-equal-plain-viem.md): a read that could differ is not shared.

## Links and delivery

- [rendezvous-hashing](rendezvous-hashing.md): finding a feed's holders with 60 links.
- [joining](joining.md): growth from one tab to 150,000.
- [size-estimation](size-estimation.md): the gossiped number of peers.
- [routers](routers.md): few routers, chosen by load.
- [crowds](crowds.md): newcomers that serve each other, reloads, and the backstop for routers that fall behind.
- [crowd-routers](crowd-routers.md): how many routers a crowd gets, and when its newcomers wait.
- [founding](founding.md): hundreds of routers found a mesh together.
- [spike-misses](spike-misses.md): each speed target that spikes and churn miss, with its breakdown and attempts.
- [failure-detection](failure-detection.md): links that survive slowness.
- [congestion](congestion.md): a window for a 1 Mbps uplink.
- [congested-routers](congested-routers.md): tabs with 50 to 150 feeds, which take each from any neighbor.
- [nat-traversal](nat-traversal.md): NATs, changes of network and slow STUN.
- [turn-as-a-last-resort](turn-as-a-last-resort.md): a relay in the tracker, for tabs whose direct links fail.
- [delivery](delivery.md): the standing pull against announce, then pull.
- [shortcuts](shortcuts.md): links past idle relays. **Replaced** by the next.
- [trees](trees.md): a watcher takes the earliest free slot.
- [standby-parents](standby-parents.md): a second source among the neighbors, more first-hop relays, and fewer acknowledgements.
- [large-content](large-content.md): fan-out in proportion to a measured uplink.
- [spread-at-full-size](spread-at-full-size.md): watchers on long routes, delegates, and less slack for deep trees.
- [compressed-content](compressed-content.md): deflate, zstd, dictionaries and edits.
- [churn-overlay](churn-overlay.md): weak and distant routers, replacement against growth, and the overlay that a surge shattered.
- [churn-trees](churn-trees.md): routes that outlived their watchers, pings ahead of updates, and what placement costs under churn.
- [churn-transport](churn-transport.md): a window for long paths, deferred acknowledgements, a budget for pings, and fewer copies.

## Structure and drivers

- [packages](packages.md): one package for each protocol of the core.
- [switches](switches.md): what each switch that is off by default gains, and why it is off.
- [browser-driver](browser-driver.md): download size, CPU and memory of a tab.
- [shared-peer](shared-peer.md): one peer for the tabs of a browser, with no promise that rests on the lock.
- [browser-cost](browser-cost.md): the round trips of a visit, a smaller module, a log in place of IndexedDB, and what links cost.
- [hidden-tab-timers](hidden-tab-timers.md): why the peer runs in a Worker.
- [rollback](rollback.md): `direct` mode as the way out of the mesh, without WebAssembly.
- [native-driver](native-driver.md): a status is read, not queued.
- [many-feeds](many-feeds.md): 8,192 feeds on a native peer, with a write-ahead log.
- [log-damage](log-damage.md): how the write-ahead log tells damage from an interrupted write.
- [pion-latency-tail](pion-latency-tail.md): delays on pion's unreliable channels.

## Tests and measurements

- [simulator](simulator.md): a windowed parallel event loop.
- [swarm](swarm.md): modelled links in real time, on many hosts.
- [cluster](cluster.md): scenarios on real sockets.
- [checker](checker.md): what the checker may believe.
- [audit](audit.md): a second checker that shares no code with it.
- [independent-check](independent-check.md): the promises on real sockets under faults, with streams, the proxy, deltas, second fetchers and browsers.
- [acceptance-tests](acceptance-tests.md): small scenarios and random fault schedules.
- [tests-of-known-issues](tests-of-known-issues.md): each row of the known issues names its expected failures, and the attempts to reproduce the rest.
- [replaced-tests-0.5.0](replaced-tests-0.5.0.md): each changed test and promise of that release, and whether it is as strict.
- [browser-tests](browser-tests.md): what only real browsers show.
- [substituted-records](substituted-records.md): results in which a peer has put an old signed record.
- [timing-by-interface](timing-by-interface.md): small and large inputs through TypeScript, Go and the CLI, and the worst gap.
- [where-the-time-goes](where-the-time-goes.md): the phases of a delivery at full size, beside their limits.
- [spikes-on-real-sockets](spikes-on-real-sockets.md): 2,250 joins a second on four trackers, and a surge and a reload over WebRTC.
- [replaced-tests-churn](replaced-tests-churn.md): the same for the tests that the work on churn changed.
- [checks-of-0.5.0](checks-of-0.5.0.md): what the testers found in the fixes, what the fixes cost, and the leads that are open.
- [final-checks-of-0.4.0](final-checks-of-0.4.0.md): every scenario on new seeds, the attempts at a million tabs, and what got worse.
- [full-size](full-size.md): the trees at 150,000 tabs.
- [churn-at-full-size](churn-at-full-size.md): where the time goes in short visits and a redeploy at 150,000 tabs, before and after.
- [churn-mixes](churn-mixes.md): twelve random mixes of traffic, before and after that work.
- [questions-at-full-size](questions-at-full-size.md): what only runs of 150,000 tabs can answer.
- [centrifugo](centrifugo.md): a fan-out server as a baseline.
- [latency-misses](latency-misses.md): each missed target of the scenarios on latency, with its breakdown and the attempts.
- [speed-misses](speed-misses.md): the missed targets, and what was tried.
- [gossipsub](gossipsub.md): the comparison, which gossipsub wins on latency.
- [compatibility-of-0.4.0](compatibility-of-0.4.0.md): the programs and the storage of earlier builds on this release, and peers of a later one.
- [final-checks-of-0.3.0](final-checks-of-0.3.0.md): what was run before that release.
