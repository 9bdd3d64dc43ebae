package main

import (
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/url"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/fetchmesh/fetchmesh/internal/doctor"
	"github.com/fetchmesh/fetchmesh/internal/proof"
	"github.com/fetchmesh/fetchmesh/internal/proof/secp256k1"
	"github.com/fetchmesh/fetchmesh/internal/webrtc"
)

func init() { commands = append(commands, newDoctorCommand) }

type doctorFlags struct {
	options              doctor.Options
	isJSON, isConfigOnly bool
}

func newDoctorCommand() *cobra.Command {
	var flags doctorFlags
	command := &cobra.Command{
		Use:   "doctor CONFIG",
		Short: "Check a configuration, its trackers, CORS and each source's cadence, and estimate the bill",
		Long: "Check a configuration, its trackers, CORS and each source's cadence, and estimate the bill.\n" +
			"It sends paid requests for one feed of each source: up to 30 with the default flags.",
		Args: cobra.ExactArgs(1),
		RunE: flags.runDoctor,
	}
	set, options := command.Flags(), &flags.options
	set.BoolVar(&flags.isConfigOnly, "config-only", false, "validate CONFIG and list its feeds, with no network access")
	set.BoolVar(&flags.isJSON, "json", false, "print the report as one JSON object")
	set.StringVar(&options.Origin, "origin", "https://app.example", "origin of the web application, for CORS")
	set.DurationVar(&options.Duration, "duration", 30*time.Second, "how long each source is observed")
	set.DurationVar(&options.SampleInterval, "sample-interval", time.Second, "time between paid requests to one source")
	set.IntVar(&options.TabCount, "tabs", 1000, "for the bill: mean number of open tabs, each watching every feed")
	set.DurationVar(&options.PollInterval, "poll-interval", 5*time.Second, "for the bill: how often a tab polls a feed today")
	set.Float64Var(&options.PricePerMillion, "price-per-million", 1, "for the bill: price of a million requests")
	return command
}

func (f *doctorFlags) validateFlags() error {
	options := &f.options
	origin, err := url.Parse(options.Origin)
	switch {
	case err != nil || origin.Host == "" || origin.Scheme != "http" && origin.Scheme != "https" || len(origin.Path) > 1:
		return fmt.Errorf("--origin is %q, expected a scheme and a host, such as https://app.example", options.Origin)
	case options.Duration < 0:
		return fmt.Errorf("--duration is %v, expected at least 0s", options.Duration)
	case options.SampleInterval < 50*time.Millisecond:
		return fmt.Errorf("--sample-interval is %v, expected at least 50ms", options.SampleInterval)
	case options.TabCount < 1:
		return fmt.Errorf("--tabs is %d, expected at least 1", options.TabCount)
	case options.PollInterval <= 0:
		return fmt.Errorf("--poll-interval is %v, expected over 0s", options.PollInterval)
	case !(options.PricePerMillion >= 0 && options.PricePerMillion <= 1e9):
		return fmt.Errorf("--price-per-million is %v, expected 0 to 1e9", options.PricePerMillion)
	}
	options.Origin = origin.Scheme + "://" + strings.ToLower(origin.Host)
	return nil
}

