// Package proof verifies the signed updates of price oracles and of the signing proxy. Each oracle's scheme is one file, which calls register.
//
// Invariant: every field of a Statement that Verifier.Verify returns is a function of bytes that a
// threshold of accepted signers has signed, and those bytes name the feed that was asked for.
// A signer is accepted only if the feed's id, this build or the peer's own configuration names it.
//
// The package is part of the WebAssembly build. It takes secp256k1 and Keccak from its host.
package proof

import (
	"errors"
	"strconv"
	"time"
)

// Errors of a Scheme and of Verifier.Verify.
var (
	ErrMalformed   = errors.New("proof is malformed")
	ErrWrongFeed   = errors.New("proof is for another feed")
	ErrIncomplete  = errors.New("proof has no current price with its exponent and time, or omits the property confidence")
	ErrNotSigned   = errors.New("proof lacks the threshold of valid signatures from the accepted signers")
	ErrUnavailable = errors.New("secp256k1 is not loaded")
)

// MaxUpdateFeedCount is the most feeds that one request to an oracle names. An update counts its feeds in one byte.
const MaxUpdateFeedCount = 255

// Scheme is one provider's format of requests and signed updates.
type Scheme struct {
	// Name is the scheme's name in source documents and descriptors.
	Name      string
	Algorithm Algorithm
	// ProductionSigners are accepted by a source that names no signers.
	ProductionSigners SignerSet
	// ParseID returns the feed name for the provider's id of a feed, in any of its spellings.
	ParseID func(id string) (name string, err error)
	// BuildRequest returns the request for the latest update of one or more feeds.
	BuildRequest func(names []string) Request
	// StreamPath replaces the Path of BuildRequest for a stream, whose messages have the form of a response.
	StreamPath string
	// BuildSubscription returns the message that adds feeds to a WebSocket, with an update at least every period.
	// It is nil if the stream is one of server-sent events, whose feeds are in the Query.
	BuildSubscription func(subscriptionID int, names []string, period time.Duration) string
	// ResponseMember is the member of the response that is {"encoding": "hex" or "base64", "data": an update or an array of them}.
	ResponseMember string
	// Cut returns the smallest proof of each feed in update. It verifies nothing.
	Cut func(update []byte) ([]Item, error)
	// A proof of the response to BuildRequest has BaseProofBytes, plus ProofBytesPerFeed for each feed of the request.
	// Both are zero if the size of a proof does not depend on the request.
	BaseProofBytes, ProofBytesPerFeed int
	// Parse returns what proof says about the feed name. It verifies nothing.
	Parse func(proof []byte, name string) (Statement, error)
	// GetSigned returns the signed part of proof, and fails unless that part commits to all that Parse reads.
	// Only a Secp256k1 scheme may use curve.
	GetSigned func(proof []byte, curve Curve) (Signed, error)
}

// Request is the part of an HTTP request that a scheme decides. A request with a Body is a POST.
type Request struct{ Path, Query, Body string }

// Item is the proof of one feed. Items may share memory with each other and with their update.
type Item struct {
	Name  string
	Proof []byte
}

// Statement is one version of one feed.
type Statement struct {
	Version uint64
	// SignedAt is when the signers found Content to be current, in Unix milliseconds.
	SignedAt int64
	// Content is JSON.
	Content []byte
	// EarlierContent is what releases up to 0.3.0 made of the same proof, or nil if that is Content.
	EarlierContent []byte
}

var schemes []*Scheme

func register(scheme *Scheme) { schemes = append(schemes, scheme) }

// FindScheme returns the scheme called name, or nil.
func FindScheme(name string) *Scheme {
	if name == ProxyScheme.Name {
		return ProxyScheme
	}
	for _, scheme := range schemes {
		if scheme.Name == name {
			return scheme
		}
	}
	return nil
}

// ListSchemeNames returns the names of the oracles' schemes.
func ListSchemeNames() (names []string) {
	for _, scheme := range schemes {
		names = append(names, scheme.Name)
	}
	return names
}

// price is the content of a price feed. Its value is mantissa * 10^exponent.
type price struct {
	// A confidence of zero means none: Pyth Pro encodes an absent one so, and Pythnet publishes no price with it.
	mantissa, confidence, exponent int64
	// publishTime is when the price was last updated, in Unix milliseconds.
	publishTime int64
}

func (p *price) buildStatement(version uint64, signedAt int64) Statement {
	statement := Statement{Version: version, SignedAt: signedAt, Content: p.encodeJSON(p.confidence != 0)}
	if p.confidence == 0 {
		statement.EarlierContent = p.encodeJSON(true)
	}
	return statement
}

func (p *price) encodeJSON(hasConfidence bool) []byte {
	buffer := strconv.AppendInt([]byte(`{"price":"`), p.mantissa, 10)
	if hasConfidence {
		buffer = strconv.AppendUint(append(buffer, `","confidence":"`...), uint64(p.confidence), 10)
	}
	buffer = strconv.AppendInt(append(buffer, `","exponent":`...), p.exponent, 10)
	return append(strconv.AppendInt(append(buffer, `,"publishTime":`...), p.publishTime, 10), '}')
}
