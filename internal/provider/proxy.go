package provider

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"slices"
	"strconv"
	"strings"

	"github.com/buger/jsonparser"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/proof"
)

// A document with the key "proxy" declares two sources. The client's sends every request to the proxy, and has nothing
// of the provider's endpoint. The proxy's own, which ProxyCatalog builds, is an unsigned source of that provider.

const (
	maxProxyURLCount = 8
	// defaultProxyPeriod is the sampling period of a proxied source that has no timing and nothing that orders its responses.
	defaultProxyPeriod = defaultOraclePeriod
)

// proxySettings is the key "proxy".
type proxySettings struct {
	// urls have no slash at their end.
	urls []string
	// policy is nil for an oracle, whose own proofs the proxy passes on.
	policy *proof.Policy
	// allowedParameters is read by the proxy alone.
	allowedParameters map[string]batchRules
}

// ListProxyURLs returns the base URLs of the instances of the source's signing proxy, or nil without one.
func (s *Source) ListProxyURLs() []string {
	if s.proxy == nil {
		return nil
	}
	return s.proxy.urls
}

// readProxySettings also checks the keys that exclude a proxy.
func readProxySettings(root section) *proxySettings {
	object, settings := root.getSection("proxy"), &proxySettings{}
	object.checkKeys("url publicKey allowedParameters")
	if object.hasString("url") {
		settings.urls = []string{object.getString("url", "")}
	} else {
		settings.urls = object.getStrings("url")
	}
	if len(settings.urls) == 0 || len(settings.urls) > maxProxyURLCount {
		object.fail("url", "has "+strconv.Itoa(len(settings.urls))+" URLs, expected 1 to 8")
	}
	for index, url := range settings.urls {
		hasInvalidCharacter := strings.ContainsFunc(url, func(character rune) bool { return character <= ' ' || strings.ContainsRune("#?{}", character) })
		if authority := getAuthority(url); !isAbsoluteURL(url) || hasInvalidCharacter || authority == "" || strings.Contains(authority, "@") || !hasValidPort(authority) {
			object.fail("url", "is invalid, expected http:// or https://, a host, and optionally a port and a path")
		}
		settings.urls[index] = strings.TrimRight(url, "/")
	}
	publicKey, isValid := decodeFixedSize(object.getString("publicKey", ""), ed25519.PublicKeySize)
	switch isOracle := strings.EqualFold(root.getString("kind", ""), "oracle"); {
	case root.has("trust"):
		root.fail("trust", "is set together with proxy, whose signature replaces it: remove one of them")
	case isOracle:
	case !object.has("publicKey"):
		object.fail("publicKey", "is missing: set the key that `fetchmesh proxy keygen` has printed")
	case !isValid:
		object.fail("publicKey", "is invalid, expected 32 bytes in base64 or hex")
	default:
		settings.policy = proof.NewProxyPolicy(publicKey)
	}
	settings.allowedParameters = readAllowedParameters(object.getSection("allowedParameters"))
	return settings
}

// readAllowedParameters reads a pattern or a list of values for each member.
func readAllowedParameters(object section) map[string]batchRules {
	allowed := map[string]batchRules{}
	for _, name := range object.listKeys() {
		var rules batchRules
		if !object.hasString(name) {
			rules.setAllowedValues(object.getStrings(name))
		} else if rules.allowedPattern = parsePattern(object.getString(name, "")); rules.allowedPattern == nil {
			object.fail(name, "is invalid, expected a list of values, or characters and classes with quantifiers, such as [a-z0-9-]{1,64}")
		}
		allowed[name] = rules
	}
	return allowed
}

// replaceMembers returns a copy of the object n without the members in the space-separated keys, and with the strings of added, as pairs of key and value.
func (n *node) replaceMembers(keys string, added ...string) *node {
	result, removed := *n, strings.Fields(keys)
	result.children = slices.DeleteFunc(slices.Clone(n.children), func(child *node) bool { return slices.Contains(removed, child.key) })
	for pair := range slices.Chunk(added, 2) {
		result.children = append(result.children, &node{kind: jsonparser.String, key: pair[0], text: pair[1]})
	}
	return &result
}

// removeFrom returns the document without the key "proxy". Its trust stands in for the proxy's signature.
func (p *proxySettings) removeFrom(document *node) *node {
	if p.policy == nil {
		return document.replaceMembers("proxy")
	}
	return document.replaceMembers("proxy trust", "trust", "trustPeers")
}

