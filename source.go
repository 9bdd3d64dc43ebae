package fetchmesh

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/provider"
)

// Source describes a provider's feeds. The types in this file are the source
// document of docs/sources.md, which defines every field, as Go values.
type Source struct{ parsed *provider.Source }

// Scope says whether a source is shared. It has no default.
type Scope string

// The scopes.
const (
	// ScopePublic shares the names and contents of the feeds with any peer.
	ScopePublic Scope = "public"
	// ScopePrivate fetches the feeds alone and sends nothing about them.
	ScopePrivate Scope = "private"
)

// Trust says why content from another peer can be believed. A public source sets exactly one field, or has a Proxy instead.
type Trust struct {
	// PublicKey is the provider's Ed25519 key.
	PublicKey []byte `json:"publicKey,omitempty"`
	// TrustPeers accepts that any peer can forge the content.
	TrustPeers bool `json:"trustPeers,omitempty"`
}

// Proxy sends a source's requests to `fetchmesh proxy`, which adds the provider's credentials and signs the results.
// It takes the place of Trust. The source then needs no URL, and its Body, Headers and Secrets are not used.
type Proxy struct {
	// URLs has the base URL of each instance, in the order in which they are tried.
	URLs []string `json:"url,omitempty"`
	// PublicKey is what `fetchmesh proxy keygen` has printed. It is part of the feeds' identity: rotate with Options.Signers.
	// An OracleSource needs none.
	PublicKey string `json:"publicKey,omitempty"`
}

// TimingMode is what a source knows about its publish times.
type TimingMode string

// The timing modes.
const (
	TimingNone     TimingMode = "none"
	TimingDeclared TimingMode = "declared"
	TimingHint     TimingMode = "hint"
	TimingLongPoll TimingMode = "long_poll"
	TimingSampled  TimingMode = "sampled"
)

// Timing is a source's contract. Durations are whole milliseconds.
type Timing struct {
	Mode                     TimingMode
	Period, Jitter           time.Duration
	MinInterval, MaxInterval time.Duration
	// MaxLag bounds how far a response can be behind the provider's data. Nil means unknown.
	MaxLag *time.Duration
	// PublishDelay is the least time from a version's timestamp to its publication. Alone, it keeps the source's default mode.
	PublishDelay time.Duration
	// HasSlotTimes declares, for TimingDeclared, that a publish time is the start of its period. An EthereumSource implies it.
	HasSlotTimes bool
	// AfterParameter is the query parameter that gives a long poll the known version. Default "after".
	AfterParameter string
}

// MarshalJSON returns the timing object of a source document.
func (t Timing) MarshalJSON() ([]byte, error) {
	var maxLag *float64
	if t.MaxLag != nil {
		milliseconds := toMilliseconds(*t.MaxLag)
		maxLag = &milliseconds
	}
	return json.Marshal(struct {
		Mode           TimingMode `json:"mode,omitempty"`
		Period         float64    `json:"periodMs,omitempty"`
		Jitter         float64    `json:"jitterMs,omitempty"`
		MinInterval    float64    `json:"minIntervalMs,omitempty"`
		MaxInterval    float64    `json:"maxIntervalMs,omitempty"`
		MaxLag         *float64   `json:"maxLagMs,omitempty"`
		PublishDelay   float64    `json:"publishDelayMs,omitempty"`
		HasSlotTimes   bool       `json:"hasSlotTimes,omitempty"`
		AfterParameter string     `json:"afterParameter,omitempty"`
	}{
		t.Mode, toMilliseconds(t.Period), toMilliseconds(t.Jitter), toMilliseconds(t.MinInterval), toMilliseconds(t.MaxInterval),
		maxLag, toMilliseconds(t.PublishDelay), t.HasSlotTimes, t.AfterParameter,
	})
}

// toMilliseconds keeps a fraction, so that validation refuses a duration that lacks its unit.
func toMilliseconds(duration time.Duration) float64 {
	return float64(duration) / float64(time.Millisecond)
}

// Field locates one value of a response, by a path in the body or by a header name.
type Field struct {
	Path   string `json:"path,omitempty"`
	Header string `json:"header,omitempty"`
	// Format is decimal, hex, unixMs, unixSeconds or rfc3339. The default is decimal for a version and unixMs for a time.
	Format string `json:"format,omitempty"`
}

// Response says where the parts of a response are. The zero value makes the whole body the content, with no version.
type Response struct {
	Version Field  `json:"version,omitzero"`
	Content string `json:"content,omitempty"`
	// Encoding is json (the default), base64 or text.
	Encoding    string   `json:"encoding,omitempty"`
	Select      []string `json:"select,omitempty"`
	Omit        []string `json:"omit,omitempty"`
	PublishedAt Field    `json:"publishedAt,omitzero"`
	AsOf        Field    `json:"asOf,omitzero"`
	NextAt      Field    `json:"nextAt,omitzero"`
	Signature   Field    `json:"signature,omitzero"`
	Unchanged   Field    `json:"unchanged,omitzero"`
	Error       Field    `json:"error,omitzero"`
}

