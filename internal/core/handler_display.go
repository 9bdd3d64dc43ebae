package core

import (
	"github.com/fetchmesh/fetchmesh/internal/core/display"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
)

// displayHandler passes the calls of package display to the protocols after it.
type displayHandler Peer

func (h *displayHandler) MergePause(c *display.ProviderClock, pause schedule.Pause) {
	(*Peer)(h).mergePause(c, pause)
}

func (h *displayHandler) NotePublication(f *display.Feed) {
	(*Peer)(h).notePublication(feedOf(f.AsFeed()))
}

func (h *displayHandler) HasPrivateRegression(f *display.Feed) bool {
	return feedOf(f.AsFeed()).hasPrivateRegression()
}

func (h *displayHandler) GetOwnFailure(f *display.Feed) driver.Status {
	return (*Peer)(h).getOwnFailure(feedOf(f.AsFeed()))
}
