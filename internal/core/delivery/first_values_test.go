package delivery_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/delivery"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// addNewcomer returns a tab that has just started with five feeds, which all routers watch.
func addNewcomer(t *testing.T) (n *coretest.Network, newcomer *coretest.Tab, descriptors []*core.Descriptor) {
	n = coretest.NewNetwork(t, 8)
	for index := range 5 {
		descriptors = append(descriptors, coretest.NewDescriptor(fmt.Sprint("feed", index)))
		n.SubscribeAll(descriptors[index])
	}
	n.Run(time.Minute)
	newcomer = n.AddTab(driver.Options{IsReceiveOnly: true})
	for _, descriptor := range descriptors {
		newcomer.Subscribe(descriptor, driver.SubscribeOptions{})
	}
	return n, newcomer, descriptors
}

func TestFirstValuesAnswerTheHelloOnce(t *testing.T) {
	t.Parallel()
	n, newcomer, descriptors := addNewcomer(t)
	var helloAt core.Time
	var firstValues, contents [][]byte
	n.OnPacket = func(from, to *coretest.Tab, packet []byte) {
		kind := wire.MessageType(packet[0])
		// SCTP keeps the order of a burst, and this network's jitter does not.
		if from.SendDelay = 0; kind == wire.MsgUpdate {
			from.SendDelay = coretest.Latency / 2
		}
		if from == newcomer && kind == wire.MsgHello && helloAt == 0 {
			helloAt = n.Now
			n.After(3*coretest.Latency, func() {
				for _, descriptor := range descriptors {
					n.RequireLive([]*coretest.Tab{newcomer}, descriptor)
					contents = append(contents, newcomer.Values[descriptor.ComputeID("test")].Record.Content)
				}
			})
		} else if to == newcomer && kind == wire.MsgUpdate && n.Now <= helloAt+4*coretest.Latency {
			firstValues = append(firstValues, packet)
		}
	}
	n.Run(5 * time.Second)
	for index, descriptor := range descriptors {
		count, content := 0, contents[index]
		for _, packet := range firstValues {
			count += driver.CompareBools(bytes.Contains(packet, content), false)
		}
		if n.RequireLive([]*coretest.Tab{newcomer}, descriptor); count != 1 {
			t.Errorf("the first value of %s was sent %d times, expected once", descriptor.Name, count)
		}
	}
}

func TestNewcomerIsLiveAfterAFaultDuringItsFirstValues(t *testing.T) {
	t.Parallel()
	for name, causeFault := range map[string]func(n *coretest.Network, router, newcomer *coretest.Tab){
		"the router crashes": func(_ *coretest.Network, router, _ *coretest.Tab) { router.IsStopped = true },
		"the router pauses": func(n *coretest.Network, router, _ *coretest.Tab) {
			router.IsStopped = true
			n.After(3*time.Second, func() { router.IsStopped = false })
		},
		"the values are lost": func(n *coretest.Network, _, newcomer *coretest.Tab) {
			endsAt := n.Now + time.Second
			n.IsCut = func(_, to *coretest.Tab) bool { return to == newcomer && n.Now < endsAt }
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, newcomer, descriptors := addNewcomer(t)
			n.OnPacket = func(from, to *coretest.Tab, packet []byte) {
				if to == newcomer && wire.MessageType(packet[0]) == wire.MsgUpdate {
					n.OnPacket = nil
					causeFault(n, from, newcomer)
				}
			}
			n.Run(15 * time.Second)
			for _, descriptor := range descriptors {
				n.RequireLive([]*coretest.Tab{newcomer}, descriptor)
			}
		})
	}
}

func TestListOfAHelloGetsEachPublicFeedOnceAndNoPrivateOne(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 2)
	router, liar := n.Tabs[0], n.Tabs[1]
	public := router.Subscribe(coretest.NewDescriptor("public"), driver.SubscribeOptions{})
	private := router.Subscribe(coretest.NewDescriptor("private"), driver.SubscribeOptions{IsPrivate: true})
	n.Run(30 * time.Second)
	var list wire.Writer
	for _, id := range []core.FeedID{public, private, public, 7, public} {
		list.PutUint64(uint64(id))
		list.PutBytes(nil)
	}
	l := router.Peer.Network.Links.GetUsable(liar.Peer.ID())
	router.RunAction(func(p *core.Internals) {
		p.Delivery.HandleWatchedFeeds(l, &wire.Reader{Bytes: append(list.Bytes, 1, 2, 3)})
	})
	if len(l.FirstValues) != 1 || l.FirstValues[0].Feed != public || delivery.FeedOf(router.Peer.Feeds.Get(public)).HasChild(l) {
		t.Errorf("the router has sent %v, expected only feed %v, and no subscription", l.FirstValues, public)
	}
}
