# The mix of scenarios/peak.yaml at a tenth of its feeds, for the latency against provider.optional_request_budget.
name: optional-budget
duration: 10m
tabs: {count: 1500}
feeds:
  groups:
    - {name: prices, count: 100, payload_bytes: {median: 350, p99: 900, max: 1000}}
    - {name: balances, count: 40, cadence: irregular, timing: hint, payload_bytes: {median: 200, p99: 900, max: 1000}}
    - {name: chain_state, count: 20, interval: {min: 12s, max: 12s}, aligned: true, payload_bytes: {median: 1750, p99: 4000, max: 8000}}
    - {name: long_poll, count: 10, cadence: irregular, timing: long_poll, payload_bytes: {median: 350, p99: 900, max: 1000}}
    - {name: blind, count: 30, cadence: irregular, timing: none, payload_bytes: {median: 350, p99: 900, max: 1000}}
provider: {optional_request_budget: 1.25}
