package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"

	"github.com/fetchmesh/fetchmesh"
	"github.com/fetchmesh/fetchmesh/internal/core"
	corefeed "github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/node"
	"github.com/fetchmesh/fetchmesh/internal/proof"
	"github.com/fetchmesh/fetchmesh/internal/provider"
	"github.com/fetchmesh/fetchmesh/internal/refclock"
	"github.com/fetchmesh/fetchmesh/internal/tracker"
)

const maxConfigBytes = 4 << 20

var environmentReference = regexp.MustCompile(`\$\{[A-Za-z_][A-Za-z0-9_]*\}`)

// configFile is the CONFIG of `peer` and `doctor`. docs/cli.md defines it.
type configFile struct {
	Namespace  string     `json:"namespace"`
	Trackers   stringList `json:"trackers"`
	ClockURL   string     `json:"clockUrl"`
	ICEServers []struct {
		URLs       stringList `json:"urls"`
		Username   string     `json:"username"`
		Credential string     `json:"credential"`
	} `json:"iceServers"`
	StateDirectory            string                           `json:"stateDirectory"`
	BindAddress               string                           `json:"bindAddress"`
	IncludeLoopback           bool                             `json:"includeLoopback"`
	ReceiveOnly               bool                             `json:"receiveOnly"`
	DirectFallback            bool                             `json:"directFallback"`
	MaxRequestsPerMinute      *float64                         `json:"maxRequestsPerMinute"`
	MaxTotalRequestsPerMinute *float64                         `json:"maxTotalRequestsPerMinute"`
	OptionalRequestBudget     *float64                         `json:"optionalRequestBudget"`
	Signers                   map[string][]fetchmesh.SignerSet `json:"signers"`
	Sources                   []json.RawMessage                `json:"sources"`
	Feeds                     []struct {
		// Source is a key or a source document.
		Source     json.RawMessage `json:"source"`
		Parameters json.RawMessage `json:"parameters"`
	} `json:"feeds"`
}

// stringList is a JSON array of strings, or one string, as in the browser's RTCIceServer.urls.
type stringList []string

func (l *stringList) UnmarshalJSON(text []byte) error {
	if text[0] == '"' {
		text = slices.Concat([]byte("["), text, []byte("]"))
	}
	return json.Unmarshal(text, (*[]string)(l))
}

// peerConfig is a validated configFile.
type peerConfig struct {
	options fetchmesh.Options
	feeds   []configuredFeed
	// rotations is the parsed form of options.Signers.
	rotations []proof.Rotation
}

type configuredFeed struct {
	*provider.Feed
	document   []byte
	parameters map[string]string
}

func loadPeerConfig(path string) (*peerConfig, error) { return loadConfig(path, parsePeerConfig) }

// loadConfig reads standard input for the path "-". Its error makes the command exit with exitBadInput.
func loadConfig[Config any](path string, parse func(input io.Reader, directory string) (*Config, error)) (*Config, error) {
	file := os.Stdin
	if path != "-" {
		var err error
		if file, err = os.Open(path); err != nil {
			return nil, newBadInputError(err)
		}
		defer file.Close()
	}
	config, err := parse(file, filepath.Dir(path))
	if err != nil {
		return nil, newBadInputError(fmt.Errorf("%s: %w", path, err))
	}
	return config, nil
}

// readNumber sets option to value, which must be from 1 to maximum, unless that is nil.
func readNumber(option *float64, name string, value *float64, maximum float64) error {
	switch {
	case value == nil:
	case *value < 1 || *value > maximum:
		return fmt.Errorf("%s is %v, expected a number from 1 to %v", name, *value, maximum)
	default:
		*option = *value
	}
	return nil
}

