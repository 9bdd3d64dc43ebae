package fetchmesh

import (
	"encoding/json"
	"strconv"

	"github.com/fetchmesh/fetchmesh/internal/provider"
)

// Scheme is the format in which an oracle signs.
type Scheme string

// The schemes.
const (
	SchemePythHermes     Scheme = "pyth-hermes"
	SchemePythProEd25519 Scheme = "pyth-pro-ed25519"
	SchemePythProECDSA   Scheme = "pyth-pro-ecdsa"
)

// SignerSet accepts a proof that Threshold of its Keys have signed.
type SignerSet struct {
	Threshold int `json:"threshold"`
	// Keys are Ethereum addresses or Ed25519 public keys, in hex.
	Keys []string `json:"keys"`
}

// OracleBatch lets one request name up to Limit feeds.
type OracleBatch struct {
	Limit int `json:"limit,omitempty"`
	// AllowedValues has the ids that are batched with those of other peers. The default is every id.
	AllowedValues []string `json:"allowedValues,omitempty"`
}

// OracleSource describes a provider whose proofs every peer verifies. Scheme, Scope and URL are required.
// Each of its feeds has the parameter "id", and its content decodes into Price.
type OracleSource struct {
	Scheme Scheme `json:"scheme,omitempty"`
	// Key defaults to the scheme's name.
	Key   string `json:"key,omitempty"`
	Scope Scope  `json:"scope,omitempty"`
	// Signers replaces the provider's production signers, and is part of the feeds' identity. Rotate with Options.Signers.
	Signers  SignerSet `json:"signers,omitzero"`
	Provider string    `json:"provider,omitempty"`
	// Proxy replaces URL and Headers, so that only the proxy has the API key.
	Proxy Proxy `json:"proxy,omitzero"`
	// URL is the base of the provider's API.
	URL     string            `json:"url,omitempty"`
	Headers map[string]string `json:"headers,omitempty"`
	// Secrets, Owner and EndpointGroup are as in HTTPSource.
	Secrets       map[string]string `json:"secrets,omitempty"`
	Owner         string            `json:"owner,omitempty"`
	EndpointGroup string            `json:"endpointGroup,omitempty"`
	// Timing must be TimingSampled. The default period is 2 s.
	Timing Timing       `json:"timing,omitzero"`
	Batch  *OracleBatch `json:"batch,omitempty"`
	// IsStream reads the oracle's stream in place of polling it. The URL of Pyth Pro must then be that of its WebSocket.
	IsStream bool `json:"stream,omitempty"`
	// MaxRequestsPerMinute may be a fraction, and zero forbids every request. Nil means no cap.
	MaxRequestsPerMinute *float64 `json:"maxRequestsPerMinute,omitempty"`
}

// Price is the content of an oracle's feed. The price is Price * 10^Exponent, and likewise for Confidence.
type Price struct {
	Price int64 `json:"price,string"`
	// Confidence is nil while the oracle has none for the price.
	Confidence *uint64 `json:"confidence,string,omitempty"`
	Exponent   int     `json:"exponent"`
	// PublishTime is when the price was last updated, in Unix milliseconds. It stands still while a market is closed.
	PublishTime int64 `json:"publishTime"`
}

// UnmarshalJSON reads a confidence of 0 as nil, because releases up to 0.3.0 stored an absent one so.
func (p *Price) UnmarshalJSON(content []byte) error {
	type members Price
	var decoded members
	if err := json.Unmarshal(content, &decoded); err != nil {
		return err
	}
	if decoded.Confidence != nil && *decoded.Confidence == 0 {
		decoded.Confidence = nil
	}
	*p = Price(decoded)
	return nil
}

// Value returns the nearest float64 to the price.
func (p Price) Value() float64 {
	value, _ := strconv.ParseFloat(strconv.FormatInt(p.Price, 10)+"e"+strconv.Itoa(p.Exponent), 64) // An overflow gives an infinity.
	return value
}

// NewOracleSource validates definition.
func NewOracleSource(definition OracleSource) (*Source, error) {
	return encodeSource(struct {
		OracleSource
		Kind string `json:"kind"`
	}{definition, "oracle"})
}

// SetSigners replaces Options.Signers in a running peer. After an error the previous signers stay.
func (m *Mesh) SetSigners(signers map[string][]SignerSet) error {
	document, _ := json.Marshal(signers) // Strings and integers always encode.
	rotations, err := provider.ParseRotations(document)
	if err == nil {
		m.proofs.SetRotations(rotations)
	}
	return err
}
