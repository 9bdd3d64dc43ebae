# A long-poll feed never followed a restarted numbering

Ids: ledger-10, field-8, connectors-15. Found by the ledger, field and connectors testers (models), on real processes.

Every request named the known version, so the provider held it until its new numbering would pass the old. A heartbeat with another version was a plain failure, which the epoch rules never saw.

Such a heartbeat, or a poll that fails after over 4 s without one, now puts the known version in doubt. That travels with the round, and requests name no version until a response is accepted. The same holds while any response is held back.

Test: `TestLongPollFollowsARestartedNumbering`: signed or not, with and without times and heartbeats. Cost: one more request after a long poll that ends in silence.
