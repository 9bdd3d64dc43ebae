package provider

import (
	"crypto/sha256"
	"errors"
	"maps"
	"math/bits"
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// An item is a feed as the peers of a group name it to each other. Invariant: a feed has a Descriptor.Batch only if its own
// declaration allows its parameter, and ResolveItem builds feeds by the same path, so no peer requests what it would not subscribe to in a batch.

// item describes a feed that its source's declaration allows in a batch.
type item struct {
	parameter string
	// limit is the number of such feeds that fit into one request.
	limit int
	// shared is what all feeds of one request have in common, besides their source's Endpoint.
	shared []byte
}

// setBatch makes f a batched feed, if its source has batches and allows f in one. Any other feed of a stream is a batch of its own.
func (f *Feed) setBatch() {
	d, described := f.Descriptor, item{}
	if f.Source.batch.limit != 0 {
		described = f.Source.format.describeItem(f)
	}
	if f.Source.stream != nil {
		d.Batch.Stream = f.Source.stream.kind
	}
	if described.limit < 2 || len(described.parameter) > record.MaxParameterBytes {
		if !d.IsStreamed() {
			return
		}
		described = item{parameter: d.Name, limit: 1, shared: []byte(d.Name)}
	}
	if d.Batch.Limit = described.limit; described.parameter != d.Name {
		d.Batch.Parameter = described.parameter
	}
	sum := sha256.Sum256(append(described.shared, d.Endpoint[:]...))
	d.Endpoint = [record.EndpointBytes]byte(sum[:record.EndpointBytes])
}

// ResolveItem returns the feed that differs from the batched feed f in its parameter, or nil
// if the declaration does not allow that one in a request with f. parameter may be any bytes.
func (f *Feed) ResolveItem(parameter string) *Feed {
	resolved := f
	if f.Descriptor.Batch.Limit != 1 {
		resolved = f.Source.format.buildItem(f, parameter)
	}
	if resolved == nil || resolved.Descriptor.Batch.Limit != f.Descriptor.Batch.Limit || resolved.Descriptor.GetParameter() != parameter {
		return nil
	}
	return resolved
}

// ResolveItems returns the feeds of fetch.Items, which ResolveItem has allowed.
func (f *Feed) ResolveItems(fetch driver.FetchRequest) []*Feed {
	feeds := make([]*Feed, len(fetch.Items))
	for index, requested := range fetch.Items {
		feeds[index] = f.ResolveItem(requested.Parameter)
	}
	return feeds
}

// DescribeItemError returns the error that a watcher shows for code, or nil for driver.ItemErrorNone.
func DescribeItemError(code driver.ItemError) error {
	if code == driver.ItemErrorNone {
		return nil
	}
	return errors.New(code.String() + ": " + map[driver.ItemError]string{
		driver.ItemErrorUnknown:   "the provider has no value for the feed's parameter",
		driver.ItemErrorReverted:  "the call reverted or ran out of gas",
		driver.ItemErrorOversized: "the content exceeds a size limit",
		driver.ItemErrorInvalid:   "the provider's value for the feed is invalid",
	}[code])
}

// isAllowed reports whether a peer may request value for others. A private source has only its own peer's values.
func (s *Source) isAllowed(value string) bool {
	_, isListed := slices.BinarySearch(s.batch.allowedValues, value)
	return s.IsPrivate || isListed || s.batch.allowedPattern != nil && s.batch.allowedPattern.matches(value)
}

// replaceBatchedParameter returns nil if value is no valid parameter.
func (f *Feed) replaceBatchedParameter(value string) *Feed {
	parameters := maps.Clone(f.parameters)
	maps.DeleteFunc(parameters, func(name, _ string) bool { return !slices.Contains(f.Source.ParameterNames, name) })
	parameters[f.Source.batch.parameter] = value
	feed, _ := f.Source.NewFeed(parameters)
	return feed
}

func (*httpFormat) describeItem(feed *Feed) item {
	s := feed.Source
	described := item{parameter: feed.parameters[s.batch.parameter]}
	if s.isAllowed(described.parameter) {
		described.limit = s.batch.limit
	}
	for _, name := range s.ParameterNames {
		if name != s.batch.parameter {
			described.shared = appendQuoted(described.shared, feed.parameters[name])
		}
	}
	return described
}

func (*httpFormat) buildItem(feed *Feed, parameter string) *Feed {
	return feed.replaceBatchedParameter(parameter)
}

func (*oracleFormat) describeItem(feed *Feed) item {
	if s := feed.Source; len(s.batch.allowedValues) > 0 && !s.isAllowed(feed.Descriptor.Name) {
		return item{}
	}
	return item{parameter: feed.Descriptor.Name, limit: feed.Source.batch.limit}
}

func (*oracleFormat) buildItem(feed *Feed, parameter string) *Feed {
	return feed.replaceBatchedParameter(parameter)
}

// describeItem gives a call the parameter address and data, and balances the size of the token's address, that address and the owners'.
func (f *ethereumFormat) describeItem(feed *Feed) item {
	if f.query != queryCall && f.query != queryBalances {
		return item{}
	}
	first := f.batch.calls[0]
	if !first.isBalance && !feed.Source.isAllowed(string(first.to)) {
		return item{}
	}
	parameter := slices.Concat(first.to, first.data)
	if f.query == queryBalances {
		if parameter = []byte{0}; !first.isBalance {
			parameter = append([]byte{addressBytes}, first.to...)
		}
		for _, call := range f.batch.calls {
			owner := slices.Concat(call.to, call.data) // The last argument of balanceOf, if there is one.
			parameter = append(parameter, owner[len(owner)-addressBytes:]...)
		}
	}
	// Feeds share requests with those whose number of calls rounds up to the same power of two, so no request exceeds the limit.
	return item{parameter: string(parameter), limit: feed.Source.batch.limit >> bits.Len(uint(len(f.batch.calls)-1)), shared: []byte(f.getNamePrefix())}
}

func (f *ethereumFormat) buildItem(feed *Feed, parameter string) *Feed {
	data := []byte(parameter)
	var members string
	switch {
	case len(data) < addressBytes || len(data) > record.MaxParameterBytes:
		return nil
	case f.query == queryCall:
		members = `"to":"` + formatHexData(data[:addressBytes]) + `","data":"` + formatHexData(data[addressBytes:]) + `"`
	default:
		hasToken := data[0] != 0
		if data = data[1:]; hasToken && len(data) > addressBytes {
			members, data = `"token":"`+formatHexData(data[:addressBytes])+`",`, data[addressBytes:]
		}
		var list []byte
		for address := range slices.Chunk(data, addressBytes) {
			list = append(appendQuoted(list, formatHexData(address)), ',')
		}
		members += `"addresses":[` + string(list[:len(list)-1]) + `]`
	}
	object, err := parseJSON([]byte("{" + members + "}"))
	source, format := *feed.Source, *f
	source.format, format.addresses, format.batch.calls = &format, nil, nil
	if format.name = f.getNamePrefix() + "/" + hashName(format.readCalls(section{object: object, err: &err})); err != nil {
		return nil
	}
	resolved, _ := source.NewFeed(nil)
	return resolved
}

// HasAlignedUpdates reports whether all feeds of s have new versions at the same times.
func (s *Source) HasAlignedUpdates() bool {
	_, isChain := s.format.(*ethereumFormat)
	return isChain || s.Contract.Timing == record.TimingSampled
}

// HasApplicationContent reports whether the application defines the form of the content, and so must check it before it is shared.
func (s *Source) HasApplicationContent() bool {
	_, isHTTP := s.format.(*httpFormat)
	return isHTTP
}
