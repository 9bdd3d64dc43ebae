# The feeds, subscriptions and links of scenarios/peak.yaml, with no departures and no changes of subscription.
name: static
tabs:
  session: {median: 8760h, p99: 8760h}
  resubscribe_interval: 0s
