package network_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/delivery"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestNewcomerDefersWhileItsRoutersReportOverloadButNotForever(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ overloadTime, liveAfter time.Duration }{
		"an overload that ends":         {6 * time.Second, 10 * time.Second},
		"routers that report it always": {time.Hour, 26 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, descriptor := coretest.NewNetwork(t, 6), coretest.NewDescriptor("eth")
			id := n.SubscribeAll(descriptor)
			n.Run(20 * time.Second)
			routers, startedAt := n.Tabs, n.Now
			// A tick ends the report, so each hello to the newcomer is followed by one that has it again.
			runReporting := func(duration time.Duration) {
				for end := n.Now + duration; n.Now < end; n.Run(20 * time.Millisecond) {
					for _, router := range routers {
						if n.Now-startedAt < test.overloadTime {
							router.RunAction(func(p *core.Internals) {
								p.Network.ReportOverload()
								for _, l := range p.Network.Links.All {
									if l.IsMobile && l.IsUsable() {
										p.Network.SendHello(l)
									}
								}
							})
						}
					}
				}
			}
			newcomer := n.AddTab(driver.Options{IsMobile: true})
			runReporting(3 * time.Second)
			newcomer.Subscribe(descriptor, driver.SubscribeOptions{})
			if !newcomer.Peer.GetStats().IsJoined || delivery.FeedOf(newcomer.Peer.Feeds.Get(id)).Parent != nil {
				t.Fatal("the newcomer is not joined or has subscribed, expected a deferral")
			}
			runReporting(test.liveAfter - 3*time.Second)
			n.RequireLive([]*coretest.Tab{newcomer}, descriptor)
		})
	}
}
