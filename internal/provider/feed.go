package provider

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/buger/jsonparser"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/proof"
)

// MaxResponseBytes is the size limit of a response body or of one line of a stream.
const MaxResponseBytes = 2 << 20

const (
	maxNameBytes      = 256
	maxParameterBytes = 4096
)

// Feed is a source with values for its parameters. It is immutable.
type Feed struct {
	Source *Source
	// Descriptor is all that other peers learn about the feed. It has one hash of the URL, the body and the headers that may select the data.
	Descriptor *record.Descriptor

	// parameters also has the source's secrets.
	parameters map[string]string
}

// Request is an HTTP request. Drivers send it with caches disabled.
type Request struct {
	Method  string
	URL     string
	Headers []Header
	Body    []byte
	// IsStream means that the body of a 200 response has one JSON document per line.
	IsStream bool
	// IsWebSocket means that the request is the handshake of a WebSocket with the subprotocols Protocols.
	IsWebSocket bool
	Protocols   []string
}

// Response is an HTTP response.
type Response struct {
	Status  int
	Headers []Header
	Body    []byte
}

// ParseParameters parses a JSON object of strings and numbers. Empty text means no parameters.
func ParseParameters(document []byte) (map[string]string, error) {
	parameters := map[string]string{}
	if len(document) == 0 {
		return parameters, nil
	}
	object, err := parseJSON(document)
	if err != nil || object.kind != jsonparser.Object {
		return nil, errors.New("parameters are not a JSON object")
	}
	for _, member := range object.children {
		if member.kind != jsonparser.String && member.kind != jsonparser.Number {
			return nil, errors.New("parameter " + quote(member.key) + " has type " + member.kind.String() + ", expected string or number")
		}
		parameters[member.key] = member.text
	}
	return parameters, nil
}

// NewFeed returns the feed for parameters, which must have exactly the keys in ParameterNames.
func (s *Source) NewFeed(parameters map[string]string) (*Feed, error) {
	fail := func(name, problem string) (*Feed, error) {
		return nil, errors.New("source " + quote(s.Key) + ": parameter " + quote(name) + " " + problem)
	}
	for name := range parameters {
		if !slices.Contains(s.ParameterNames, name) {
			return fail(name, "is unknown, expected ["+strings.Join(s.ParameterNames, " ")+"]")
		}
	}
	for _, name := range s.ParameterNames {
		switch value := parameters[name]; {
		case value == "":
			return fail(name, "is missing or empty")
		case value == "." || value == "..":
			return fail(name, "is "+quote(value)+", which would change the URL's path")
		case len(value) > maxParameterBytes || !utf8.ValidString(value):
			return fail(name, "is invalid, expected at most 4096 bytes of UTF-8")
		}
	}
	if http, ok := s.format.(*httpFormat); ok && s.batch.limit != 0 && strings.Contains(parameters[s.batch.parameter], http.batch.separator) {
		return fail(s.batch.parameter, "contains batch.separator, so the provider would read several values")
	}
	if s.policy != nil {
		if _, err := s.policy.Scheme.ParseID(parameters[oracleParameter]); err != nil {
			return fail(oracleParameter, "is "+quote(parameters[oracleParameter])+", "+err.Error())
		}
	}
	name := s.format.buildName(parameters)
	if len(name) > maxNameBytes && len(s.publicKey) == 0 {
		name = hashName(name)
	}
	feed := &Feed{Source: s, Descriptor: s.buildDescriptor(name), parameters: maps.Clone(s.secrets)}
	maps.Copy(feed.parameters, parameters)
	feed.setBatch()
	if err := feed.Descriptor.Validate(); err != nil {
		return nil, errors.New("source " + quote(s.Key) + ": " + err.Error())
	}
	return feed, nil
}

// hashName shortens a feed name. No escaped parameter contains its first character.
func hashName(name string) string {
	sum := sha256.Sum256([]byte(name))
	return string(wire.AppendHex([]byte("#"), sum[:16]))
}

