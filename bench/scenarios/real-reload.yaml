# All 300 peer processes reload within 30 s, on the feeds of peak-40-feeds.yaml.
name: real-reload
warmup: 45s
duration: 75s
tabs: {count: 300}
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
events:
  - {at: 5s, type: reload, fraction: 1, over: 30s}
