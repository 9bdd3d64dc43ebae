# static.yaml with no packet loss, so that no result depends on the model of retransmission.
name: static-lossless
tabs:
  session: {median: 8760h, p99: 8760h}
  resubscribe_interval: 0s
network: {loss: 0}
