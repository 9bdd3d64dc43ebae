package provider

import (
	"bytes"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/buger/jsonparser"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/proof"
)

// maxProxyValueCount fits 1,000 feeds with 13 parameters. A parsed value takes over 100 bytes, so 1 MiB of them would take 100 MB.
const maxProxyValueCount = 1 << 14

// ProxyCatalog has what a signing proxy may request. It is safe for concurrent use after the last Add.
//
// Invariant: a source key and a feed name lead to one Upstream, and to one request of it. A caller's parameters
// are accepted only if they give the name that it has asked for, so a signature of that name fixes what was requested.
type ProxyCatalog struct {
	upstreams []*Upstream
	byKey     map[string][]*Upstream
}

// Upstream is one provider endpoint under one source key: an HTTP source, an oracle, or one query of a chain and a block tag.
type Upstream struct {
	// Source requests the provider itself. It is unsigned unless it is an oracle.
	Source *Source
	// Policy is that of the clients' feeds, or nil for an oracle.
	Policy *proof.Policy
	// Contract is that of the clients' feeds.
	Contract record.Contract
	// Chain is equal for the upstreams that read the same head of a chain from the same node, and empty for the other kinds.
	Chain string
	// Secrets has the texts that no response to a caller may contain.
	Secrets []Secret
	// CapKey is equal for the upstreams that share Source.MaxRequestsPerMinute.
	CapKey string

	// declarations are alternatives: each allows feeds by its own rules.
	declarations []proxyDeclaration
	listedNames  map[string]bool
}

type proxyDeclaration struct {
	*proxySettings
	batch batchRules
}

// ProxyRequest is a caller's parsed request.
type ProxyRequest struct {
	Upstream *Upstream
	// Feeds has an element for each feed of the request. It is nil where Refusals has the reason.
	Feeds    []*Feed
	Refusals []*ProxyError
}

// ListUpstreams returns the upstreams in the order of their declarations.
func (c *ProxyCatalog) ListUpstreams() []*Upstream { return c.upstreams }

// Add allows the feeds of a source document that listed names, and those that its rules allow. It reports false for a document without the key "proxy".
func (c *ProxyCatalog) Add(document []byte, listed []map[string]string) (bool, error) {
	client, err := ParseSource(document)
	if err != nil || client.proxy == nil {
		return false, err
	}
	object, _ := parseJSON(slices.Clone(document)) // ParseSource has accepted it.
	if client.IsPrivate {
		return false, describeSourceError(client.Key, errors.New(`scope is "private", but the proxy would give that data to any caller: remove proxy from the source, or set "public" if anyone may read it`))
	}
	object = client.proxy.removeFrom(object)
	source, err := parseSourceObject(object)
	if err != nil {
		return false, err
	}
	if err := checkUpstream(source, client, len(listed) > 0); err != nil {
		return false, describeSourceError(source.Key, err)
	}
	if len(source.ParameterNames) == 0 && len(listed) == 0 {
		listed = []map[string]string{nil}
	}
	own, err := c.addUpstream(source, object, client, source.GetCapKey())
	if err != nil {
		return false, err
	}
	for _, parameters := range listed {
		feed, err := source.NewFeed(parameters)
		if err != nil {
			return false, err
		}
		own.listedNames[feed.Descriptor.Name] = true
	}
	if source.getEthereumFormat() == nil || source.batch.limit == 0 {
		return true, nil
	}
	for _, members := range [...]string{`{"query":"block"}`, `{"query":"call","to":"` + multicall3Address + `","data":""}`,
		`{"query":"balances","addresses":["` + multicall3Address + `"]}`, `{"query":"calls","calls":[]}`} {
		// Each request replaces these calls.
		query, _ := parseJSON([]byte(members))
		other := object.replaceMembers("query to data addresses token calls isolatesCalls")
		other.children = append(other.children, query.children...)
		sibling, err := parseSourceObject(other)
		if err == nil {
			_, err = c.addUpstream(sibling, other, client, source.GetCapKey())
		}
		if err != nil {
			return false, err
		}
	}
	return true, nil
}

func (s *Source) getEthereumFormat() *ethereumFormat {
	format, _ := s.format.(*ethereumFormat)
	return format
}

// checkUpstream returns an error that starts with the key that a proxy needs in source, whose clients declare client.
func checkUpstream(source, client *Source, hasListedFeeds bool) error {
	switch {
	case !isAbsoluteURL(source.url[0]):
		return errors.New("url is relative, expected the provider's absolute URL")
	case source.MaxRequestsPerMinute == 0:
		return errors.New("maxRequestsPerMinute is missing: the proxy's URL is public, so only that cap bounds the bill")
	}
	for name := range client.proxy.allowedParameters {
		if !slices.Contains(source.ParameterNames, name) || source.policy != nil {
			return errors.New("proxy.allowedParameters." + name + " is not a parameter of an http source")
		}
	}
	for _, name := range source.ParameterNames {
		if _, isAllowed := client.proxy.allowedParameters[name]; !isAllowed && !hasListedFeeds && name != source.batch.parameter && source.policy == nil {
			return errors.New("proxy.allowedParameters." + name + " is missing: set a pattern or a list of values, or list the source's feeds in feeds")
		}
	}
	return nil
}

