package batch

import "github.com/fetchmesh/fetchmesh/internal/core/wire"

// Postpone keeps the feed out of all requests before at.
func (i *Item) Postpone(at wire.Time) { i.readyAt, i.dueAt = max(i.readyAt, at), max(i.dueAt, at) }
