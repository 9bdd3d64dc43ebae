//go:build linux

// Command network-emulator connects TUN devices with a fixed delay and with limited rates, in user space.
//
// Its argument is a JSON array of hosts. It creates their devices, prints a line, and waits for a line on
// standard input, before which the caller moves each device to its namespace. It exits when that input ends.
package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net/netip"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	oneWayDelay   = 80 * time.Millisecond
	maxQueueDelay = 200 * time.Millisecond
	maxQueueCount = 8192
	// maxPacketBytes exceeds the MTU of a TUN device.
	maxPacketBytes  = 2048
	ipv4HeaderBytes = 20
)

type packet struct {
	data  []byte
	dueAt time.Time
}

// shaper is one direction of a host's access link.
type shaper struct {
	mutex  sync.Mutex
	idleAt time.Time
	queue  chan packet
}

// enqueuePacket adds the serialization time at bitRate and delay, and drops a packet that would wait over maxQueueDelay.
func (s *shaper) enqueuePacket(p packet, bitRate float64, delay time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	wait := max(s.idleAt.Sub(p.dueAt), 0)
	if wait > maxQueueDelay {
		return
	}
	s.idleAt = p.dueAt.Add(wait + time.Duration(float64(8*len(p.data))/bitRate*float64(time.Second)))
	select {
	case s.queue <- packet{p.data, s.idleAt.Add(delay)}:
	default:
	}
}

// drainQueue passes each packet to deliver when it is due.
func (s *shaper) drainQueue(deliver func(packet)) {
	for p := range s.queue {
		time.Sleep(time.Until(p.dueAt))
		deliver(p)
	}
}

type host struct {
	Device                         string
	Address                        netip.Addr
	UploadBitRate, DownloadBitRate float64
	file                           *os.File
	uplink, downlink               shaper
}

func (h *host) createDevice() error {
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	request, err := unix.NewIfreq(h.Device)
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		return err
	}
	h.file = os.NewFile(uintptr(descriptor), h.Device)
	h.uplink.queue, h.downlink.queue = make(chan packet, maxQueueCount), make(chan packet, maxQueueCount)
	return nil
}

func (h *host) readPackets() {
	for buffer := make([]byte, maxPacketBytes); ; {
		size, err := h.file.Read(buffer)
		if err != nil {
			return
		}
		if isIPv4 := size >= ipv4HeaderBytes && buffer[0]>>4 == 4; isIPv4 {
			h.uplink.enqueuePacket(packet{append([]byte(nil), buffer[:size]...), time.Now()}, h.UploadBitRate, oneWayDelay)
		}
	}
}

func main() {
	var hosts []*host
	if len(os.Args) != 2 || json.Unmarshal([]byte(os.Args[1]), &hosts) != nil {
		log.Fatal("expected one argument, a JSON array of hosts")
	}
	hostsByAddress := map[netip.Addr]*host{}
	for _, h := range hosts {
		if err := h.createDevice(); err != nil {
			log.Fatalf("cannot create the TUN device %q: %v", h.Device, err)
		}
		hostsByAddress[h.Address] = h
	}
	fmt.Println("created")
	input := bufio.NewReader(os.Stdin)
	if _, err := input.ReadString('\n'); err != nil {
		return
	}
	for _, h := range hosts {
		go h.readPackets()
		go h.uplink.drainQueue(func(p packet) {
			if target := hostsByAddress[netip.AddrFrom4([4]byte(p.data[16:20]))]; target != nil {
				target.downlink.enqueuePacket(p, target.DownloadBitRate, 0)
			}
		})
		// A device that is down loses the packet.
		go h.downlink.drainQueue(func(p packet) { _, _ = h.file.Write(p.data) })
	}
	_, _ = io.Copy(io.Discard, input)
}
