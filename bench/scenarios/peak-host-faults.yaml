# peak.yaml for 10 minutes, and 10 more for faults from outside. docs/swarm.md has their schedule.
name: peak-host-faults
duration: 20m
feeds:
  groups:
    - {name: prices, count: 1000, cadence: periodic, timing: declared, payload_bytes: {median: 350, p99: 900, max: 1000}}
    - {name: balances, count: 400, cadence: irregular, timing: hint, payload_bytes: {median: 200, p99: 900, max: 1000}}
    - name: chain_state
      count: 200
      cadence: periodic
      interval: {min: 12s, max: 12s}
      aligned: true
      timing: declared
      payload_bytes: {median: 1750, p99: 4000, max: 8000}
    - {name: long_poll, count: 100, cadence: irregular, timing: long_poll, payload_bytes: {median: 350, p99: 900, max: 1000}}
    - {name: blind, count: 300, cadence: irregular, timing: none, payload_bytes: {median: 350, p99: 900, max: 1000}}
events:
  - {at: 890s, type: signaling_outage, for: 70s}
