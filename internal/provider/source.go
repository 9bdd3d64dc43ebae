package provider

import (
	"crypto/ed25519"
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/buger/jsonparser"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/proof"
)

// MaxSourceBytes is the size limit of a source document.
const MaxSourceBytes = 128 << 10

const minPeriod = 100 * time.Millisecond

const commonKeys = "kind key scope owner trust proxy provider url endpointGroup headers secrets timing pollIntervalMs cacheBusting maxRequestsPerMinute maxVersionsPerSecond batch "

// Source is a validated source document. It is immutable.
type Source struct {
	Key       string
	IsPrivate bool
	// Owner names the user of a private source, or is empty. It selects the stored values, and is no part of a feed's id.
	Owner string
	// MaxRequestsPerMinute may be a fraction. Zero means no cap; a declared zero is the smallest positive number.
	MaxRequestsPerMinute float64
	Contract             record.Contract
	// Endpoint is the record.Descriptor.Endpoint of every unbatched feed of the source.
	Endpoint [record.EndpointBytes]byte
	// ParameterNames lists the placeholders of the source's templates, sorted.
	ParameterNames []string
	// PollInterval is the time between the requests of a tab in direct mode, or zero if it is not declared.
	PollInterval time.Duration
	// ResponseHeaderNames lists the headers that hold a version, a time or a signature.
	ResponseHeaderNames []string

	provider  string
	publicKey []byte
	policy    *proof.Policy
	url       template
	headers   []Header
	secrets   map[string]string
	format    format
	batch     batchRules
	// endpointWithoutHeaders is Endpoint without the headers that may select the data.
	endpointWithoutHeaders [record.EndpointBytes]byte
	// proxy is set if requests go to a signing proxy. url and headers are then unused.
	proxy *proxySettings
	// stream is set if the provider pushes its versions.
	stream *streamSettings
}

// GetSchemeName returns the scheme of a source of the kind "oracle", and otherwise "".
func (s *Source) GetSchemeName() string {
	if s.policy == nil {
		return ""
	}
	return s.policy.Scheme.Name
}

// format is what differs between the kinds of source.
type format interface {
	buildName(parameters map[string]string) string
	// appendIdentity appends everything that decides the result, besides the URL and the feed's name.
	appendIdentity(buffer []byte) []byte
	// completeRequest sets everything but the URL and the headers of the source.
	completeRequest(request *Request, feeds []*Feed, fetch driver.FetchRequest)
	// parseBody parses a successful response. The outcome classifies an error of the request as a whole.
	parseBody(response Response, feeds []*Feed) (itemReader, driver.Outcome, error)
	// readBatch reads the key "batch".
	readBatch(root section, s *Source)
	// describeItem returns an item with no limit for a feed that the declaration does not allow in a batch.
	describeItem(feed *Feed) item
	// buildItem returns the feed like feed whose item would have parameter, or nil.
	buildItem(feed *Feed, parameter string) *Feed
}

// ParseSource validates a source document. The error names the first invalid key.
func ParseSource(document []byte) (*Source, error) {
	object, err := parseSourceDocument(document)
	if err != nil {
		return nil, err
	}
	return parseSourceOrProxyClient(object)
}

func parseSourceDocument(document []byte) (*node, error) {
	if len(document) > MaxSourceBytes {
		return nil, errors.New("source has " + strconv.Itoa(len(document)) + " bytes, expected at most 131072")
	}
	object, err := parseJSON(document)
	if err != nil {
		return nil, errors.New("source: " + err.Error())
	}
	if object.kind != jsonparser.Object {
		return nil, errors.New("source has type " + object.kind.String() + ", expected object")
	}
	return object, nil
}

func parseSourceOrProxyClient(object *node) (*Source, error) {
	if stream := object.find("stream"); !object.find("proxy").isAbsent() && !stream.isAbsent() && stream.text != "false" {
		return nil, describeSourceError(object.findText("key"), errors.New("stream excludes proxy: the signing proxy only answers requests, so remove one of them"))
	} else if !object.find("proxy").isAbsent() {
		return parseProxyClient(object)
	}
	return parseSourceObject(object)
}

func describeSourceError(key string, err error) error {
	return errors.New("source " + quote(key) + ": " + err.Error())
}

// parseSourceObject is ParseSource for a document without a proxy.
func parseSourceObject(object *node) (*Source, error) {
	var err error
	root := section{object: object, err: &err}
	source := &Source{Key: root.getString("key", "")}
	source.readSecrets(root)
	if source.PollInterval = root.getMilliseconds("pollIntervalMs"); root.has("pollIntervalMs") && source.PollInterval < minPeriod {
		root.fail("pollIntervalMs", "is "+strconv.FormatInt(source.PollInterval.Milliseconds(), 10)+", expected at least 100")
	}
	root.getBool("cacheBusting") // Only a page uses it.
	switch root.getChoice("kind", "http", "ethereum", "oracle") {
	case 0:
		source.format = source.readHTTP(root)
	case 1:
		source.format = source.readEthereum(root)
	default:
		source.format = source.readOracle(root)
	}
	if source.Key == "" {
		root.fail("key", `is missing: name the data and its format, such as "prices/v1"`)
	}
	source.readSharing(root)
	source.readOwner(root)
	source.readEndpoint(root)
	source.format.readBatch(root, source)
	source.endpointWithoutHeaders = source.hashEndpoint(root)
	source.setEndpoint(source.hashSelectingHeaders(root))
	source.provider = root.getString("provider", source.Key)
	for _, key := range [...]string{"key", "provider"} {
		if size := len(root.getString(key, "")); size > maxNameBytes {
			root.fail(key, "has "+strconv.Itoa(size)+" bytes, expected at most 256")
		}
	}
	if root.has("maxRequestsPerMinute") {
		source.MaxRequestsPerMinute = max(root.getNumber("maxRequestsPerMinute", 1<<20), math.SmallestNonzeroFloat64)
	}
	source.Contract.MaxVersionsPerSecond = root.getInteger("maxVersionsPerSecond", source.Contract.MaxVersionsPerSecond, 1<<53)
	slices.Sort(source.ParameterNames)
	source.ParameterNames = slices.Compact(source.ParameterNames)
	for _, name := range source.ParameterNames {
		if source.secrets[name] != "" {
			root.fail("secrets."+name, "appears in feed or response, expected it only in url, headers and body")
		}
	}
	if http, ok := source.format.(*httpFormat); ok {
		if http.checkAgainstSource(root, source); source.stream != nil {
			http.checkHTTPStream(root, source)
		}
	} else if len(source.ParameterNames) > 0 {
		root.fail("url", "has the placeholder {"+source.ParameterNames[0]+"}, expected its value in secrets")
	} else if source.policy != nil {
		if source.ParameterNames = []string{oracleParameter}; source.stream != nil && source.stream.isWebSocket {
			source.moveTokenToProtocols(root)
		}
	}
	if err == nil {
		err = source.buildDescriptor("").Validate()
	}
	if err != nil {
		return nil, describeSourceError(source.Key, err)
	}
	return source, nil
}

