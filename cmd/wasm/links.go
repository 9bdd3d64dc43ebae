//go:build wasip1

package main

import (
	"unsafe"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/sdp"
)

// packetBuffer receives every packet, so that the hot path allocates nothing.
var packetBuffer [driver.MaxPacketBytes]byte

//go:wasmexport getPacketAddress
func GetPacketAddress() unsafe.Pointer { return unsafe.Pointer(&packetBuffer) }

//go:wasmexport getMaxPacketBytes
func GetMaxPacketBytes() uint32 { return driver.MaxPacketBytes }

//go:wasmexport handlePacket
func HandlePacket(nowMs float64, link, size uint32) {
	d := beginCall(nowMs)
	d.peer.HandlePacket(d.now, driver.LinkID(link), packetBuffer[:size])
}

// HandleDescription takes the local SDP as its argument.
//
//go:wasmexport handleDescription
func HandleDescription(nowMs float64, link uint32) {
	d := beginCall(nowMs)
	description, err := sdp.Compact(string(arguments[0]))
	if err != nil {
		hostReportError("cannot use this browser's connection description: " + err.Error())
		d.failLink(driver.LinkID(link))
		return
	}
	d.peer.HandleDescription(d.now, driver.LinkID(link), description)
}

//go:wasmexport handleLinkOpen
func HandleLinkOpen(nowMs float64, link uint32) {
	d := beginCall(nowMs)
	d.peer.HandleLinkOpen(d.now, driver.LinkID(link))
}

//go:wasmexport handleLinkClosed
func HandleLinkClosed(nowMs float64, link uint32) {
	d := beginCall(nowMs)
	d.peer.HandleLinkClosed(d.now, driver.LinkID(link))
}

func (d *wasmDriver) failLink(link driver.LinkID) {
	d.CloseLink(link)
	d.deferred = append(d.deferred, func() { d.peer.HandleLinkClosed(d.now, link) })
}

// Send implements driver.Host.
func (d *wasmDriver) Send(link driver.LinkID, packet []byte) {
	hostSend(uint32(link), viewBytes(packet))
}

// allowTURN implements driver.Options.AllowTURN.
func (d *wasmDriver) allowTURN(link driver.LinkID) { d.turnLink = link }

// CreateOffer implements driver.Host.
func (d *wasmDriver) CreateOffer(link driver.LinkID) {
	hostOpenLink(uint32(link), link == d.turnLink, "")
}

// AcceptOffer implements driver.Host.
func (d *wasmDriver) AcceptOffer(link driver.LinkID, offer []byte) {
	if text, err := sdp.Expand(offer); err == nil {
		hostOpenLink(uint32(link), link == d.turnLink, text)
	} else {
		d.failLink(link)
	}
}

// AcceptAnswer implements driver.Host.
func (d *wasmDriver) AcceptAnswer(link driver.LinkID, answer []byte) {
	if text, err := sdp.Expand(answer); err == nil {
		hostAcceptAnswer(uint32(link), text)
	} else {
		d.failLink(link)
	}
}

// CloseLink implements driver.Host.
func (d *wasmDriver) CloseLink(link driver.LinkID) { hostCloseLink(uint32(link)) }

//go:wasmimport fetchmesh send
func hostSend(link uint32, packet string)

// hostOpenLink answers offer or, if it is empty, creates an offer.
//
//go:wasmimport fetchmesh openLink
func hostOpenLink(link uint32, allowsTURN bool, offer string)

//go:wasmimport fetchmesh acceptAnswer
func hostAcceptAnswer(link uint32, answer string)

//go:wasmimport fetchmesh closeLink
func hostCloseLink(link uint32)
