package batch

import "time"

// AllowForTransit is lease.Evidence.AllowForTransit for each item of a decoded table.
func (t *Table) AllowForTransit(transit time.Duration) {
	for _, item := range t.items {
		if item.known != nil {
			item.Evidence.AllowForTransit(item.known, transit)
		}
	}
}
