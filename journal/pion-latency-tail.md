# pion's latency tail on unreliable channels

## Problem

The protocol repairs loss itself, and assumes that a packet on an unordered channel without retransmission either leaves at
once or is lost. Earlier measurements at 80 ms and 2% loss, one 600 B message a second, gave p50 / p99 / max of
83 / 87 / 97 ms when Chromium sent and 83 / 447 / 2451 ms when pion sent. At 10 messages a second pion had no tail.

## Cause

From pion/sctp 1.12.4, `association.go`:

1. When the last packet sent, or its acknowledgement, is lost, no later acknowledgement reveals the gap, and the
   retransmission timer expires. At 10 messages a second a later one reveals it first.
2. The timeout sets the congestion window to one MTU, although the message is abandoned and not sent again.
3. A new message leaves only if the bytes in flight plus its own fit in the window, and the abandoned 600 B count as in flight until a
   FORWARD-TSN is acknowledged. That takes a round trip plus the 200 ms delayed acknowledgement: 80 + 160 + 200 = 440 ms,
   the measured p99. A second loss adds a timeout, which doubles each time.

This predicts that messages small enough for two to fit in one MTU have no tail. At 100 B, with default settings, p99 was
84 ms and the maximum 88 ms (one run).

## Options

Measured on real loopback sockets with an added 80 ms one way and 2% loss in each direction, pion to pion: 60 links, one
send per second for 40 s. The variants ran side by side on a shared host. Ranges are over four runs, in ms; p50 was 81 in all.
This table has `MaxRetransmits` 0 in link.go; the next section explains why it is now 1.

    go test ./internal/webrtc -run '^$' -bench LatencyTail -benchtime 1x

| settings | 600 B: p99 | p99.9 | max | 15 x 1,100 B: p99 | p99.9 | max |
| --- | --- | --- | --- | --- | --- | --- |
| default | 443 to 447 | 444 to 3,403 | 1,443 to 6,244 | 405 to 566 | 928 to 3,051 | 1,771 to 4,733 |
| timeout at most 1 s | 443 | 444 to 1,242 | 446 to 1,444 | 404 to 412 | 765 to 1,255 | 934 to 1,928 |
| window at least 128 KiB | 82 to 84 | 83 to 90 | 88 to 93 | 87 to 89 | 245 to 404 | 405 to 408 |
| both (chosen) | 82 to 84 | 83 to 93 | 84 to 101 | 87 to 242 | 403 to 405 | 406 to 409 |

The minimum window removes the tail for single messages. It equals the link's send buffer, so SCTP's congestion control is in
effect off, and pacing is left to the core's own window. Loss stayed at 2 to 3%, with 4.2 datagrams per sparse message
(ICE keepalives included) in every variant.

The cap on the timeout gains nothing in this experiment once the window is fixed. It stays because abandoned bytes hold the
send buffer until the timer fires, which after a long blackout would otherwise be up to 60 s; that is derived, not measured.

## One retransmission costs less than none

With `MaxRetransmits` 0, pion marks a packet abandoned as it first sends it. Every acknowledgement that arrives with data in flight
then triggers a FORWARD-TSN, which is itself acknowledged. My sparse experiment could not show that; `fetchmesh cluster` did. With 20 peers and
an unlimited uplink, mean upload was 317 to 342 kbps with 0 and 146 to 156 kbps with 1 (three runs each, real sockets). The benchmark, three runs each:

| traffic | `MaxRetransmits` | datagrams per packet | lost | p99, ms |
| --- | --- | --- | --- | --- |
| 200 B every 200 ms | 0 | 3.00 to 3.08 | 2.1 to 2.2% | 82 to 84 |
| | 1 (chosen) | 2.19 to 2.24 | under 0.1% | 443 |
| 600 B every second | 0 | 4.20 to 4.22 | 2.3 to 2.8% | 82 to 85 |
| | 1 | 4.26 to 4.28 | under 0.1% | 1,002 to 1,006 |
| 15 x 1,100 B every second | 0 | 1.53 to 1.60 | 2.0 to 2.2% | 86 to 90 |
| | 1 | 1.52 to 1.56 | about 0.1% | 569 to 570 |

The higher p99 is the 2% of packets that were lost before and now arrive late, which the core treats like any reordered duplicate.
First transmissions still leave at once: in one further run p97 was 86 and 85 ms for the first two kinds of traffic, and 132 ms for bursts.
The limit applies to the sender only, so browsers keep 0.

## What remains

Bursts still have a tail in steps of one round trip (242 and 404 ms), for about 1% of packets with `MaxRetransmits` 0. My first guess, that the window
explained everything, was wrong: pion also limits each pass of its write loop to 1.25 to 4 packets during tail-loss recovery, and
has no setting for it. A copy of pion/sctp with that limit disabled gave p99 83 to 86, p99.9 88 to 91 and max 91 to 100 ms over three
runs, which confirms the cause. I did not ship the copy: a `replace` directive does not reach programs that import this
module, and the limit never delays the first packet of a burst.

## Later changes

The minimum window then became 4,380 B, [later 11,910 B](browser-cost.md#start-up), and `MaxRetransmits` 2; [cluster.md](cluster.md#the-gap-to-the-simulator) has the reasons. In one run of the benchmark p97 was 82 to 83 ms for single
messages, as before, and 404 ms for bursts.
