# The feeds of the demo's provider. The dashboard shows every group but the last.
name: dashboard
feeds:
  groups:
    - {name: prices, count: 5, interval: {min: 2s, max: 4s}}
    - {name: streamed prices, count: 1, timing: stream, interval: {min: 500ms, max: 500ms}}
    - {name: balances, count: 3, cadence: irregular, timing: hint, interval: {min: 4s, max: 12s}}
    - {name: Rollup chain, count: 1, interval: {min: 2s, max: 2s}}
    - {name: Sidechain, count: 1, interval: {min: 5s, max: 5s}}
    - {name: Main chain, count: 1, interval: {min: 12s, max: 12s}}
    - {name: background, count: 200, interval: {min: 2s, max: 2s}}
