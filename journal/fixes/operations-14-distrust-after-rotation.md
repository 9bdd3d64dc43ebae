# operations-14: after a key rotation, unrelated feeds were not saved

**Found by** the operations tester (a model).

**How it showed.** In a mesh of five correctly configured peers, 10 to 13 of 16 feeds of another source had no saved version once the old signer set was removed.

**Cause.** A neighbor's last record of an idle oracle feed had the retired key. Its receiver took it for a forgery, and for 60 s chose that neighbor as a replica of no feed.

**Fix.** Two honest peers can disagree on an oracle's record, because their signer sets differ. Such a sender is still avoided as a parent, but stays a candidate for replicas.

**Test.** `TestRecordWithRetiredSignersDoesNotKeepItsSenderFromHoldingOtherFeeds`.

**Cost.** A peer that forges oracle records can be a replica meanwhile. One that forges nothing could always acknowledge and discard.