// getNamePrefix returns what the names of the source's feeds start with.
func (s *Source) getNamePrefix() string {
	if chain := s.getEthereumFormat(); chain != nil {
		return chain.getNamePrefix()
	}
	return ""
}

// addUpstream adds a declaration of the upstream that source, which is parsed from document, requests.
func (c *ProxyCatalog) addUpstream(source *Source, document *node, client *Source, capKey string) (*Upstream, error) {
	settings := client.proxy
	index := slices.IndexFunc(c.byKey[source.Key], func(other *Upstream) bool {
		prefix, otherPrefix := source.getNamePrefix(), other.Source.getNamePrefix()
		return prefix == otherPrefix || prefix == "" || otherPrefix == ""
	})
	if index < 0 {
		added := &Upstream{Source: source, Policy: settings.policy, Contract: client.Contract, Secrets: source.listSecrets(document), CapKey: capKey, listedNames: map[string]bool{}}
		if chain := source.getEthereumFormat(); chain != nil {
			added.Chain = string(source.AppendCredentials([]byte(strconv.FormatUint(chain.chainID, 10) + chain.blockTag)))
		}
		if c.byKey == nil {
			c.byKey = map[string][]*Upstream{}
		}
		index, c.upstreams, c.byKey[source.Key] = len(c.byKey[source.Key]), append(c.upstreams, added), append(c.byKey[source.Key], added)
	}
	upstream := c.byKey[source.Key][index]
	if !isSameUpstream(upstream.Source, source) || !slices.Equal(upstream.Source.buildTrust(upstream.Policy), source.buildTrust(settings.policy)) {
		return nil, describeSourceError(source.Key, errors.New("key is also that of a source with another endpoint, timing, cap or public key, so a signature would not say which one it is for"))
	}
	upstream.declarations = append(upstream.declarations, proxyDeclaration{settings, source.batch})
	return upstream, nil
}

func (s *Source) buildTrust(policy *proof.Policy) []byte {
	descriptor := s.buildDescriptor("")
	if policy != nil {
		descriptor.Proof = policy
	}
	return descriptor.EncodeTrust()
}

func isSameUpstream(a, b *Source) bool {
	isSameRequest := a.Endpoint == b.Endpoint
	if chain := a.getEthereumFormat(); chain != nil && b.getEthereumFormat() != nil {
		// Declarations of one chain may differ in batch.
		isSameRequest = slices.Equal(chain.appendIdentity(nil), b.format.appendIdentity(nil))
	} else if http, isHTTP := a.format.(*httpFormat); isHTTP && isSameRequest {
		other, _ := b.format.(*httpFormat)
		isSameRequest = other != nil && slices.Equal(http.name, other.name)
	}
	return isSameRequest && a.HasSameCredentials(b) && a.Contract == b.Contract && a.MaxRequestsPerMinute == b.MaxRequestsPerMinute
}

func newRefusal(cause driver.ItemError, message string) *ProxyError {
	return &ProxyError{Outcome: driver.OutcomeRejected, Cause: cause, Message: message}
}

// ParseRequest returns the feeds that body names. Each allowed one may be in a request with all others.
func (c *ProxyCatalog) ParseRequest(body []byte) (*ProxyRequest, *ProxyError) {
	// Each value follows one of these bytes. A string may have more of them.
	if bytes.Count(body, []byte(","))+bytes.Count(body, []byte("["))+bytes.Count(body, []byte("{")) > maxProxyValueCount {
		return nil, newRefusal(driver.ItemErrorOversized, "body has more than 16384 values")
	}
	document, err := parseJSON(body)
	if err != nil || document.kind != jsonparser.Object {
		return nil, newRefusal(driver.ItemErrorNone, "body is not a JSON object")
	}
	root := section{object: document, err: &err}
	root.checkKeys("source feeds")
	key, elements := root.getString("source", ""), root.getSections("feeds")
	for _, element := range elements {
		element.checkKeys("name parameters")
	}
	if len(elements) == 0 {
		root.fail("feeds", "is missing or empty")
	}
	if err != nil {
		return nil, newRefusal(driver.ItemErrorNone, err.Error())
	}
	firstName := elements[0].getString("name", "")
	index := slices.IndexFunc(c.byKey[key], func(u *Upstream) bool {
		prefix := u.Source.getNamePrefix()
		return prefix == "" || firstName == prefix || strings.HasPrefix(firstName, prefix+"/")
	})
	if index < 0 {
		return nil, newRefusal(driver.ItemErrorNone, "configuration has no source "+quote(key)+" with the feed "+quote(firstName))
	}
	upstream := c.byKey[key][index]
	request, limit, size := &ProxyRequest{Upstream: upstream}, upstream.getBatchLimit(), 0
	refuseSize := func() *ProxyError {
		return newRefusal(driver.ItemErrorOversized, "feeds do not fit into one request of the provider, whose batch.limit is "+strconv.Itoa(limit))
	}
	if len(elements) > limit {
		return nil, refuseSize()
	}
	var first *Feed
	for _, element := range elements {
		feed, refusal := upstream.resolveFeed(element)
		if request.Feeds, request.Refusals = append(request.Feeds, feed), append(request.Refusals, refusal); feed == nil {
			continue
		}
		if size++; first == nil {
			first = feed
		}
		if chain := feed.getEthereumFormat(); chain != nil {
			size += max(len(chain.batch.calls), 1) - 1
		}
		if feed != first && (size > limit || !feed.mayShareRequest(first)) {
			return nil, refuseSize()
		}
	}
	return request, nil
}

