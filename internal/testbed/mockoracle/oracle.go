// Package mockoracle serves prices in the formats of Pyth Hermes and Pyth Pro, signed with keys of its own.
// It shares no code with the parsers of package proof.
package mockoracle

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	secp "github.com/decred/dcrd/dcrec/secp256k1/v4"
	"github.com/decred/dcrd/dcrec/secp256k1/v4/ecdsa"

	"github.com/fetchmesh/fetchmesh/internal/proof/secp256k1"
)

const (
	// Exponent is the same for every price.
	Exponent = -8
	// Confidence is the same for every price that has one.
	Confidence = 5000
	// IDWithoutConfidence is the feed whose confidence is the 0 that stands for none.
	IDWithoutConfidence = 0xfffe
	// HermesEmitter is the emitter's address in Pyth's production updates.
	HermesEmitter = "PythnetPythnetPythnetPythnetPyth"

	hermesSignerCount, hermesThreshold = 5, 3
	hermesSlotDuration                 = 50 * time.Millisecond
)

// The numbers of Pyth Pro's properties that the oracle can sign.
var proProperties = map[string]byte{"price": 0, "exponent": 4, "confidence": 5, "feedUpdateTimestamp": 12}

// SignerSet is the value of a source's signers.
type SignerSet struct {
	Threshold int      `json:"threshold"`
	Keys      []string `json:"keys"`
}

// Generation selects the keys. Different generations have no key in common.
type Generation uint32

// ComputePrice returns the mantissa of a feed at a time: the last 16 bits of its id
// times 10^8, plus the last six digits of the Unix second.
func ComputePrice(id uint16, at time.Time) int64 { return int64(id)*1e8 + at.Unix()%1e6 }

func getConfidence(id uint16) uint64 {
	if id == IDWithoutConfidence {
		return 0
	}
	return Confidence
}

func (g Generation) deriveSeed(index int) []byte {
	seed := sha256.Sum256(fmt.Appendf(nil, "mock oracle %d %d", g, index))
	return seed[:]
}

// ListSigners returns the signers of each scheme by its name.
func (g Generation) ListSigners() map[string]SignerSet {
	var addresses []string
	for index := range hermesSignerCount {
		address := secp256k1.ComputeAddress(secp.PrivKeyFromBytes(g.deriveSeed(index)).PubKey())
		addresses = append(addresses, hex.EncodeToString(address[:]))
	}
	return map[string]SignerSet{
		"pyth-hermes":      {hermesThreshold, addresses},
		"pyth-pro-ecdsa":   {1, addresses[:1]},
		"pyth-pro-ed25519": {1, []string{hex.EncodeToString(ed25519.NewKeyFromSeed(g.deriveSeed(0))[ed25519.SeedSize:])}},
	}
}

func hashKeccak(parts ...[]byte) []byte {
	hash := secp256k1.Curve{}.HashKeccak256(slices.Concat(parts...))
	return hash[:]
}

// signECDSA returns r, s and v.
func (g Generation) signECDSA(index int, message []byte) []byte {
	compact := ecdsa.SignCompact(secp.PrivKeyFromBytes(g.deriveSeed(index)), hashKeccak(message), false)
	return append(compact[1:], compact[0]-secp256k1.CompactOffset)
}

// encodeValues concatenates fixed-size values and byte slices.
func encodeValues(order binary.ByteOrder, values ...any) (encoded []byte) {
	for _, value := range values {
		var err error
		if encoded, err = binary.Append(encoded, order, value); err != nil {
			panic(err)
		}
	}
	return encoded
}

// HermesOptions makes an update deviate from the provider's. The zero value gives a valid one.
type HermesOptions struct {
	// SignerIndexes default to 0, 2 and 3.
	SignerIndexes []int
	// Emitter has 32 bytes, and defaults to HermesEmitter.
	Emitter string
}

