package provider

import (
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/buger/jsonparser"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/proof"
)

const (
	// oracleParameter is the only parameter of an oracle source.
	oracleParameter = "id"
	// defaultOraclePeriod is the sampling period of an oracle source that declares none.
	defaultOraclePeriod = 2 * time.Second
	// maxRotationSetCount bounds the signer sets that one source accepts at a time.
	maxRotationSetCount = 8
)

// oracleFormat is the kind "oracle": a provider that signs in one of the schemes of package proof.
type oracleFormat struct{ scheme *proof.Scheme }

func (s *Source) readOracle(root section) *oracleFormat {
	root.checkKeys(commonKeys + "scheme signers stream")
	names := proof.ListSchemeNames()
	if !root.has("scheme") {
		root.fail("scheme", "is missing, expected one of: "+strings.Join(names, " "))
	}
	scheme := proof.FindScheme(names[root.getChoice("scheme", names...)])
	if s.policy = (&proof.Policy{Scheme: scheme}); root.has("signers") {
		s.policy.Signers = readSignerSet(root.getSection("signers"), scheme.Algorithm)
	}
	if root.has("trust") {
		root.fail("trust", "is set, but every peer verifies an oracle's proof: remove it")
	}
	if s.Key == "" {
		s.Key = scheme.Name
	}
	if timing := s.readTiming(root); timing.object == nil {
		if s.Contract.Timing, s.Contract.Period = record.TimingSampled, s.PollInterval; s.PollInterval == 0 {
			s.Contract.Period = defaultOraclePeriod
		}
	} else if s.Contract.Timing != record.TimingSampled {
		timing.fail("mode", `must be "sampled": an oracle signs new prices continuously`)
	}
	format := &oracleFormat{scheme}
	s.readOracleStream(root, format)
	return format
}

// readSignerSet reads keys for algorithm or, if that is zero, for the one that the first key fits.
func readSignerSet(signers section, algorithm proof.Algorithm) proof.SignerSet {
	signers.checkKeys("threshold keys")
	set := proof.SignerSet{Threshold: int(signers.getInteger("threshold", 0, proof.MaxSignerCount))}
	for _, text := range signers.getStrings("keys") {
		key, ok := wire.DecodeHex(text)
		if !ok {
			key = nil
		}
		if algorithm == 0 && len(key) == int(proof.Ed25519) {
			algorithm = proof.Ed25519
		} else if algorithm == 0 {
			algorithm = proof.Secp256k1
		}
		set.Keys = append(set.Keys, string(key))
	}
	slices.Sort(set.Keys)
	if err := set.Validate(algorithm); err != nil {
		key, problem, _ := strings.Cut(err.Error(), " ")
		signers.fail(key, problem)
	}
	return set
}

// ParseRotations parses a JSON object with the accepted signer sets by source key, or null.
func ParseRotations(document []byte) ([]proof.Rotation, error) {
	object, err := parseJSON(document)
	if err != nil || (object.kind != jsonparser.Object && !object.isAbsent()) {
		return nil, errors.New("signers is not a JSON object")
	}
	root := section{object: object, prefix: "signers.", err: &err}
	var rotations []proof.Rotation
	for _, source := range root.listKeys() {
		list := root.getNode(source, jsonparser.Array)
		if list == nil || len(list.children) == 0 || len(list.children) > maxRotationSetCount {
			root.fail(source, "is invalid, expected 1 to 8 signer sets")
			break
		}
		rotation := proof.Rotation{Source: source}
		for _, element := range list.children {
			rotation.Sets = append(rotation.Sets, readSignerSet(section{object: element, prefix: root.prefix + source + ".", err: &err}, 0))
		}
		rotations = append(rotations, rotation)
	}
	if err != nil {
		return nil, err
	}
	return rotations, nil
}

// buildName needs an id that Scheme.ParseID accepts.
func (f *oracleFormat) buildName(parameters map[string]string) string {
	name, _ := f.scheme.ParseID(parameters[oracleParameter])
	return name
}

// appendIdentity appends nothing, because the descriptor names the scheme.
func (f *oracleFormat) appendIdentity(buffer []byte) []byte { return buffer }

