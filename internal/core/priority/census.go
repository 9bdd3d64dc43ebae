package priority

import (
	"math"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// censusMemory is the time constant of the smoothed count. A subtree that changes its route is counted twice or not at all for a few seconds.
const censusMemory = 10 * time.Second

// TabCount is the number of peers in a subtree of the routes that a Usage takes. It is only shown, and decides nothing.
type TabCount float64

// Encode writes c.
func (c TabCount) Encode(w *wire.Writer) { putQuantity(w, float64(c)) }

// DecodeTabCount reads what TabCount.Encode wrote.
func DecodeTabCount(r *wire.Reader) TabCount { return TabCount(getQuantity(r)) }

// Smooth returns the estimate that follows c, elapsed later, if the latest count is counted.
func (c TabCount) Smooth(counted TabCount, elapsed time.Duration) TabCount {
	if c == 0 {
		return counted
	}
	// The mean is geometric, so that a forged count of any size is forgotten within a minute.
	return counted * TabCount(math.Pow(float64(c/counted), math.Exp(-float64(elapsed)/float64(censusMemory))))
}