// BuildHermesUpdate returns the update of up to 255 feeds at a time.
func (g Generation) BuildHermesUpdate(ids [][32]byte, at time.Time, options HermesOptions) []byte {
	if options.SignerIndexes == nil {
		options.SignerIndexes = []int{0, 2, 3}
	}
	if options.Emitter == "" {
		options.Emitter = HermesEmitter
	}
	// The depth is that of the production tree. The leaves after the requested ones are zero.
	const depth = 12
	messages, paths, level := make([][]byte, len(ids)), make([][]byte, len(ids)), make([][]byte, len(ids))
	for index, id := range ids {
		number := binary.BigEndian.Uint16(id[30:])
		mantissa, confidence := ComputePrice(number, at), getConfidence(number)
		messages[index] = encodeValues(binary.BigEndian, byte(0), id, mantissa, confidence, int32(Exponent), at.Unix(), at.Unix()-1, mantissa, confidence)
		level[index] = hashKeccak([]byte{0}, messages[index])[:20]
	}
	for height := range depth {
		if len(level)%2 == 1 {
			level = append(level, make([]byte, 20))
		}
		for index := range ids {
			paths[index] = append(paths[index], level[(index>>height)^1]...)
		}
		var parents [][]byte
		for pair := range slices.Chunk(level, 2) {
			parents = append(parents, hashKeccak([]byte{1}, slices.MinFunc(pair, bytes.Compare), slices.MaxFunc(pair, bytes.Compare))[:20])
		}
		level = parents
	}
	slot := at.UnixMilli() / hermesSlotDuration.Milliseconds()
	body := encodeValues(binary.BigEndian, uint32(at.Unix()), uint32(0), uint16(26), []byte(options.Emitter), slot, byte(0), []byte("AUWV\x00"), slot, uint32(0), level[0])
	signed := encodeValues(binary.BigEndian, byte(1), uint32(g), byte(len(options.SignerIndexes)))
	for _, index := range options.SignerIndexes {
		signed = slices.Concat(signed, []byte{byte(index)}, g.signECDSA(index, hashKeccak(body)))
	}
	update := encodeValues(binary.BigEndian, []byte("PNAU\x01\x00\x00\x00"), uint16(len(signed)+len(body)), signed, body, byte(len(ids)))
	for index, message := range messages {
		update = append(update, encodeValues(binary.BigEndian, uint16(len(message)), message, byte(depth), paths[index])...)
	}
	return update
}

// BuildProUpdate returns the update of up to 255 feeds at a time. format is solana or leEcdsa.
func (g Generation) BuildProUpdate(format string, ids []uint32, properties []string, at time.Time) ([]byte, error) {
	const payloadMagic, channel = uint32(2479346549), byte(4)
	payload := encodeValues(binary.LittleEndian, payloadMagic, at.UnixMicro(), channel, byte(len(ids)))
	for _, id := range ids {
		payload = append(payload, encodeValues(binary.LittleEndian, id, byte(len(properties)))...)
		for _, property := range properties {
			values := map[string][]any{
				"price": {ComputePrice(uint16(id), at)}, "exponent": {int16(Exponent)}, "confidence": {getConfidence(uint16(id))}, "feedUpdateTimestamp": {true, at.UnixMicro()},
			}[property]
			if values == nil {
				return nil, fmt.Errorf("property is %.60q, expected price, exponent, confidence or feedUpdateTimestamp", property)
			}
			payload = slices.Concat(payload, []byte{proProperties[property]}, encodeValues(binary.LittleEndian, values...))
		}
	}
	switch format {
	case "solana":
		key := ed25519.NewKeyFromSeed(g.deriveSeed(0))
		return encodeValues(binary.LittleEndian, uint32(2182742457), ed25519.Sign(key, payload), []byte(key[ed25519.SeedSize:]), uint16(len(payload)), payload), nil
	case "leEcdsa":
		return encodeValues(binary.LittleEndian, uint32(1296547300), g.signECDSA(0, payload), uint16(len(payload)), payload), nil
	}
	return nil, fmt.Errorf("format is %.60q, expected solana or leEcdsa", format)
}