// parsePeerConfig resolves a relative stateDirectory against directory.
func parsePeerConfig(input io.Reader, directory string) (*peerConfig, error) {
	file, err := decodeConfigFile(input)
	if err != nil {
		return nil, err
	}
	options := fetchmesh.Options{
		Namespace: file.Namespace, Trackers: file.Trackers, ClockURL: file.ClockURL, StateDirectory: file.StateDirectory,
		IncludeLoopback: file.IncludeLoopback, ReceiveOnly: file.ReceiveOnly, DirectFallback: file.DirectFallback,
		MaxRequestsPerMinute: file.MaxRequestsPerMinute, Signers: file.Signers,
	}
	if options.Namespace == "" || options.Namespace != strings.TrimSpace(options.Namespace) {
		return nil, fmt.Errorf(`namespace is %q, expected the deployment's name with no space around it, such as "shop-production"`, options.Namespace)
	}
	// Such a name looks like another one, and would form a mesh of its own.
	if strings.ContainsFunc(options.Namespace, unicode.IsControl) || !norm.NFC.IsNormalString(options.Namespace) {
		return nil, fmt.Errorf("namespace is %+q, expected no control characters, and accents in their composed form (NFC)", options.Namespace)
	}
	if len(options.Trackers) == 0 {
		return nil, errors.New("trackers is missing: first contact needs at least one ws:// or wss:// URL")
	}
	for _, address := range options.Trackers {
		if err := tracker.ValidateURL(address); err != nil {
			return nil, err
		}
	}
	if err := errors.Join(refclock.ValidateURL(options.ClockURL), node.ValidateRequestCap(options.MaxRequestsPerMinute)); err != nil {
		return nil, err
	}
	if err := errors.Join(
		readNumber(&options.MaxTotalRequestsPerMinute, "maxTotalRequestsPerMinute", file.MaxTotalRequestsPerMinute, 1e9),
		readNumber(&options.OptionalRequestBudget, "optionalRequestBudget", file.OptionalRequestBudget, 1.5),
	); err != nil {
		return nil, err
	}
	if options.StateDirectory != "" && !filepath.IsAbs(options.StateDirectory) {
		options.StateDirectory = filepath.Join(directory, options.StateDirectory)
	}
	if file.BindAddress != "" {
		if options.BindAddress, err = netip.ParseAddr(file.BindAddress); err != nil {
			return nil, fmt.Errorf("bindAddress is %q, expected an IP address", file.BindAddress)
		}
	}
	for _, server := range file.ICEServers {
		options.ICEServers = append(options.ICEServers, fetchmesh.ICEServer{URLs: server.URLs, Username: server.Username, Credential: server.Credential})
	}
	rotations, err := file.parseRotations()
	if err != nil {
		return nil, err
	}
	feeds, err := file.resolveFeeds()
	if err == nil {
		err = checkFeedSet(feeds, options.Namespace)
	}
	return &peerConfig{options: options, feeds: feeds, rotations: rotations}, err
}

// checkFeedSet fails if one peer cannot subscribe to all of feeds.
func checkFeedSet(feeds []configuredFeed, namespace string) error {
	sources := map[core.FeedID]*provider.Source{}
	for _, configured := range feeds {
		id := configured.Descriptor.ComputeID(namespace)
		if first := sources[id]; first == nil {
			sources[id] = configured.Source
		} else if first.IsPrivate != configured.Source.IsPrivate || (first.IsPrivate && !first.HasSameCredentials(configured.Source)) {
			return fmt.Errorf("source %q, feed %q appears twice, with another scope or other private credentials: expected another key for one of them", first.Key, configured.Descriptor.Name)
		}
	}
	if len(sources) > corefeed.MaxFeedCount {
		return fmt.Errorf("file has %d feeds, expected at most %d", len(sources), corefeed.MaxFeedCount)
	}
	return nil
}

