package coretest

import (
	"strings"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
)

// BatchPeriod is the interval between the versions of a batched feed.
const BatchPeriod = 4 * time.Second

// ResolveTestItem is a declaration that allows every parameter which starts with "coin".
func ResolveTestItem(parameter string) *core.Descriptor {
	if !strings.HasPrefix(parameter, "coin") {
		return nil
	}
	return NewBatchedDescriptor(parameter)
}

// NewBatchedDescriptor returns a signed feed that may share requests with its siblings.
func NewBatchedDescriptor(name string) *core.Descriptor {
	descriptor := NewDescriptor(name)
	descriptor.Contract.Period, descriptor.Batch.Limit = BatchPeriod, 100
	return descriptor
}

// BatchNetwork is a Network whose provider sells batches.
type BatchNetwork struct {
	*Network
	// ParameterCounts counts the requests that named each parameter.
	ParameterCounts map[string]int
	RespondToItem   func(parameter string) driver.FetchResult
}

// NewBatchNetwork returns a mesh whose provider answers batched requests.
func NewBatchNetwork(t testing.TB, tabCount int) *BatchNetwork {
	n := &BatchNetwork{Network: NewNetwork(t, tabCount), ParameterCounts: map[string]int{}}
	n.RespondToItem = func(parameter string) driver.FetchResult { return n.BuildResponse(NewBatchedDescriptor(parameter)) }
	n.RespondToBatch = func(items []driver.FetchItem) (result driver.FetchResult) {
		for _, item := range items {
			n.ParameterCounts[item.Parameter]++
			result.Items = append(result.Items, n.RespondToItem(item.Parameter))
		}
		return result
	}
	return n
}

// StopItem makes the current version of the feed called name its last.
func (n *BatchNetwork) StopItem(name string) {
	respond, descriptor := n.RespondToItem, NewBatchedDescriptor(name)
	version, publishedAt := n.GetVersion(descriptor), n.Now.Truncate(BatchPeriod)
	n.RespondToItem = func(parameter string) driver.FetchResult {
		if parameter == name {
			return n.SignResponse(descriptor, version, publishedAt)
		}
		return respond(parameter)
	}
}

// SubscribeItem watches the batched feed called name.
func (tab *Tab) SubscribeItem(name string, isPrivate bool) core.FeedID {
	return tab.Subscribe(NewBatchedDescriptor(name), driver.SubscribeOptions{IsPrivate: isPrivate, ResolveItem: ResolveTestItem})
}
