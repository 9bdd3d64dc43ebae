package schedule

import "github.com/fetchmesh/fetchmesh/internal/core/wire"

// GetFindingRequest returns the id and the time of a request that found the current version. isListed is false once all have expired.
func (l *Ledger) GetFindingRequest() (id uint32, at wire.Time, isListed bool) {
	for _, e := range l.entries[:l.entryCount] {
		if e.kind == AnswerNew {
			return e.id, e.at, true
		}
	}
	return 0, 0, false
}
