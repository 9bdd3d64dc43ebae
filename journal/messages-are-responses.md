# A stream's message is a response

## Problem

Testers found 26 bugs in streams, and the same declarations were right when polled. `streaming` and `stream-connection.ts` each had rules of freshness and order beside those of `lease` and `record`.

## Decision

`lease.Stream` gives each message the earliest time at which a response with its content can have been generated. `Evidence.Observe` then judges it, so times, `maxLagMs`, the longest interval and disputes have one owner.

| a stream differs in | because |
| --- | --- |
| No bound needs two messages, and no phase is inferred. | A connection misses no version. |
| Lag is measured per message, and nothing is carried by publish intervals. | A 0.4.0 holder does not maintain those bounds in the table, and one wrong time spoiled them (report-11). |
| A timed lease also ends 5 s after the last message. | It did before, and no lease was to grow. |
| A heartbeat is no second response. | lead-4 |
| A sampled feed counts as one that never rests after 15 versions, not 8. | A stream delivers every version of a burst. With 8, the quarter of a minute of trading in report-1's script would have sufficed, by the code. The mesh had no such rule before, and `direct` mode had 8. |

| rejected, not measured | why |
| --- | --- |
| Judging every message on arrival | A sampled oracle would verify ten proofs for each that it publishes. |
| Passing a heartbeat's confirmation as an adjustment of `asOf` | A poll with the same `asOf` has no such lease. |

## The model test

`internal/testbed/streammodel` draws a declaration and one or two faults, and runs a mesh of 1 to 5 peers on the real parser. `direct` mode replays the same sequences.
Of the first 48, 0.4.0 fails 30 in the mesh and 29 in `direct` mode. The test itself found the replay without usable times, and that a hint without a publish time never counted as overdue.
`-sequence-count`, `-sequence-file` and `FETCHMESH_STREAM_SEQUENCES` run more.

[report-10](fixes/report-10-connections-of-a-source.md) has the figures of `streams.yaml`.
