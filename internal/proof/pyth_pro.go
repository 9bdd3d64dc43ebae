package proof

import (
	"errors"
	"strconv"
	"strings"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A Pyth Pro update is a magic number, one signature, and the payload after its 16-bit length. The signature covers
// the whole payload, so the proof of each of its feeds is the whole update. Integers are little-endian.
func init() {
	registerPro("pyth-pro-ed25519", Ed25519, "80efc1f480c5615af3fb673d42287e993da9fbc3506b6e41dfa32950820c2e6c", &proFormat{"solana", "\xb9\x01\x1a\x82", 96})
	registerPro("pyth-pro-ecdsa", Secp256k1, "26fb61a864c758ae9fba027a96010480658385b9", &proFormat{"leEcdsa", "\xe4\xbd\x47\x4d", 65})
}

type proFormat struct {
	name, magic    string
	signatureBytes int
}

func registerPro(name string, algorithm Algorithm, productionKey string, f *proFormat) {
	register(&Scheme{
		Name: name, Algorithm: algorithm, ResponseMember: f.name, ProductionSigners: buildSignerSet(1, productionKey),
		ParseID: parseProID, BuildRequest: f.buildRequest, Cut: f.cutUpdate, Parse: f.parseProof, GetSigned: f.getSigned,
		StreamPath: "/v1/stream", BuildSubscription: f.buildSubscription,
		BaseProofBytes: len(f.magic) + f.signatureBytes + 2 + proPayloadHeadBytes, ProofBytesPerFeed: proFeedBytes,
	})
}

const (
	proPayloadMagic = "\x75\xd3\xc7\x93"
	// proPayloadHeadBytes holds the magic number, the time, the channel and the count of the feeds.
	proPayloadHeadBytes = len(proPayloadMagic) + 8 + 1 + 1
	// proFeedBytes holds an id, the count of the properties, and the number and value of each that buildRequest names.
	proFeedBytes = 4 + 1 + (1 + 8) + (1 + 2) + (1 + 8) + (1 + 9)
)

// The numbers of the properties that the content has.
const (
	proPrice      = 0
	proExponent   = 4
	proConfidence = 5
	proUpdateTime = 12
)

// proPropertySizes has the size of each property's value. Zero stands for a flag, followed by 8 bytes if it is set.
var proPropertySizes = [...]int{8, 8, 8, 2, 2, 8, 0, 0, 0, 2, 8, 8, 0}

type proFeed struct {
	name       string
	price      price
	isComplete bool
}

func parseProID(id string) (string, error) {
	if value, err := strconv.ParseUint(id, 10, 32); err != nil || strconv.FormatUint(value, 10) != id {
		return "", errors.New("expected an integer from 0 to 4294967295")
	}
	return id, nil
}

// buildRequest asks for the slowest channel, which every feed supports.
func (f *proFormat) buildRequest(names []string) Request {
	return Request{Path: "/v1/latest_price", Body: "{" + f.buildQuery(names, "fixed_rate@1000ms", len(names) > 1) + "}"}
}

// buildSubscription asks for the slowest channel that keeps period.
func (f *proFormat) buildSubscription(subscriptionID int, names []string, period time.Duration) string {
	channel := "fixed_rate@1000ms"
	if period < time.Second {
		channel = "fixed_rate@200ms"
	}
	return `{"type":"subscribe","subscriptionId":` + strconv.Itoa(subscriptionID) + `,"deliveryFormat":"json",` + f.buildQuery(names, channel, true) + "}"
}

// buildQuery returns the JSON members that a request and a subscription have in common.
func (f *proFormat) buildQuery(names []string, channel string, ignoresInvalidFeeds bool) string {
	body := `"priceFeedIds":[` + strings.Join(names, ",") + `],"formats":["` + f.name +
		`"],"properties":["price","exponent","confidence","feedUpdateTimestamp"],"channel":"` + channel + `","jsonBinaryEncoding":"base64","parsed":false`
	if ignoresInvalidFeeds {
		// One unknown or unentitled feed would fail the request for all.
		body += `,"ignoreInvalidFeeds":true`
	}
	return body
}

func readLittleEndian(r *wire.Reader, size int) (value uint64) {
	for index := range size {
		value |= uint64(r.GetByte()) << (8 * index)
	}
	return value
}

func (f *proFormat) getSigned(proof []byte, _ Curve) (Signed, error) {
	r := wire.Reader{Bytes: proof}
	magic, signature := r.GetRaw(len(f.magic)), r.GetRaw(f.signatureBytes)
	payload := r.GetRaw(int(readLittleEndian(&r, 2)))
	if r.HasFailed || len(r.Bytes) > 0 || string(magic) != f.magic {
		return Signed{}, ErrMalformed
	}
	return Signed{Message: payload, Signatures: [][]byte{signature}}, nil
}

// decodeUpdate returns the payload's time in Unix microseconds, and its feeds.
func (f *proFormat) decodeUpdate(update []byte) (timestamp uint64, feeds []proFeed, isValid bool) {
	signed, _ := f.getSigned(update, nil) // An error leaves no payload.
	r := wire.Reader{Bytes: signed.Message}
	isValid = string(r.GetRaw(len(proPayloadMagic))) == proPayloadMagic
	timestamp = readLittleEndian(&r, 8)
	r.GetByte() // The channel.
	feeds = make([]proFeed, r.GetByte())
	for index := range feeds {
		feeds[index] = readProFeed(&r)
	}
	return timestamp, feeds, isValid && !r.HasFailed && len(r.Bytes) == 0
}

func readProFeed(r *wire.Reader) proFeed {
	name := strconv.FormatUint(readLittleEndian(r, 4), 10)
	var values [len(proPropertySizes)]uint64
	var isPresent [len(proPropertySizes)]bool
	for range r.GetByte() {
		property := int(r.GetByte())
		if property >= len(values) {
			r.Fail()
			break
		}
		size := proPropertySizes[property]
		if size == 0 && r.GetByte() != 0 {
			size = 8
		}
		values[property], isPresent[property] = readLittleEndian(r, size), size > 0
	}
	return proFeed{
		name: name,
		price: price{
			mantissa: int64(values[proPrice]), confidence: int64(values[proConfidence]),
			exponent: int64(int16(values[proExponent])), publishTime: int64(values[proUpdateTime] / 1000),
		},
		// Any customer can have a payload signed that lacks a property, such as the exponent. A price of zero means none.
		isComplete: values[proPrice] != 0 && isPresent[proExponent] && isPresent[proConfidence] && isPresent[proUpdateTime],
	}
}

func (f *proFormat) cutUpdate(update []byte) ([]Item, error) {
	_, feeds, isValid := f.decodeUpdate(update)
	if !isValid {
		return nil, ErrMalformed
	}
	items := make([]Item, len(feeds))
	for index := range feeds {
		items[index] = Item{feeds[index].name, update}
	}
	return items, nil
}

func (f *proFormat) parseProof(proof []byte, name string) (Statement, error) {
	timestamp, feeds, isValid := f.decodeUpdate(proof)
	if !isValid {
		return Statement{}, ErrMalformed
	}
	for index := range feeds {
		if feed := &feeds[index]; feed.name == name {
			if !feed.isComplete {
				return Statement{}, ErrIncomplete
			}
			return feed.price.buildStatement(timestamp, int64(timestamp/1000)), nil
		}
	}
	return Statement{}, ErrWrongFeed
}