func (s *Source) buildDescriptor(name string) *record.Descriptor {
	return &record.Descriptor{Source: s.Key, Name: name, Provider: s.provider, PublicKey: s.publicKey, Proof: s.getPolicy(), Contract: s.Contract, Endpoint: s.Endpoint}
}

// addTemplate parses text and records its placeholders as parameters of s.
func (s *Source) addTemplate(text string) template {
	result := parseTemplate(text)
	s.ParameterNames = append(s.ParameterNames, result.listNames()...)
	return result
}

// addRequestTemplate is addTemplate for the URL and the body, which may also name secrets.
func (s *Source) addRequestTemplate(text string) template {
	s.ParameterNames = append(s.ParameterNames, parseTemplate(text).bind(s.secrets).listNames()...)
	return parseTemplate(text)
}

func (s *Source) readSharing(root section) {
	if !root.has("scope") {
		root.fail("scope", `is missing: set "public" to share the feed's name and content with other peers, `+
			`or "private" to fetch it alone and send nothing about it`)
	}
	s.IsPrivate = root.getChoice("scope", "public", "private") == 1
	const trustChoices = `set {"publicKey": KEY} to check the provider's Ed25519 signature, ` +
		`or "trustPeers" to accept that any peer can forge the content`
	if root.hasString("trust") {
		if value := root.getString("trust", ""); !strings.EqualFold(value, "trustPeers") {
			root.fail("trust", "is "+quote(value)+": "+trustChoices)
		}
		return
	}
	trust := root.getSection("trust")
	trust.checkKeys("publicKey trustPeers")
	switch trustsPeers := trust.getBool("trustPeers"); {
	case trust.has("publicKey") && trustsPeers:
		root.fail("trust", "has both publicKey and trustPeers: "+trustChoices)
	case trust.has("publicKey"):
		var ok bool
		if s.publicKey, ok = decodeFixedSize(trust.getString("publicKey", ""), ed25519.PublicKeySize); !ok {
			trust.fail("publicKey", "is invalid, expected 32 bytes in base64 or hex")
		}
	case !trustsPeers && !s.IsPrivate && s.policy == nil:
		root.fail("trust", "is missing, and a content hash does not prove what the provider said: "+trustChoices)
	}
}

// readTiming sets the timing fields of s.Contract, and returns the section for kind-specific keys.
// That section is absent if the kind's default schedule applies, which publishDelayMs alone does not replace.
func (s *Source) readTiming(root section) section {
	timing := root.getSection("timing")
	timing.checkKeys("mode periodMs jitterMs minIntervalMs maxIntervalMs maxLagMs publishDelayMs hasSlotTimes afterParameter")
	contract := &s.Contract
	contract.Timing = record.Timing(timing.getChoice("mode", "none", "declared", "hint", "long_poll", "sampled"))
	contract.Period = timing.getMilliseconds("periodMs")
	contract.Jitter = timing.getMilliseconds("jitterMs")
	contract.MinInterval = timing.getMilliseconds("minIntervalMs")
	contract.MaxInterval = timing.getMilliseconds("maxIntervalMs")
	contract.MaxLag, contract.HasMaxLag = timing.getMilliseconds("maxLagMs"), timing.has("maxLagMs")
	contract.PublishDelay, contract.HasSlotTimes = timing.getMilliseconds("publishDelayMs"), timing.getBool("hasSlotTimes")
	switch hasPeriod := contract.Timing == record.TimingDeclared || contract.Timing == record.TimingSampled; {
	case hasPeriod && !timing.has("periodMs"):
		timing.fail("periodMs", "is missing")
	case hasPeriod && contract.Period < minPeriod:
		timing.fail("periodMs", "is "+strconv.FormatInt(contract.Period.Milliseconds(), 10)+", expected at least 100")
	case !hasPeriod && contract.Period != 0:
		timing.fail("periodMs", `needs the mode "declared" or "sampled"`)
	case contract.MaxInterval != 0 && contract.MaxInterval < contract.MinInterval:
		timing.fail("maxIntervalMs", "is less than minIntervalMs")
	case contract.HasSlotTimes && contract.Timing != record.TimingDeclared:
		timing.fail("hasSlotTimes", `needs the mode "declared"`)
	case timing.has("publishDelayMs") && len(timing.listKeys()) == 1:
		timing.object = nil
	}
	return timing
}