// BuildSubscribeOptions returns the options for core.Peer.Subscribe.
func (f *Feed) BuildSubscribeOptions(restored []byte) driver.SubscribeOptions {
	options := driver.SubscribeOptions{IsPrivate: f.Source.IsPrivate, Restored: restored, MaxRequestsPerMinute: f.Source.MaxRequestsPerMinute, CapKey: f.Source.GetCapKey()}
	if f.Descriptor.IsBatched() {
		options.ResolveItem = func(parameter string) *record.Descriptor {
			if resolved := f.ResolveItem(parameter); resolved != nil {
				return resolved.Descriptor
			}
			return nil
		}
	}
	return options
}

// BuildRequest returns the HTTP request for fetch. The zero fetch asks for the current version.
func (f *Feed) BuildRequest(fetch driver.FetchRequest) Request {
	return BuildBatchRequest([]*Feed{f}, fetch)
}

// ClassifyErrorStatus returns the outcome of a response whose HTTP status is not 2xx.
func ClassifyErrorStatus(status int) driver.Outcome {
	switch {
	case status == 429 || status == 418: // Binance answers 418 to clients that ignore 429.
		return driver.OutcomeThrottled
	case status >= 400 && status < 500 && status != 408 && status != 425:
		return driver.OutcomeRejected
	}
	return driver.OutcomeFailed
}

// ParseResponse classifies a complete response. The result is always valid for
// core.Peer.HandleFetchResult; the error explains an unsuccessful Outcome.
func (f *Feed) ParseResponse(response Response) (driver.FetchResult, error) {
	result, err := ParseBatchResponse([]*Feed{f}, response)
	if err != nil {
		return result.FetchResult, err
	}
	return result.Items[0], result.ItemErrors[0]
}

// VerifySignature checks a result with content that does not pass through a
// core.Peer. It succeeds if the source is not signed. Only an oracle or a proxy needs proofs.
func (f *Feed) VerifySignature(result driver.FetchResult, proofs *proof.Verifier) error {
	if d := f.Descriptor; d.Proof.IsProxy() {
		return f.verifyProxySignature(&result, proofs)
	} else if d.Proof != nil {
		_, err := proofs.Verify(d.Proof, d.Source, d.Name, result.Signature)
		return err
	}
	signed := record.Record{
		Version: result.Version, Hash: sha256.Sum256(result.Content), PublishedAt: result.PublishedAt, AsOf: result.AsOf, NextAt: result.NextAt, Signature: result.Signature,
	}
	switch key := f.Descriptor.PublicKey; {
	case len(key) == 0 || ed25519.Verify(key, signed.BuildProviderStatement(f.Descriptor), result.Signature):
		return nil
	case signed.HasFormat1Signature(f.Descriptor):
		return record.ErrFormat1Statement
	}
	return errors.New("response signature does not match trust.publicKey for source " + quote(f.Source.Key) + " and feed " + quote(f.Descriptor.Name))
}

// Stream parses the lines of one long-poll response with status 200.
type Stream struct {
	feed    *Feed
	headers []Header
	// heartbeat is the last result, if it was a heartbeat.
	heartbeat driver.FetchResult
}

// NewStream returns the parser for a response with the given headers.
func (f *Feed) NewStream(headers []Header) *Stream { return &Stream{feed: f, headers: headers} }

// ParseLine is ParseResponse for one line that is not blank. A result without IsHeartbeat ends the request.
func (s *Stream) ParseLine(line []byte) (driver.FetchResult, error) {
	result, err := s.feed.ParseResponse(Response{Status: 200, Headers: s.headers, Body: bytes.TrimSpace(line)})
	result.IsHeartbeat = result.Outcome == driver.OutcomeUnchanged
	s.heartbeat = result
	return result, err
}

// Finish returns the final result of a body that ended without an error after
// heartbeats only: the long poll timed out, and its last heartbeat stands.
func (s *Stream) Finish() (driver.FetchResult, error) {
	if !s.heartbeat.IsHeartbeat {
		return driver.FetchResult{Outcome: driver.OutcomeFailed}, errors.New("long poll ended with an empty body")
	}
	s.heartbeat.IsHeartbeat = false
	return s.heartbeat, nil
}
