# TURN as a last resort

**Problem.** Behind a firewall that drops UDP a page stayed empty, unless its operator ran coturn. With a TURN URL, every connection of every tab held a port on that server, even if it ended up direct.

**Choice.** The tracker serves STUN and TURN with pion. The core says for each link whether it may use TURN: only after direct links have failed for 2 s, and then for two links.
The page leaves the TURN URLs out of every other connection. A tab with UDP blocked is live 9.1 s after its first navigation, at 80 ms from every host, and after 4.2 s without latency (measured).

**What failed.** A browser also uses a `turn:` URL for STUN. Removing it left a deployment that lists no other URL without reflexive candidates, and a test took 52 s in place of 14. It now becomes a `stun:` URL.

**Risk.** Anyone can get a credential, as anyone can open the page. So the relay has quotas for ports, addresses and bytes, and sends only to public addresses.
