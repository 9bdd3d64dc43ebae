package main

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/fetchmesh/fetchmesh/internal/relay"
)

// relayFlags are the tracker's flags for STUN and TURN. STUN lets tabs behind a NAT link, and TURN those whose direct links fail.
// Both are off by default because they open further public ports, and TURN relays anyone's traffic at the operator's cost.
// Turn them on unless the deployment has other servers for that; see journal/turn-as-a-last-resort.md.
type relayFlags struct {
	options                  relay.Options
	publicAddress, portRange string
	allowedNetworks          []string
}

func (f *relayFlags) addFlags(command *cobra.Command) {
	f.options = relay.DefaultOptions()
	set, o := command.Flags(), &f.options
	set.StringVar(&o.ListenAddress, "stun-listen", "", "address at which to serve STUN, and TURN over UDP and TCP, such as :3478")
	set.StringVar(&o.Host, "stun-host", "", "host name in the URLs of /ice-servers; default that of the request")
	set.StringVar(&f.publicAddress, "turn-address", "", "public IPv4 address of this host; without it nothing is relayed")
	set.StringVar(&o.TLSListenAddress, "turn-tls-listen", "", "address at which to serve TURN over TLS with --tls-cert, such as :5349")
	set.StringVar(&f.portRange, "turn-ports", fmt.Sprintf("%d-%d", o.MinPort, o.MaxPort), "UDP ports for relayed links")
	set.IntVar(&o.MaxAllocationCount, "turn-max-allocations", o.MaxAllocationCount, "limit of relayed ports, and of TURN connections")
	set.IntVar(&o.MaxAllocationsPerAddress, "turn-max-allocations-per-address", o.MaxAllocationsPerAddress, "the same for one IP address")
	set.IntVar(&o.KilobitsPerSecond, "turn-kbps", o.KilobitsPerSecond, "limit for each direction of one relayed port")
	set.StringSliceVar(&f.allowedNetworks, "turn-allow", nil, "private networks that may be destinations, such as 10.1.0.0/16; anyone can then send UDP to them")
}

// completeFlags validates the flags, and fills in f.options.
func (f *relayFlags) completeFlags(command *cobra.Command, listen *listenFlags) (err error) {
	o := &f.options
	command.Flags().Visit(func(flag *pflag.Flag) {
		switch isTURN := strings.HasPrefix(flag.Name, "turn-"); {
		case (isTURN || flag.Name == "stun-host") && o.ListenAddress == "":
			err = fmt.Errorf("--%s is set, expected --stun-listen with it", flag.Name)
		case isTURN && f.publicAddress == "":
			err = fmt.Errorf("--%s is set, expected --turn-address with it", flag.Name)
		}
	})
	if _, addressErr := netip.ParseAddr(o.Host); err == nil && addressErr != nil && strings.ContainsAny(o.Host, ":/[] ") {
		return fmt.Errorf("--stun-host is %q, expected a host name or an IP address, with no scheme, brackets or port: the port is that of --stun-listen", o.Host)
	}
	if err != nil || f.publicAddress == "" {
		return err
	}
	if o.PublicAddress, err = netip.ParseAddr(f.publicAddress); err != nil || !o.PublicAddress.Is4() || o.PublicAddress.IsUnspecified() {
		return fmt.Errorf("--turn-address is %q, expected the IPv4 address at which peers reach this host", f.publicAddress)
	}
	first, last, _ := strings.Cut(f.portRange, "-")
	minPort, minErr := strconv.ParseUint(first, 10, 16)
	maxPort, maxErr := strconv.ParseUint(last, 10, 16)
	if o.MinPort, o.MaxPort = uint16(minPort), uint16(maxPort); minErr != nil || maxErr != nil || minPort == 0 || minPort > maxPort {
		return fmt.Errorf("--turn-ports is %q, expected a range such as 49152-65535", f.portRange)
	}
	for _, text := range f.allowedNetworks {
		network, err := netip.ParsePrefix(text)
		if err != nil {
			return fmt.Errorf("--turn-allow is %q, expected a network such as 10.1.0.0/16", text)
		}
		o.AllowedNetworks = append(o.AllowedNetworks, network)
	}
	switch {
	case min(o.MaxAllocationCount, o.MaxAllocationsPerAddress, o.KilobitsPerSecond) < 1:
		return fmt.Errorf("--turn-max-allocations, --turn-max-allocations-per-address and --turn-kbps are %d, %d and %d, expected at least 1 each",
			o.MaxAllocationCount, o.MaxAllocationsPerAddress, o.KilobitsPerSecond)
	case o.TLSListenAddress != "" && listen.certificatePath == "":
		return errors.New("--turn-tls-listen is set, expected --tls-cert and --tls-key with it")
	}
	o.TLSConfig = &tls.Config{GetCertificate: listen.getCertificate}
	return nil
}

// reserveDescriptors returns what remains of descriptorLimit for the tracker. The relay takes at most half: a port and a connection per allocation.
func (f *relayFlags) reserveDescriptors(descriptorLimit int) int {
	o := &f.options
	if !o.PublicAddress.IsValid() {
		return descriptorLimit
	}
	if allowedCount := max(descriptorLimit/4, 1); allowedCount < o.MaxAllocationCount {
		slog.Warn("the file descriptor limit is too low for --turn-max-allocations: raise LimitNOFILE or ulimit -n",
			"descriptor_limit", descriptorLimit, "requested", o.MaxAllocationCount, "max_allocations", allowedCount)
		o.MaxAllocationCount = allowedCount
	}
	return descriptorLimit - 2*o.MaxAllocationCount
}
