# scenarios/peak.yaml with a quarter of its feeds. At 8,000 tabs a tab then has about the links that it has at full size,
# where the holders and the elections of 2,000 feeds would dominate.
name: peak-500-feeds
duration: 80s
tabs: {count: 8000}
feeds:
  groups:
    - {name: prices, count: 250, cadence: periodic, timing: declared, payload_bytes: {median: 350, p99: 900, max: 1000}}
    - {name: balances, count: 100, cadence: irregular, timing: hint, payload_bytes: {median: 200, p99: 900, max: 1000}}
    - name: chain_state
      count: 50
      cadence: periodic
      interval: {min: 12s, max: 12s}
      aligned: true
      timing: declared
      payload_bytes: {median: 1750, p99: 4000, max: 8000}
    - {name: long_poll, count: 25, cadence: irregular, timing: long_poll, payload_bytes: {median: 350, p99: 900, max: 1000}}
    - {name: blind, count: 75, cadence: irregular, timing: none, payload_bytes: {median: 350, p99: 900, max: 1000}}
