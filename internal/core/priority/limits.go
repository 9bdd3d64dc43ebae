package priority

import (
	"cmp"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Limits is what the application has declared.
type Limits struct {
	// RequestRate caps the requests per second. Zero means no cap.
	RequestRate float64
	// OptionalBudget is the mean of requests per update at which optional requests stop.
	OptionalBudget float64
}

// Merge returns the stricter of each limit, since the peers of a mesh can be of different releases.
func (l Limits) Merge(other Limits) Limits {
	return Limits{min(cmp.Or(l.RequestRate, other.RequestRate), cmp.Or(other.RequestRate, l.RequestRate)), min(l.OptionalBudget, other.OptionalBudget)}
}

// Encode writes l.
func (l Limits) Encode(w *wire.Writer) {
	putQuantity(w, l.RequestRate)
	w.PutByte(byte((l.OptionalBudget-1)*200 + 0.5))
}

// DecodeLimits reads what Limits.Encode wrote.
func DecodeLimits(r *wire.Reader) Limits { return Limits{getQuantity(r), 1 + float64(r.GetByte())/200} }
