package proof

import (
	"bytes"
	"errors"
	"strings"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A Hermes update has one message that several signers have signed, with the root of a Merkle tree, and
// for each feed a price message with its path in that tree. Integers are big-endian. The proof of one
// feed is an update with only that feed, so Pyth's contracts accept it too.
func init() {
	register(&Scheme{
		Name: "pyth-hermes", Algorithm: Secp256k1, ResponseMember: "binary", StreamPath: "/v2/updates/price/stream",
		// Set 1.
		ProductionSigners: buildSignerSet(3, "13edc776d3063549fdb0702af182edc905a539d4 3af088854bb768065f4929e5bbdfa4cbb04c9af9 "+
			"41534bb176e461a3fb30479400f210549ecce638 44a3e8f6a382412cf6bb90a3f8106e68977476c9 6502987b62f21cab7eb5ccd8f0173084b60d5b41"),
		ParseID: parseHermesID, BuildRequest: buildHermesRequest, Cut: cutHermesUpdate, Parse: parseHermesProof, GetSigned: getHermesSigned,
	})
}

const (
	// hermesMagic ends with the major version.
	hermesMagic = "PNAU\x01"
	// hermesEmitter is a chain id and an address. The signers also sign the messages of other emitters.
	hermesEmitter = "\x00\x1aPythnetPythnetPythnetPythnetPyth"
	// hermesRootMagic ends with the type of a Merkle root.
	hermesRootMagic = "AUWV\x00"
	hermesHashBytes = 20
	hermesIDBytes   = 32
)

type hermesUpdate struct {
	// head is all that precedes the count of the entries.
	head       []byte
	signatures [][]byte
	body, root []byte
	signedAt   int64
	slot       uint64
	entries    []hermesEntry
}

type hermesEntry struct{ encoded, message, path []byte }

func parseHermesID(id string) (string, error) {
	if decoded, ok := wire.DecodeHex(id); ok && len(decoded) == hermesIDBytes {
		return string(wire.AppendHex(nil, decoded)), nil
	}
	return "", errors.New("expected 64 hex digits")
}

func buildHermesRequest(names []string) Request {
	query := "encoding=base64&parsed=false&ids[]=" + strings.Join(names, "&ids[]=")
	if len(names) > 1 {
		query += "&ignore_invalid_price_ids=true"
	}
	return Request{Path: "/v2/updates/price/latest", Query: query}
}

func readHermesSection(r *wire.Reader) []byte {
	return r.GetRaw(int(r.GetByte())<<8 | int(r.GetByte()))
}

func decodeHermesUpdate(encoded []byte) (update hermesUpdate, err error) {
	r := wire.Reader{Bytes: encoded}
	isValid := string(r.GetRaw(len(hermesMagic))) == hermesMagic
	r.GetByte()                // The minor version.
	r.GetRaw(int(r.GetByte())) // The extra header.
	isValid = r.GetByte() == 0 && isValid
	signed := wire.Reader{Bytes: readHermesSection(&r)}
	update.head = encoded[:len(encoded)-len(r.Bytes)]

	isValid = signed.GetByte() == 1 && isValid
	signed.GetUint32() // The index of the signer set. It is not signed, and neither is a signer's index.
	for range signed.GetByte() {
		signed.GetByte()
		update.signatures = append(update.signatures, signed.GetRaw(65))
	}
	update.body = signed.Bytes
	update.signedAt = int64(signed.GetUint32()) * 1000
	signed.GetUint32() // The nonce.
	emitter := signed.GetRaw(len(hermesEmitter))
	signed.GetRaw(9) // The sequence number and the consistency level.
	isValid = string(signed.GetRaw(len(hermesRootMagic))) == hermesRootMagic && isValid
	update.slot = signed.GetUint64()
	signed.GetUint32() // The ring size.
	update.root = signed.GetRaw(hermesHashBytes)

	for range r.GetByte() {
		start := r.Bytes
		entry := hermesEntry{message: readHermesSection(&r), path: r.GetRaw(int(r.GetByte()) * hermesHashBytes)}
		entry.encoded = start[:len(start)-len(r.Bytes)]
		// Type 0 is a price.
		isValid = isValid && len(entry.message) > hermesIDBytes && entry.message[0] == 0
		update.entries = append(update.entries, entry)
	}
	switch {
	case !isValid || r.HasFailed || signed.HasFailed || len(r.Bytes) > 0:
		return update, ErrMalformed
	case string(emitter) != hermesEmitter:
		return update, errors.New("update has the emitter " + string(wire.AppendHex(nil, emitter)) + ", expected " +
			string(wire.AppendHex(nil, []byte(hermesEmitter))) + ": the endpoint serves another deployment of Pyth")
	}
	return update, nil
}

func (e *hermesEntry) getName() string {
	return string(wire.AppendHex(nil, e.message[1:1+hermesIDBytes]))
}

func cutHermesUpdate(encoded []byte) ([]Item, error) {
	update, err := decodeHermesUpdate(encoded)
	if err != nil {
		return nil, err
	}
	items := make([]Item, len(update.entries))
	for index := range items {
		entry := &update.entries[index]
		items[index] = Item{entry.getName(), append(append(bytes.Clone(update.head), 1), entry.encoded...)}
	}
	return items, nil
}

func parseHermesProof(proof []byte, name string) (Statement, error) {
	update, err := decodeHermesUpdate(proof)
	if err != nil || len(update.entries) != 1 {
		return Statement{}, ErrMalformed
	}
	entry := &update.entries[0]
	if entry.getName() != name {
		return Statement{}, ErrWrongFeed
	}
	r := wire.Reader{Bytes: entry.message[1+hermesIDBytes:]}
	value := price{mantissa: int64(r.GetUint64()), confidence: int64(r.GetUint64()), exponent: int64(int32(r.GetUint32())), publishTime: int64(r.GetUint64()) * 1000}
	if r.HasFailed {
		return Statement{}, ErrMalformed
	}
	return value.buildStatement(update.slot, update.signedAt), nil
}

func getHermesSigned(proof []byte, curve Curve) (Signed, error) {
	update, err := decodeHermesUpdate(proof)
	if err != nil || len(update.entries) != 1 {
		return Signed{}, ErrMalformed
	}
	entry := &update.entries[0]
	hash := curve.HashKeccak256(append([]byte{0}, entry.message...))
	for path := entry.path; len(path) > 0; path = path[hermesHashBytes:] {
		lower, higher := hash[:hermesHashBytes], path[:hermesHashBytes]
		if bytes.Compare(lower, higher) > 0 {
			lower, higher = higher, lower
		}
		hash = curve.HashKeccak256(append(append([]byte{1}, lower...), higher...))
	}
	if !bytes.Equal(hash[:hermesHashBytes], update.root) {
		return Signed{}, ErrNotSigned
	}
	hash = curve.HashKeccak256(update.body)
	return Signed{Message: hash[:], Signatures: update.signatures}, nil
}