func decodeConfigFile(input io.Reader) (*configFile, error) {
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(input, textunicode.BOMOverride(transform.Nop)), maxConfigBytes+1))
	if err != nil {
		return nil, err
	}
	if len(text) > maxConfigBytes {
		return nil, fmt.Errorf("file has more than %d bytes", maxConfigBytes)
	}
	if !utf8.Valid(text) {
		return nil, errors.New("file is not UTF-8")
	}
	text = environmentReference.ReplaceAllFunc(text, func(reference []byte) []byte {
		name := string(reference[2 : len(reference)-1])
		value, isSet := os.LookupEnv(name)
		if !isSet && err == nil {
			err = fmt.Errorf("environment variable %s is not set", name)
		}
		quoted, _ := json.Marshal(value) // A string always encodes.
		return quoted[1 : len(quoted)-1]
	})
	if err != nil {
		return nil, err
	}
	file := &configFile{}
	// Unmarshal checks the whole text, and a Decoder the keys.
	if err = json.Unmarshal(text, new(json.RawMessage)); err == nil {
		decoder := json.NewDecoder(bytes.NewReader(text))
		decoder.DisallowUnknownFields()
		err = decoder.Decode(file)
	}
	if syntaxError, ok := errors.AsType[*json.SyntaxError](err); ok {
		line := 1 + bytes.Count(text[:max(syntaxError.Offset-1, 0)], []byte("\n"))
		return nil, fmt.Errorf("line %d: %w; expected JSON, which has straight double quotes, no comments and no trailing commas", line, err)
	}
	if typeError, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		return nil, fmt.Errorf("%s has the wrong type %s", cmp.Or(typeError.Field, "file"), typeError.Value)
	}
	return file, err
}

func (f *configFile) parseRotations() ([]proof.Rotation, error) {
	signers, _ := json.Marshal(f.Signers) // Strings and integers always encode.
	return provider.ParseRotations(signers)
}

// resolveFeeds returns the entries of feeds, then the one feed of each source that has no entry.
func (f *configFile) resolveFeeds() ([]configuredFeed, error) {
	sources, feeds, err := f.resolveEntries()
	isUsed := map[*provider.Source]bool{}
	for _, feed := range feeds {
		isUsed[feed.Source] = true
	}
	for index, source := range sources {
		if !isUsed[source] {
			feed, err := newConfiguredFeed(source, f.Sources[index], nil)
			if err != nil {
				return nil, fmt.Errorf("sources[%d] needs an entry in feeds: %w", index, err)
			}
			feeds = append(feeds, feed)
		}
	}
	return feeds, err
}

func newConfiguredFeed(source *provider.Source, document, encodedParameters []byte) (feed configuredFeed, err error) {
	feed.document = document
	if feed.parameters, err = provider.ParseParameters(encodedParameters); err == nil {
		feed.Feed, err = source.NewFeed(feed.parameters)
	}
	return feed, err
}

// resolveEntries returns the sources and the entries of feeds. It appends the documents inside feeds to f.Sources, which then has one for each source.
func (f *configFile) resolveEntries() ([]*provider.Source, []configuredFeed, error) {
	sources := make([]*provider.Source, len(f.Sources))
	indexByKey := map[string]int{}
	for index, document := range f.Sources {
		source, err := provider.ParseSource(document)
		if err != nil {
			return nil, nil, fmt.Errorf("sources[%d]: %w", index, err)
		}
		if _, isKnown := indexByKey[source.Key]; isKnown {
			return nil, nil, fmt.Errorf("sources[%d]: key %q appears twice", index, source.Key)
		}
		sources[index], indexByKey[source.Key] = source, index
	}
	var feeds []configuredFeed
	// Equal documents inside feeds are one source. Unlike the elements of sources, different ones may share a key.
	indexByDocument := map[string]int{}
	findSource := func(reference json.RawMessage) (int, error) {
		if !bytes.HasPrefix(reference, []byte("{")) {
			var key string
			_ = json.Unmarshal(reference, &key) // No source has the empty key.
			if index, isKnown := indexByKey[key]; isKnown {
				return index, nil
			}
			return 0, fmt.Errorf("source is %.80s, expected the key of an element of sources, or a source document", cmp.Or(string(reference), "missing"))
		}
		if index, isKnown := indexByDocument[string(reference)]; isKnown {
			return index, nil
		}
		source, err := provider.ParseSource(reference)
		indexByDocument[string(reference)] = len(sources)
		sources, f.Sources = append(sources, source), append(f.Sources, reference)
		return len(sources) - 1, err
	}
	for position, entry := range f.Feeds {
		var feed configuredFeed
		index, err := findSource(entry.Source)
		if err == nil {
			feed, err = newConfiguredFeed(sources[index], f.Sources[index], entry.Parameters)
		}
		if err != nil {
			return nil, nil, fmt.Errorf("feeds[%d]: %w", position, err)
		}
		feeds = append(feeds, feed)
	}
	return sources, feeds, nil
}
