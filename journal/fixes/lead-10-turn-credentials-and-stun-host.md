# lead-10: `--stun-host HOST:PORT` gave invalid URLs, and a native peer cannot renew a TURN credential

**Found by** the servers tester (a model), as a lead.

**The host.** Confirmed in the code: the value was joined with the port as if it were an IPv6 address, which gave `stun:[HOST:PORT]:3478`. The tracker now refuses it at the start, with status 2.
`TestDoctorAndTrackerExitStatus` has the case.

**The credential.** Confirmed in the code, and not changed. `/ice-servers` gives a credential that starts links for 10 minutes and ends with the process, and a native peer's `iceServers` are a fixed list.
Renewal needs a new option, and a credential that lasts would not survive a restart without state in the tracker. No document promised that pairing. The deployment guide now says that a native peer which needs TURN needs a server with a permanent user.
