package main

import (
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"runtime/debug"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fetchmesh/fetchmesh/internal/proxy"
)

func init() { commands = append(commands, newProxyCommand) }

// defaultConnectionsPerAddress allows for the tabs behind one NAT.
const defaultConnectionsPerAddress = 256

// proxyGCPercent replaces the default of GOGC. The live heap is a few MB, so at 100 the collector runs many times a second; see journal/signing-proxy.md.
const proxyGCPercent = 400

type proxyFlags struct {
	listenFlags
	signingKeyPath string
	server         proxy.Options
}

func newProxyCommand() *cobra.Command {
	flags := proxyFlags{listenFlags: listenFlags{scheme: "http", protocols: []string{"h2", "http/1.1"}}}
	command := &cobra.Command{
		Use:   "proxy CONFIG",
		Short: "Request the sources of CONFIG for fetchers and sign the results, so that no peer can forge them",
		Long: "Serve the sources of CONFIG that have the key \"proxy\", until interrupted. CONFIG is the file of `fetchmesh peer`, or - for standard input.\n" +
			"The first line of output is the URL. GET /healthz answers 200, and /metrics has the counters for Prometheus.",
		Args: cobra.ExactArgs(1),
		RunE: flags.runProxy,
	}
	flags.addFlags(command, "127.0.0.1:8081")
	set, options := command.Flags(), &flags.server
	set.StringVar(&flags.signingKeyPath, "signing-key", "", "file that 'fetchmesh proxy keygen' has written; not needed if all sources are oracles")
	set.StringSliceVar(&options.AllowedOrigins, "allow-origin", nil, "origins whose pages may call the proxy, such as https://app.example; default all")
	set.StringVar(&options.ClientAddressHeader, "client-address-header", "", "header in which a load balancer names the caller, such as X-Forwarded-For")
	set.IntVar(&options.MaxConnectionCount, "max-connections", 10_000, "connections beyond this are closed")
	set.IntVar(&options.MaxConnectionsPerAddress, "max-connections-per-address", defaultConnectionsPerAddress,
		"the same for one IP address; 0 for no limit, which is the default with --client-address-header")
	command.AddCommand(newKeygenCommand())
	return command
}

// completeFlags validates the flags, and fills in the defaults that depend on others.
func (f *proxyFlags) completeFlags(command *cobra.Command) error {
	options := &f.server
	for index, text := range options.AllowedOrigins {
		origin, err := url.Parse(text)
		if err != nil || origin.Host == "" || origin.Scheme != "http" && origin.Scheme != "https" || len(origin.Path) > 1 {
			return fmt.Errorf("--allow-origin is %q, expected a scheme and a host, such as https://app.example", text)
		}
		defaultPort := map[string]string{"http": ":80", "https": ":443"}[origin.Scheme]
		options.AllowedOrigins[index] = origin.Scheme + "://" + strings.TrimSuffix(strings.ToLower(origin.Host), defaultPort)
	}
	switch {
	case options.MaxConnectionCount < 1:
		return fmt.Errorf("--max-connections is %d, expected at least 1", options.MaxConnectionCount)
	case options.MaxConnectionsPerAddress < 0:
		return fmt.Errorf("--max-connections-per-address is %d, expected at least 0", options.MaxConnectionsPerAddress)
	case strings.ContainsAny(options.ClientAddressHeader, " :,"):
		return fmt.Errorf("--client-address-header is %q, expected one header name, such as X-Forwarded-For", options.ClientAddressHeader)
	case options.ClientAddressHeader != "" && !command.Flags().Changed("max-connections-per-address"):
		options.MaxConnectionsPerAddress = 0
	}
	return nil
}

func (f *proxyFlags) runProxy(command *cobra.Command, arguments []string) error {
	if err := f.completeFlags(command); err != nil {
		return newBadInputError(err)
	}
	options := f.server
	config, err := loadConfig(arguments[0], parseProxyConfig)
	if err != nil {
		return err
	}
	options.Catalog = config.catalog
	var publicKey ed25519.PublicKey
	if f.signingKeyPath != "" {
		if options.Key, err = readSigningKey(f.signingKeyPath); err != nil {
			return newBadInputError(fmt.Errorf("--signing-key: %w", err))
		}
		publicKey = ed25519.PublicKey(options.Key[ed25519.SeedSize:])
	}
	if err := config.checkSigningKey(publicKey); err != nil {
		return newBadInputError(err)
	}
	// Each open request can also hold a connection to the provider.
	options.MaxConnectionCount = fitConnectionLimit(options.MaxConnectionCount, getDescriptorLimit()/2)
	growDescriptorTable(2 * options.MaxConnectionCount)
	registry, metrics := newMetricsRegistry()
	options.Registerer, options.Metrics = registry, metrics
	server := proxy.NewServer(options)
	listener, err := f.openListener(command, registry, proxy.MetricPrefix)
	if err != nil {
		return err
	}
	defer listener.Close()
	for _, key := range config.skippedKeys {
		slog.Info(`source has no key "proxy", so it is not served`, "source", key)
	}
	slog.Info("proxy started", "address", listener.Addr().String(), "public_key", hex.EncodeToString(publicKey), "max_connections", options.MaxConnectionCount)
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(proxyGCPercent)
	}
	err = server.Serve(command.Context(), listener)
	slog.Info("proxy stopped")
	return err
}

// checkSigningKey fails if the peers that have this configuration would refuse the signatures of publicKey, which may be nil.
func (c *proxyConfig) checkSigningKey(publicKey ed25519.PublicKey) error {
	for _, upstream := range c.catalog.ListUpstreams() {
		switch key := upstream.Source.Key; {
		case upstream.Policy == nil:
		case publicKey == nil:
			return errors.New("--signing-key is missing: make one with `fetchmesh proxy keygen FILE`")
		case !c.proofs.AcceptsProxyKey(upstream.Policy, key, publicKey):
			return fmt.Errorf("--signing-key has the public key %x, which source %q does not accept: expected its proxy.publicKey or, if signers has an entry for it, a key of that", publicKey, key)
		}
	}
	return nil
}