// EnvelopeResponse returns the layout that `"response": "envelope"` stands for, which the mock provider uses.
func EnvelopeResponse() Response {
	return Response{
		Version: Field{Path: "version"}, Content: "content", Encoding: "base64",
		PublishedAt: Field{Path: "published_at"}, AsOf: Field{Path: "as_of"}, NextAt: Field{Path: "next_at"},
		Signature: Field{Path: "signature"}, Unchanged: Field{Path: "unchanged"},
	}
}

// HTTPBatch says how one request names several feeds. Parameter, Limit and, for a public source,
// AllowedValues or AllowedPattern are required.
type HTTPBatch struct {
	// Parameter is the placeholder that becomes a list of at most Limit values.
	Parameter string `json:"parameter,omitempty"`
	Limit     int    `json:"limit,omitempty"`
	// Separator is the text between two values, such as "&ids[]=". The default is a comma.
	Separator string `json:"separator,omitempty"`
	// Items is the path of an array with one element per value, and ItemKey the path of the value within an element.
	// With ItemKey, an empty Items is the whole body.
	Items         string   `json:"items,omitempty"`
	ItemKey       string   `json:"itemKey,omitempty"`
	AllowedValues []string `json:"allowedValues,omitempty"`
	// AllowedPattern has characters and classes with quantifiers, such as [a-z0-9-]{1,64}. It must match the whole value.
	AllowedPattern string `json:"allowedPattern,omitempty"`
}

// HTTPSource describes a JSON API. Key, Scope, URL and, for a public source, Trust are required; Proxy replaces the last two.
// Feed, URL, the strings in Body and the paths in Response may have {name} placeholders.
type HTTPSource struct {
	Key      string            `json:"key,omitempty"`
	Scope    Scope             `json:"scope,omitempty"`
	Trust    Trust             `json:"trust,omitzero"`
	Proxy    Proxy             `json:"proxy,omitzero"`
	Provider string            `json:"provider,omitempty"`
	Feed     string            `json:"feed,omitempty"`
	URL      string            `json:"url,omitempty"`
	Method   string            `json:"method,omitempty"`
	Headers  map[string]string `json:"headers,omitempty"`
	// Secrets has the values of the placeholders that are credentials. Peers with different values share feeds.
	Secrets map[string]string `json:"secrets,omitempty"`
	// Owner is a stable id of the user of a private source. Each owner has its own stored values, whatever its credentials are.
	Owner string `json:"owner,omitempty"`
	// EndpointGroup replaces URL in the identity of the feeds. It declares that different URLs give the same answers.
	EndpointGroup string `json:"endpointGroup,omitempty"`
	// Body is sent as JSON.
	Body      any        `json:"body,omitempty"`
	Response  Response   `json:"response,omitzero"`
	Timing    Timing     `json:"timing,omitzero"`
	HasReorgs bool       `json:"hasReorgs,omitempty"`
	Batch     *HTTPBatch `json:"batch,omitempty"`
	// Stream makes URL a WebSocket or a source of server-sent events, whose messages have the layout Response.
	Stream *HTTPStream `json:"stream,omitempty"`
	// MaxRequestsPerMinute may be a fraction, and zero forbids every request. Nil means no cap.
	MaxRequestsPerMinute *float64 `json:"maxRequestsPerMinute,omitempty"`
	MaxVersionsPerSecond uint64   `json:"maxVersionsPerSecond,omitempty"`
}

// EthereumQuery is what an EthereumSource reads.
type EthereumQuery string

// The queries, whose contents decode into Block, CallResult, CallResults and Balances.
const (
	QueryBlock    EthereumQuery = "block"
	QueryCall     EthereumQuery = "call"
	QueryCalls    EthereumQuery = "calls"
	QueryBalances EthereumQuery = "balances"
)

// EthereumBatch says how one eth_call carries several feeds.
type EthereumBatch struct {
	// Limit is the most calls in one request. The default is 256.
	Limit int `json:"limit,omitempty"`
	// AllowedContracts has the contracts and tokens whose calls are batched with those of other peers.
	AllowedContracts []string `json:"allowedContracts,omitempty"`
	// GasLimit is the gas of one request. The default is the node's own limit.
	GasLimit uint64 `json:"gasLimit,omitempty"`
}