// parseProxyClient is parseSourceObject for a document with the key "proxy". The provider's URL, body,
// headers and secrets are optional and no part of a feed's id, so that a page does not have to contain them.
func parseProxyClient(document *node) (*Source, error) {
	var err error
	root := section{object: document, err: &err}
	settings := readProxySettings(root)
	url := "proxy/"
	for _, name := range listClientParameters(root) {
		url += "{" + name + "}/"
	}
	if err != nil {
		return nil, describeSourceError(root.getString("key", ""), err)
	}
	source, err := parseSourceObject(settings.removeFrom(document).replaceMembers("url method body headers secrets", "url", "http://"+url))
	if err != nil {
		return nil, err
	}
	if source.proxy = settings; settings.policy != nil {
		// The proxy's times are in the body.
		source.ResponseHeaderNames = nil
		if source.Contract = source.buildProxiedContract(root); err != nil {
			return nil, describeSourceError(source.Key, err)
		}
	}
	return source, nil
}

// listClientParameters returns the sorted parameters of an HTTP source. Every placeholder that is not in its feed's name is a secret.
func listClientParameters(root section) (names []string) {
	addNames := func(text string) string {
		names = append(names, parseTemplate(text).listNames()...)
		return text
	}
	if root.has("feed") {
		addNames(root.getString("feed", ""))
	} else if strings.EqualFold(root.getString("kind", "http"), "http") {
		if addNames(root.getString("url", "")); root.has("body") {
			root.object.find("body").appendJSON(nil, addNames)
		}
		names = slices.DeleteFunc(names, func(name string) bool { return root.object.find("secrets", name) != nil })
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// hasPublishTime reports whether the source's responses say when their content was published.
func (s *Source) hasPublishTime() bool {
	http, isHTTP := s.format.(*httpFormat)
	return !isHTTP || http.times[0] != nil
}

// buildProxiedContract returns the contract of what the proxy signs for s. Instances share no state, so each version
// must follow from one response: it is the provider's version, or else its publish time, or else the time of the sample.
func (s *Source) buildProxiedContract(root section) record.Contract {
	contract := s.Contract
	timing, isSample := root.getSection("timing"), contract.IsUnversioned && !s.hasPublishTime()
	switch {
	case contract.Timing == record.TimingLongPoll:
		timing.fail("mode", `is "long_poll", which a proxy does not relay: expected another mode`)
	case isSample && contract.Timing == record.TimingNone && !timing.has("mode"):
		contract.Timing, contract.Period = record.TimingSampled, cmp.Or(s.PollInterval, max(contract.MinInterval, defaultProxyPeriod))
	case isSample && contract.Timing != record.TimingSampled:
		timing.fail("mode", `must be "sampled" with a proxy, unless response has version or publishedAt: each response is then a new version`)
	}
	if contract.IsUnversioned {
		contract.MaxVersionsPerSecond = 0
	}
	contract.Proxied = record.ProxiedTerms{IsSet: true, HasSampleVersions: isSample}
	if chain := s.getEthereumFormat(); chain != nil {
		// Without a block time, a stalled node would have no due time. Few chains are slower than mainnet.
		contract.Proxied.BlockTime, contract.Proxied.IsDelayed = cmp.Or(chain.declaredBlockTime, mainnetBlockTime), chain.blockTag != "latest"
	}
	// A relay must not be able to change an encoded field of a signed feed, so none is implied.
	contract.IsUnversioned, contract.AreSlotTimesImplied = false, false
	return contract
}

// getPolicy returns the Descriptor.Proof of the source's feeds.
func (s *Source) getPolicy() *proof.Policy {
	if s.proxy != nil && s.proxy.policy != nil {
		return s.proxy.policy
	}
	return s.policy
}

// verifyProxySignature is VerifySignature for a feed that a proxy signs.
func (f *Feed) verifyProxySignature(result *driver.FetchResult, proofs *proof.Verifier) error {
	d := f.Descriptor
	return proofs.VerifyProxy(d.Proof, d.Source, ConvertToRecord(result).BuildProviderStatement(d), result.Signature)
}

// ConvertToRecord returns the fields of result that a signing proxy signs.
func ConvertToRecord(result *driver.FetchResult) *record.Record {
	return &record.Record{
		Version: result.Version, Revision: result.Revision, Hash: sha256.Sum256(result.Content), PublishedAt: result.PublishedAt, AsOf: result.AsOf, NextAt: result.NextAt,
	}
}
