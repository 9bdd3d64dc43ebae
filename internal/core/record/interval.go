package record

import "time"

// GetLongestInterval returns the time within which c says that a version is replaced, or zero.
func (c *Contract) GetLongestInterval() time.Duration {
	switch {
	case c.Timing == TimingDeclared || c.Timing == TimingSampled:
		return c.Period + c.Jitter
	case c.MaxInterval != 0:
		return c.MaxInterval + c.Jitter
	}
	return 0
}