// EthereumSource describes one read from a JSON-RPC node, versioned by block number.
// Query, ChainID, Scope, URL and, for a public source, Trust are required; Proxy replaces the last two.
type EthereumSource struct {
	Query    EthereumQuery     `json:"query,omitempty"`
	ChainID  uint64            `json:"chainId,omitempty"`
	Key      string            `json:"key,omitempty"`
	Scope    Scope             `json:"scope,omitempty"`
	Trust    Trust             `json:"trust,omitzero"`
	Proxy    Proxy             `json:"proxy,omitzero"`
	Provider string            `json:"provider,omitempty"`
	URL      string            `json:"url,omitempty"`
	Headers  map[string]string `json:"headers,omitempty"`
	// Secrets, Owner and EndpointGroup are as in HTTPSource.
	Secrets       map[string]string `json:"secrets,omitempty"`
	Owner         string            `json:"owner,omitempty"`
	EndpointGroup string            `json:"endpointGroup,omitempty"`
	// BlockTime or Timing is required, except on chain 1.
	BlockTime time.Duration `json:"-"`
	Timing    Timing        `json:"timing,omitzero"`
	// BlockTag is latest (the default), safe or finalized.
	BlockTag string `json:"blockTag,omitempty"`
	// Multicall is the address of Multicall3 if it is not the usual one, or "deployless" for a chain without it.
	Multicall string         `json:"multicall,omitempty"`
	Batch     *EthereumBatch `json:"batch,omitempty"`
	// To and Data belong to QueryCall.
	To   string `json:"to,omitempty"`
	Data string `json:"data,omitempty"`
	// Calls belongs to QueryCalls.
	Calls []EthereumCall `json:"calls,omitzero"`
	// Addresses and Token belong to QueryBalances. Without Token the balances are in wei.
	Addresses []string `json:"addresses,omitempty"`
	Token     string   `json:"token,omitempty"`
	// MaxRequestsPerMinute may be a fraction, and zero forbids every request. Nil means no cap.
	MaxRequestsPerMinute *float64 `json:"maxRequestsPerMinute,omitempty"`
	MaxVersionsPerSecond uint64   `json:"maxVersionsPerSecond,omitempty"`
}

// EthereumCall has To and Data for a call of a contract, or BalanceOf for the native balance of that address.
type EthereumCall struct {
	To        string `json:"to,omitempty"`
	Data      string `json:"data,omitempty"`
	BalanceOf string `json:"balanceOf,omitempty"`
	// IsOpcode gives the balance as a contract sees it, also on a chain whose eth_getBalance has another unit.
	IsOpcode bool `json:"isOpcode,omitempty"`
}

// Block is the content of QueryBlock. Amounts are decimal text, and timestamps are Unix seconds.
type Block struct {
	Number        uint64 `json:"number"`
	Timestamp     int64  `json:"timestamp"`
	Hash          string `json:"hash"`
	ParentHash    string `json:"parentHash"`
	GasUsed       string `json:"gasUsed"`
	GasLimit      string `json:"gasLimit"`
	BaseFeePerGas string `json:"baseFeePerGas"`
}

// CallResult is the content of QueryCall. Result is the returned data in hex.
type CallResult struct {
	BlockNumber uint64 `json:"blockNumber"`
	Timestamp   int64  `json:"timestamp"`
	Result      string `json:"result"`
}

// CallResults is the content of QueryCalls. Results has the bytes in hex that each call returned or reverted with.
type CallResults struct {
	BlockNumber uint64 `json:"blockNumber"`
	Timestamp   int64  `json:"timestamp"`
	Results     []struct {
		IsSuccess bool   `json:"isSuccess"`
		Data      string `json:"data"`
	} `json:"results"`
}

// Balances is the content of QueryBalances. It maps lower-case addresses to decimal text.
type Balances struct {
	BlockNumber uint64            `json:"blockNumber"`
	Timestamp   int64             `json:"timestamp"`
	Balances    map[string]string `json:"balances"`
}

// NewHTTPSource validates definition.
func NewHTTPSource(definition HTTPSource) (*Source, error) { return encodeSource(definition) }

// NewEthereumSource validates definition.
func NewEthereumSource(definition EthereumSource) (*Source, error) {
	return encodeSource(struct {
		EthereumSource
		Kind        string  `json:"kind"`
		BlockTimeMs float64 `json:"blockTimeMs"`
	}{definition, "ethereum", toMilliseconds(definition.BlockTime)})
}

func encodeSource(definition any) (*Source, error) {
	document, err := json.Marshal(definition)
	if err != nil {
		return nil, fmt.Errorf("encode source: %w", err)
	}
	return ParseSource(document)
}

// ParseSource validates a source document, such as one that a web application also uses.
func ParseSource(document []byte) (*Source, error) {
	parsed, err := provider.ParseSource(append([]byte{}, document...))
	if err != nil {
		return nil, err
	}
	return &Source{parsed}, nil
}

// Key returns the source's key.
func (s *Source) Key() string { return s.parsed.Key }
