package fetchmesh

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/node"
)

// FeedOptions holds the parameters of a feed and the application's functions.
// Every field is optional. The functions may be called concurrently.
type FeedOptions[T any] struct {
	// Parameters has a value for each {name} placeholder of the source.
	Parameters map[string]string
	// Fetch replaces the HTTP client. It must respect the request's context, and should send one request per call.
	Fetch func(*http.Request) (*http.Response, error)
	// Parse decodes the content. The default copies it if T is []byte, and otherwise
	// decodes JSON, with json.Number for numbers that have no Go type.
	Parse func(content []byte) (T, error)
	// Validate checks every value, whichever peer fetched it. A response that fails
	// Parse or Validate is not shared; a value from a peer that fails is not shown.
	// In a batch, only the feeds that this peer watches are checked before they are shared.
	Validate func(data T) error
}

// Feed is one stream of versions with data of type T. It is immutable and belongs to no Mesh.
type Feed[T any] struct {
	options FeedOptions[T]
	inner   node.Feed
}

// NewFeed returns the feed of source for options.Parameters.
func NewFeed[T any](source *Source, options FeedOptions[T]) (*Feed[T], error) {
	parsed, err := source.parsed.NewFeed(options.Parameters)
	if err != nil {
		return nil, err
	}
	if options.Parse == nil {
		options.Parse = parseContent[T]
	}
	f := &Feed[T]{options: options, inner: node.Feed{Feed: parsed, Fetch: options.Fetch}}
	f.inner.CheckContent = func(content []byte) error {
		_, err := f.decodeValue(&core.Record{Content: content}, driver.OriginProvider)
		return err
	}
	return f, nil
}

// Name returns the feed's name within its source.
func (f *Feed[T]) Name() string { return f.inner.Descriptor.Name }

func parseContent[T any](content []byte) (data T, err error) {
	if raw, isRaw := any(&data).(*[]byte); isRaw {
		*raw = content
		return data, nil
	}
	if !json.Valid(content) { // A Decoder ignores trailing text; Unmarshal explains the error.
		return data, json.Unmarshal(content, new(any))
	}
	decoder := json.NewDecoder(bytes.NewReader(content))
	decoder.UseNumber()
	err = decoder.Decode(&data)
	return data, err
}

// Origin says where a value came from.
type Origin string

// The origins.
const (
	OriginPeer     Origin = "peer"
	OriginProvider Origin = "provider"
	OriginStorage  Origin = "storage"
)

// Value is one version of a feed.
type Value[T any] struct {
	Data T
	// Content is what Data was parsed from.
	Content []byte
	// Hash is the SHA-256 of Content, as 64 lowercase hex digits. With Version it names this value.
	Hash string
	// Version is the provider's version. If the provider has none, it is the Unix
	// millisecond at which changed content was fetched.
	Version uint64
	// Epoch grows at each start, and when the provider has withdrawn or restarted its numbering, or contradicts a version that a peer forged.
	// Within a subscription, and across restarts, (Epoch, Version) never decreases.
	// It is local to this peer, and zero in a result of Get, GetByHash or FetchDirect.
	Epoch  uint64
	Origin Origin
	// PublishedAt is on the provider's clock, and zero if the provider does not report it.
	PublishedAt time.Time
}

func (f *Feed[T]) decodeValue(record *core.Record, origin driver.Origin) (Value[T], error) {
	// The record is shared with the protocol, so the application gets a copy.
	value := Value[T]{Content: bytes.Clone(record.Content), Hash: hex.EncodeToString(record.Hash[:]), Version: record.Version}
	value.Origin = [...]Origin{driver.OriginPeer: OriginPeer, driver.OriginProvider: OriginProvider, driver.OriginStorage: OriginStorage}[origin]
	if record.PublishedAt != 0 {
		value.PublishedAt = time.UnixMilli(record.PublishedAt)
	}
	var err error
	if value.Data, err = f.options.Parse(value.Content); err != nil {
		return Value[T]{}, fmt.Errorf("parse content: %w", err)
	}
	if f.options.Validate != nil {
		if err = f.options.Validate(value.Data); err != nil {
			return Value[T]{}, fmt.Errorf("validate content: %w", err)
		}
	}
	return value, nil
}

// FetchDirect sends one paid request from this peer, for example before an order. It does not change any subscription.
func FetchDirect[T any](ctx context.Context, mesh *Mesh, feed *Feed[T]) (Value[T], error) {
	result, err := mesh.node.FetchDirect(ctx, feed.inner)
	if err != nil {
		return Value[T]{}, err
	}
	record := &core.Record{Version: result.Version, Hash: sha256.Sum256(result.Content), Content: result.Content, PublishedAt: result.PublishedAt}
	if feed.inner.Descriptor.Contract.IsUnversioned {
		record.Version = uint64(time.Now().UnixMilli())
	}
	return feed.decodeValue(record, driver.OriginProvider)
}
