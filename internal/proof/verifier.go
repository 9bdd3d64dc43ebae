package proof

import (
	"crypto/ed25519"
	"crypto/sha256"
	"sync"
)

// Curve is the cryptography of the Secp256k1 schemes. Go's would nearly double a tab's download.
type Curve interface {
	// Load reports whether the other methods may be called. If not, it starts to load them.
	Load() bool
	HashKeccak256(data []byte) [32]byte
	// RecoverAddress returns the signer of digest. signature is r, s and a recovery id of 0 or 1.
	RecoverAddress(digest *[32]byte, signature *[65]byte) (address [20]byte, isValid bool)
}

// Signed is a message with its signatures.
type Signed struct {
	// Message is, for Secp256k1, the bytes whose Keccak-256 is signed.
	Message []byte
	// Signatures are each r, s and v for Secp256k1, or the signature and the public key for Ed25519.
	Signatures [][]byte
}

// cacheSlotCount is the number of messages whose signers are remembered. The feeds of a batch arrive within seconds.
const cacheSlotCount = 256

type cacheSlot struct {
	digest  [sha256.Size]byte
	signers []string
}

// Verifier checks proofs for one peer. It is safe for concurrent use.
type Verifier struct {
	curve Curve

	mutex     sync.Mutex
	rotations []Rotation
	// revision counts the calls of SetRotations.
	revision uint32
	// cache has signers and no verdicts, so a rotation does not invalidate it.
	cache     []cacheSlot
	nextIndex int
}

// NewVerifier returns a verifier with no rotations. With a nil curve, no Secp256k1 scheme is ever ready.
func NewVerifier(curve Curve) *Verifier { return &Verifier{curve: curve} }

// SetRotations replaces all rotations. They must come from the peer's own configuration.
func (v *Verifier) SetRotations(rotations []Rotation) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.rotations = rotations
	v.revision++
}

// GetRevision returns a number that changes whenever the accepted signers may have.
func (v *Verifier) GetRevision() uint32 {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.revision
}

// Prepare reports whether Verify can decide about the proofs of scheme. If not, it starts to load what they need.
func (v *Verifier) Prepare(scheme *Scheme) bool {
	return scheme.Algorithm == Ed25519 || (v.curve != nil && v.curve.Load())
}

// Verify returns what proof says about the feed name of the oracle source with the key source.
func (v *Verifier) Verify(policy *Policy, source, name string, proof []byte) (Statement, error) {
	scheme := policy.Scheme
	if !v.Prepare(scheme) {
		return Statement{}, ErrUnavailable
	}
	signed, err := scheme.GetSigned(proof, v.curve)
	if err != nil {
		return Statement{}, err
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	sets := v.listSets(policy, source)
	for index := range sets {
		// The size of the set bounds the signatures that an invalid proof gets checked.
		if set := &sets[index]; len(signed.Signatures) <= len(set.Keys) && set.isSatisfiedBy(v.findSigners(scheme.Algorithm, &signed)) {
			return scheme.Parse(proof, name)
		}
	}
	return Statement{}, ErrNotSigned
}

func (v *Verifier) listSets(policy *Policy, source string) []SignerSet {
	for _, rotation := range v.rotations {
		if rotation.Source == source {
			return rotation.Sets
		}
	}
	for _, rotation := range v.rotations {
		if rotation.NamesProxy(policy) {
			return rotation.Sets
		}
	}
	if policy.Signers.Threshold == 0 {
		return []SignerSet{policy.Scheme.ProductionSigners}
	}
	return []SignerSet{policy.Signers}
}

// findSigners returns the keys that made the valid signatures of signed.
func (v *Verifier) findSigners(algorithm Algorithm, signed *Signed) []string {
	key := []byte{byte(algorithm), byte(len(signed.Signatures))}
	for _, signature := range signed.Signatures {
		key = append(key, signature...)
	}
	slot := cacheSlot{digest: sha256.Sum256(append(key, signed.Message...))}
	for index := range v.cache {
		if v.cache[index].digest == slot.digest {
			return v.cache[index].signers
		}
	}
	for _, signature := range signed.Signatures {
		if algorithm == Secp256k1 {
			digest := v.curve.HashKeccak256(signed.Message)
			if address, isValid := v.curve.RecoverAddress(&digest, (*[65]byte)(signature)); isValid {
				slot.signers = append(slot.signers, string(address[:]))
			}
		} else if publicKey := signature[ed25519.SignatureSize:]; ed25519.Verify(publicKey, signed.Message, signature[:ed25519.SignatureSize]) {
			slot.signers = append(slot.signers, string(publicKey))
		}
	}
	if v.cache == nil {
		v.cache = make([]cacheSlot, cacheSlotCount)
	}
	v.cache[v.nextIndex], v.nextIndex = slot, (v.nextIndex+1)%cacheSlotCount
	return slot.signers
}
