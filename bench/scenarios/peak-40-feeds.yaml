# scenarios/peak.yaml with a fiftieth of its feeds, so that a few hundred tabs share popular feeds. Leaves need over 300 tabs.
name: peak-40-feeds
duration: 60s
tabs: {count: 400}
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