// getBatchLimit returns the most values or calls of a request with several feeds.
func (u *Upstream) getBatchLimit() int {
	if chain := u.Source.getEthereumFormat(); chain != nil && chain.query == queryBlock {
		return 1
	} else if chain != nil && u.Source.batch.limit == 0 {
		// A tab polls the feeds of one chain together even without batch.
		return maxCallCount
	}
	return max(u.Source.batch.limit, 1)
}

// mayShareRequest reports whether the feeds of one source differ in nothing but the batched parameter or their calls.
func (f *Feed) mayShareRequest(other *Feed) bool {
	return !slices.ContainsFunc(f.Source.ParameterNames, func(name string) bool {
		return name != f.Source.batch.parameter && f.parameters[name] != other.parameters[name]
	})
}

// resolveFeed returns the feed of one element of a request, or why it is not allowed.
func (u *Upstream) resolveFeed(element section) (*Feed, *ProxyError) {
	var err error
	element.err = &err
	name, members := element.getString("name", ""), element.getSection("parameters")
	source, parameters := u.Source, map[string]string{}
	if chain := source.getEthereumFormat(); chain == nil {
		members.checkKeys(strings.Join(source.ParameterNames, " "))
		for _, key := range source.ParameterNames {
			parameters[key] = members.getString(key, "")
		}
	} else if members.checkKeys([...]string{"", "to data", "addresses token", "calls isolatesCalls"}[chain.query]); chain.query != queryBlock && err == nil {
		source = source.replaceCalls(members)
	}
	var feed *Feed
	if err == nil {
		feed, err = source.NewFeed(parameters)
	}
	switch {
	case err != nil:
		return nil, newRefusal(driver.ItemErrorInvalid, err.Error())
	case feed.Descriptor.Name != name:
		return nil, newRefusal(driver.ItemErrorInvalid, "parameters give the feed "+quote(feed.Descriptor.Name)+", expected "+quote(name)+": the declarations differ")
	case !u.listedNames[name] && !slices.ContainsFunc(u.declarations, feed.isAllowedBy):
		return nil, newRefusal(driver.ItemErrorUnknown, "configuration of the source "+quote(source.Key)+" does not allow the feed "+quote(name))
	}
	return feed, nil
}

// replaceCalls returns the Ethereum source that differs from s in the calls that members has. Each feed's calls are isolated from the others'.
func (s *Source) replaceCalls(members section) *Source {
	source, format := *s, *s.getEthereumFormat()
	source.format, format.addresses, format.batch.calls = &format, nil, nil
	format.name = format.getNamePrefix() + "/" + hashName(format.readCalls(members))
	return &source
}

func (r *batchRules) allowsValue(value string) bool {
	_, isListed := slices.BinarySearch(r.allowedValues, value)
	return isListed || r.allowedPattern != nil && r.allowedPattern.matches(value)
}

// isAllowedBy reports whether the rules of declaration allow f. They are those by which a peer requests feeds for others.
func (f *Feed) isAllowedBy(declaration proxyDeclaration) bool {
	batch := &declaration.batch
	if chain := f.getEthereumFormat(); chain != nil {
		return batch.limit != 0 && !slices.ContainsFunc(chain.batch.calls, func(call contractCall) bool { return !call.isBalance && !batch.allowsValue(string(call.to)) })
	}
	if f.Source.policy != nil {
		return len(batch.allowedValues) == 0 || batch.allowsValue(f.Descriptor.Name)
	}
	return !slices.ContainsFunc(f.Source.ParameterNames, func(name string) bool {
		rules, value := declaration.allowedParameters[name], f.parameters[name]
		return !rules.allowsValue(value) && (name != batch.parameter || !batch.allowsValue(value))
	})
}
