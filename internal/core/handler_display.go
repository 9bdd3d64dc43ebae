package core

import (
	"github.com/fetchmesh/fetchmesh/internal/core/display"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
)

// displayHandler passes the calls of package display to the protocols after it.
type displayHandler Peer

func (h *displayHandler) MergePause(c *display.ProviderClock, pause schedule.Pause) {
	h.fetch.MergePause(c, pause)
}

func (h *displayHandler) RecordPublication(f *display.Feed) {
	h.fetch.RecordPublication(fetch.FeedOf(f.AsFeed()))
}

func (h *displayHandler) HasPrivateRegression(f *display.Feed) bool {
	return fetch.FeedOf(f.AsFeed()).HasPrivateRegression()
}

func (h *displayHandler) GetOwnFailure(f *display.Feed) driver.Status {
	return h.fetch.GetOwnFailure(fetch.FeedOf(f.AsFeed()))
}
