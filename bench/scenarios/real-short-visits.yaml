# 300 peer processes with the visits, classes and links of scenarios/short-visits.yaml, on the feeds of peak-40-feeds.yaml.
name: real-short-visits
warmup: 45s
duration: 75s
tabs:
  count: 300
  session: {median: 1m, p99: 5m}
  crash_fraction: 0.6
  classes:
    - {name: desktop, fraction: 0.2, upload_kbps: 5000}
    - {name: desktop_hidden, fraction: 0.2, upload_kbps: 1000, hidden: true}
    - {name: office, fraction: 0.1, upload_kbps: 5000, nat: symmetric}
    - {name: phone_wifi, fraction: 0.25, upload_kbps: 1000, mobile: true}
    - {name: phone_cell, fraction: 0.25, upload_kbps: 500, nat: symmetric, mobile: true}
feeds:
  groups:
    - {name: prices, count: 20, cadence: periodic, timing: declared, payload_bytes: {median: 350, p99: 900, max: 1000}}
    - {name: balances, count: 8, cadence: irregular, timing: hint, payload_bytes: {median: 200, p99: 900, max: 1000}}
    - name: chain_state
      count: 4
      cadence: periodic
      interval: {min: 12s, max: 12s}
      aligned: true
      timing: declared
      payload_bytes: {median: 1750, p99: 4000, max: 8000}
    - {name: long_poll, count: 2, cadence: irregular, timing: long_poll, payload_bytes: {median: 350, p99: 900, max: 1000}}
    - {name: blind, count: 6, cadence: irregular, timing: none, payload_bytes: {median: 350, p99: 900, max: 1000}}
network: {jitter: 30ms, loss_burst: 2, unlinkable_pair_fraction: 0.15}
events:
  - {at: 0s, type: network, latency: 250ms, loss: 0.04, fraction: 0.2, for: 75s}