func (f *doctorFlags) runDoctor(command *cobra.Command, arguments []string) error {
	if err := f.validateFlags(); err != nil {
		return newBadInputError(err)
	}
	config, err := loadPeerConfig(arguments[0])
	if err != nil {
		return err
	}
	options := f.options
	options.Trackers, options.Proofs = config.options.Trackers, proof.NewVerifier(secp256k1.Curve{})
	options.MaxRequestsPerMinute, options.ClockURL = config.options.MaxRequestsPerMinute, config.options.ClockURL
	options.Proofs.SetRotations(config.rotations)
	options.Network = webrtc.Options{BindAddress: config.options.BindAddress, IncludesLoopback: config.options.IncludeLoopback}
	for _, server := range config.options.ICEServers {
		options.Network.ICEServers = append(options.Network.ICEServers, webrtc.ICEServer(server))
	}
	if _, err := webrtc.NewNetwork(options.Network); err != nil {
		return newBadInputError(fmt.Errorf("%s: %w", arguments[0], err))
	}
	findings := []doctor.Finding{{Level: doctor.LevelOK, Subject: "configuration", Message: fmt.Sprintf(
		"namespace %q, trackers %q, feed count %d", config.options.Namespace, options.Trackers, len(config.feeds),
	)}}
	for _, feed := range config.feeds {
		options.Feeds = append(options.Feeds, feed.Feed)
		if f.isConfigOnly {
			findings = append(findings, doctor.Finding{Level: doctor.LevelOK, Subject: "source " + feed.Source.Key, Message: fmt.Sprintf(
				"feed %q has the id %016x", feed.Descriptor.Name, uint64(feed.Descriptor.ComputeID(config.options.Namespace)),
			)})
		}
	}
	findings = append(findings, checkSignerKeys(config)...)
	var report doctor.Report
	if !f.isConfigOnly {
		slog.Info("observing sources with paid requests", "duration", options.Duration, "max_requests_per_source", int(options.Duration/options.SampleInterval)+1)
		report = doctor.Run(command.Context(), options)
	}
	if command.Context().Err() != nil {
		report.Findings = append(report.Findings, doctor.Finding{Level: doctor.LevelFail, Subject: "doctor", Message: "a signal ended the checks before they were complete"})
	}
	report.Findings = append(findings, report.Findings...)
	if f.isJSON {
		err = json.NewEncoder(command.OutOrStdout()).Encode(report)
	} else {
		err = writeDoctorReport(command.OutOrStdout(), report, options)
	}
	if err == nil && report.HasFailure() {
		return exitError{code: exitFailure}
	}
	return err
}

// checkSignerKeys reports signers under the key of no source. That is right for an oracle that the peer only relays,
// and a mistake if the key is the scheme's name of one of its own oracles that has none.
func checkSignerKeys(config *peerConfig) (findings []doctor.Finding) {
	isSourceKey, isSchemeWithoutSigners := map[string]bool{}, map[string]bool{}
	for _, feed := range config.feeds {
		if isSourceKey[feed.Source.Key] = true; config.options.Signers[feed.Source.Key] == nil {
			isSchemeWithoutSigners[feed.Source.GetSchemeName()] = true
		}
	}
	for _, rotation := range config.rotations {
		namesProxy := slices.ContainsFunc(config.feeds, func(feed configuredFeed) bool { return rotation.NamesProxy(feed.Descriptor.Proof) })
		if level := doctor.LevelWarn; !isSourceKey[rotation.Source] && !namesProxy {
			if isSchemeWithoutSigners[rotation.Source] {
				level = doctor.LevelFail
			}
			findings = append(findings, doctor.Finding{Level: level, Subject: "signers", Message: fmt.Sprintf("%q is the key of no source", rotation.Source)})
		}
	}
	return findings
}

func writeDoctorReport(output io.Writer, report doctor.Report, options doctor.Options) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	for _, finding := range report.Findings {
		fmt.Fprintf(table, "%s\t%s\t%s\n", finding.Level, finding.Subject, finding.Message)
	}
	if len(report.Bills) > 0 {
		fmt.Fprintf(table, "\nEstimate for 30 days: %d tabs that poll every %v today, at %v per million requests\n", options.TabCount, options.PollInterval, options.PricePerMillion)
		fmt.Fprintln(table, "source\tfeeds\trequests before\trequests after, at most\tcost before\tcost after, at most")
		total := doctor.Bill{Source: "total"}
		writeRow := func(bill doctor.Bill) {
			fmt.Fprintf(table, "%s\t%d\t%.0f\t%.0f\t%.2f\t%.2f\n", bill.Source, bill.FeedCount, bill.RequestsBefore, bill.RequestsAfter, bill.CostBefore, bill.CostAfter)
		}
		for _, bill := range report.Bills {
			writeRow(bill)
			total.FeedCount += bill.FeedCount
			total.RequestsBefore += bill.RequestsBefore
			total.RequestsAfter += bill.RequestsAfter
			total.CostBefore += bill.CostBefore
			total.CostAfter += bill.CostAfter
		}
		writeRow(total)
	}
	fmt.Fprintf(table, "\nThis check sent %d paid requests.\n", report.PaidRequestCount)
	return table.Flush()
}
