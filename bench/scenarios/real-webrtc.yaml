# 1,000 peer processes over real WebRTC with the feeds of peak.yaml, under kills and pauses.
name: real-webrtc
warmup: 100s
duration: 5m
tabs: {count: 1000}
events:
  - {at: 120s, type: crash_winners, phase: after_fetch, probability: 0.2, for: 30s}
  - {at: 160s, type: pause, fraction: 0.1, for: 20s}
  - {at: 210s, type: leave, fraction: 0.3, over: 60s, crash_fraction: 1}
