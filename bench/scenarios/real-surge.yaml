# The audience grows from 40 to 400 peer processes in 10 s, on the feeds of peak-40-feeds.yaml.
name: real-surge
warmup: 30s
duration: 50s
tabs: {count: 40}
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
  - {at: 5s, type: join, fraction: 9, over: 10s}