func (f *oracleFormat) readBatch(root section, s *Source) {
	if !root.has("batch") {
		return
	}
	batch := root.getSection("batch")
	batch.checkKeys("limit allowedValues")
	s.batch.parameter = oracleParameter
	s.batch.readLimit(batch, 0, record.MaxBatchLimit)
	names := batch.getStrings("allowedValues")
	for index, id := range names {
		var err error
		if names[index], err = f.scheme.ParseID(id); err != nil {
			batch.fail("allowedValues."+strconv.Itoa(index), "is "+quote(id)+", "+err.Error())
		}
	}
	s.batch.setAllowedValues(names)
}

// listNames returns the distinct names of feeds, sorted.
func listNames(feeds []*Feed) (names []string) {
	for _, feed := range feeds {
		names = append(names, feed.Descriptor.Name)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (f *oracleFormat) completeRequest(request *Request, feeds []*Feed, _ driver.FetchRequest) {
	built := f.scheme.BuildRequest(listNames(feeds))
	base, query, _ := strings.Cut(request.URL, "?")
	if feeds[0].Source.stream != nil {
		if built.Path, built.Body = f.scheme.StreamPath, ""; strings.HasSuffix(base, "/stream") {
			// Pyth Pro serves the same messages under more than one path.
			built.Path = ""
		}
	}
	request.Method, request.URL = "GET", strings.TrimSuffix(strings.TrimSuffix(base, "/"), built.Path)+built.Path
	if query = strings.Trim(query+"&"+built.Query, "&"); query != "" {
		request.URL += "?" + query
	}
	if built.Body != "" {
		request.Method, request.Body = "POST", []byte(built.Body)
	}
}

func (f *oracleFormat) parseBody(response Response, feeds []*Feed) (itemReader, driver.Outcome, error) {
	items, outcome, err := f.cutResponse(response.Body)
	return func(index int) (driver.FetchResult, error) { return f.parseItem(items, feeds[index].Descriptor.Name) }, outcome, err
}

// cutResponse returns the proof of each feed in a response to a request for any number of feeds. outcome classifies an error.
func (f *oracleFormat) cutResponse(body []byte) (items []proof.Item, outcome driver.Outcome, err error) {
	document, err := parseJSON(body)
	if err != nil {
		return nil, driver.OutcomeFailed, errors.New("response: " + err.Error())
	}
	return f.cutDocument(document)
}

// cutDocument is cutResponse for a parsed response or message.
func (f *oracleFormat) cutDocument(document *node) (items []proof.Item, outcome driver.Outcome, err error) {
	member := f.scheme.ResponseMember
	data := document.find(member, "data")
	if data.isAbsent() {
		return nil, driver.OutcomeRejected, errors.New("response has no value at " + member + ".data" + describeMembers(document))
	}
	updates, decode := []*node{data}, decodeBase64
	if data.kind == jsonparser.Array {
		updates = data.children
	}
	if document.findText(member, "encoding") == "hex" {
		decode = wire.DecodeHex
	}
	for _, element := range updates {
		update, ok := decode(element.text)
		cut, err := f.scheme.Cut(update)
		if !ok {
			err = errors.New("text is not valid in its encoding")
		}
		if err != nil {
			return nil, driver.OutcomeRejected, errors.New("value at " + member + ".data is not an update in the scheme " + f.scheme.Name + ": " + err.Error())
		}
		items = append(items, cut...)
	}
	return items, driver.OutcomeContent, nil
}

// parseItem returns the result for the feed name, which core.Peer or Feed.VerifySignature has yet to verify.
func (f *oracleFormat) parseItem(items []proof.Item, name string) (driver.FetchResult, error) {
	for _, item := range items {
		if item.Name == name {
			statement, err := f.scheme.Parse(item.Proof, name)
			if err != nil {
				return driver.FetchResult{Outcome: driver.OutcomeFailed}, err
			}
			return driver.FetchResult{
				Version: statement.Version, PublishedAt: statement.SignedAt, AsOf: statement.SignedAt, Content: statement.Content, Signature: item.Proof,
			}, nil
		}
	}
	return driver.FetchResult{Outcome: driver.OutcomeRejected}, itemError{errors.New("response has no proof for the feed " + name), driver.ItemErrorUnknown}
}
