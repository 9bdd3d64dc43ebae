// Package display decides which record of a watched feed the application sees, and with which status.
//
// Invariant: (epoch, version) never decreases from the stored one, which is never displayed itself, and a live value has an unexpired lease.
//
// # Other epochs and contents
//
// Each side of a partition counts its own epochs, so a higher epoch alone does not lower the displayed version. The record must have been requested
// after the displayed one was served, and have a later publish time or a lease that starts well after the displayed one arrived. Another content of
// the displayed version is refused if it has an earlier publish time or AsOf, unless it leads in both epoch and revision.
//
// # The first value
//
// It waits for a record whose next request was not yet due when the peer started. While the share is under 1 another side may be ahead, so the
// record's request or lease must date from after the start. With the whole share the wait ends after CatchUpTimeout. It starts again whenever a subscription is answered late.
//
// A restored record with the provider's signature is replaced only by a later one, unless its time is in the future. Any other record that may be
// older than the restored one needs a later publish time, or a lease that starts after the restore. A lower version needs that lease in any case, and
// a later publish time or the fetchers' verdict of a new epoch. A higher one must not have been published earlier. testdata/lease/cases.json has
// examples of all these rules.
package display
