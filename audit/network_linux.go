package main

import (
	"fmt"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

const deviceName = "audit0"

// runOnNewThread runs action on a thread that ends with it, so that action may change the thread's namespace.
func runOnNewThread(action func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		result <- action()
	}()
	return <-result
}

// The main thread never ends, so runOnNewThread must not get it.
func init() { runtime.LockOSThread() }

// runInside runs action in the host's namespace, which its sockets and child processes keep.
func (h *host) runInside(action func() error) error {
	return runOnNewThread(func() error {
		if err := unix.Setns(int(h.namespace.Fd()), unix.CLONE_NEWNET); err != nil {
			return fmt.Errorf("enter the namespace of %v: %w", h.address, err)
		}
		return action()
	})
}

func (h *host) createNamespace() error {
	return runOnNewThread(func() (err error) {
		if err = unix.Unshare(unix.CLONE_NEWNET); err != nil {
			return err
		}
		if h.namespace, err = os.Open("/proc/thread-self/ns/net"); err != nil {
			return err
		}
		if err = h.createDevice(); err != nil {
			return err
		}
		// Chromium gathers ICE candidates only with a default route.
		return runCommand("sh", "-c", "ip link set lo up && ip route add default dev "+deviceName)
	})
}

// createDevice adds the host's TUN device to the namespace of the calling thread.
func (h *host) createDevice() error {
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("open /dev/net/tun: %w", err)
	}
	request, _ := unix.NewIfreq(deviceName) // It fails only for a long name.
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		return fmt.Errorf("create the TUN device %s: %w", deviceName, err)
	}
	h.device = os.NewFile(uintptr(descriptor), deviceName)
	return runCommand("sh", "-c", fmt.Sprintf("ip address add %v/16 dev %[2]s && ip link set %[2]s txqueuelen 4096 up", h.address, deviceName))
}
