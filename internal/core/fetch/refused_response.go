package fetch

import (
	"cmp"
	"crypto/sha256"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A response counts toward the version that it names, also if its signature or its content has failed a check.
// Counted toward the known version, a few seconds of such responses would use up a limit that lasts for 10 minutes.

// computeRefusedKey returns the key of the version that result names if that is later than known, which may be nil, and otherwise zero.
func computeRefusedKey(contract *record.Contract, known *record.Record, result *driver.FetchResult) ledger.Key {
	if known == nil || contract.IsUnversioned || result.Version <= known.Version || result.Outcome == driver.OutcomeUnchanged {
		return 0
	}
	return ledger.ComputeKey(contract, &record.Record{Version: result.Version, Hash: sha256.Sum256(result.Content)})
}

// settleRefusedItem precedes the failure of item, whose part of the response has no valid record.
// It returns the time to which the item must be postponed, or -wire.Never.
func settleRefusedItem(item *batch.Item, part *driver.FetchResult, answer *batch.Answer) wire.Time {
	// The failure of an item without a record is exempt, because the provider may never have served it. This response shows that it has.
	version := computeRefusedKey(&item.Contract, cmp.Or(item.GetKnown(nil, true), &record.Record{}), part)
	if version == 0 || answer.IsExempt {
		return -wire.Never
	}
	item.Ledger.SettleRefusal(answer.RequestID, answer.At, version)
	return item.Ledger.GetRefusalRetryTime(answer.At, version)
}
