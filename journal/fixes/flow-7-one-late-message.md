# flow-7: one late message makes the quiet feeds of its connection stale for a minute

**Found by** the streams tester (a model). **Open.**

**How it showed.** One quote came 4.8 s late, and no other data followed. Its feed and a quiet neighbor were live for 10 to 20% of the next minute.

**Cause.** A provider whose data lags behind its pongs sends the same messages, and [flow-5](flow-5-reconnect-forgot-the-lag.md) is that case. Only a version that arrives on time tells the two apart, and a new subscription brings none.

**Not tried.** A shorter memory for a short lag would make the marks of a steadily lagging provider late by that lag.

**Test.** "flow-7: keeps a quiet feed live after one late message of another" is expected to fail.
