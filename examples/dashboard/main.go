// Command dashboard runs the demo on this machine: the mock provider, a tracker, a signing proxy and
// native peers as separate processes, and a page that joins their mesh. Start it
// with `make demo`.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fetchmesh/fetchmesh/internal/tracker"
)

const maxPeerCount = 100

type options struct {
	address, cliPath, pageDirectory string
	peerCount                       int
	shouldOpenBrowser               bool
}

func main() {
	var o options
	flag.StringVar(&o.address, "listen", "127.0.0.1:0", "address of the page; port 0 picks a free port")
	flag.StringVar(&o.cliPath, "cli", "bin/fetchmesh", "path of the fetchmesh command")
	flag.StringVar(&o.pageDirectory, "page", "bin/dashboard-page", "directory of the built page")
	flag.IntVar(&o.peerCount, "peers", 11, "number of native peers")
	flag.BoolVar(&o.shouldOpenBrowser, "open", true, "open the page in the default browser")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	err := runDemo(ctx, o)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "dashboard:", err)
		os.Exit(1)
	}
}

func runDemo(parent context.Context, o options) error {
	if o.peerCount < 1 || o.peerCount > maxPeerCount {
		return fmt.Errorf("-peers is %d, expected 1 to %d", o.peerCount, maxPeerCount)
	}
	var listeners [3]net.Listener
	for index, address := range [...]string{o.address, "127.0.0.1:0", "127.0.0.1:0"} {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return err
		}
		defer listener.Close()
		listeners[index] = listener
	}
	pageListener, providerListener, trackerListener := listeners[0], listeners[1], listeners[2]

	ctx, cancel := context.WithCancel(parent)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	d, err := newDemo(ctx, o.cliPath, "http://"+providerListener.Addr().String(), "ws://"+trackerListener.Addr().String())
	if err != nil {
		return err
	}
	if err := d.startProxy(); err != nil {
		return errors.Join(err, os.RemoveAll(d.configDirectory))
	}
	pageServer := &http.Server{Handler: d.buildHandler(o.pageDirectory), ReadHeaderTimeout: 10 * time.Second}
	context.AfterFunc(ctx, func() { pageServer.Close() })
	group.Go(func() error { return d.provider.Serve(ctx, providerListener) })
	group.Go(func() error { return tracker.NewServer(tracker.DefaultServerOptions()).Serve(ctx, trackerListener) })
	group.Go(func() error {
		if err := pageServer.Serve(pageListener); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
	group.Go(func() error {
		if err := d.startDashboardPeers(o.peerCount); err != nil {
			return err
		}
		url := "http://" + pageListener.Addr().String() + "/"
		fmt.Printf("The dashboard is at %s (Ctrl+C stops it)\n", url)
		if o.shouldOpenBrowser {
			openBrowser(url)
		}
		return nil
	})
	err = group.Wait()
	d.tasks.Wait()
	return errors.Join(err, os.RemoveAll(d.configDirectory))
}

// openBrowser ignores failures, because the URL is also printed.
func openBrowser(url string) {
	opener := "xdg-open"
	if runtime.GOOS == "darwin" {
		opener = "open"
	}
	go func() { _ = exec.Command(opener, url).Run() }()
}
