package proof

import (
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Algorithm is a signature algorithm. Its value is the size of a signer's key.
type Algorithm int

// The algorithms.
const (
	// Secp256k1 identifies a signer by its Ethereum address.
	Secp256k1 Algorithm = 20
	// Ed25519 identifies a signer by its public key.
	Ed25519 Algorithm = 32
)

// MaxSignerCount bounds the keys of a SignerSet, and so the work that one invalid proof can cause.
const MaxSignerCount = 32

// SignerSet accepts a message that Threshold of its Keys have signed.
type SignerSet struct {
	Threshold int
	// Keys are raw bytes, distinct and sorted.
	Keys []string
}

// Validate returns an error that starts with the name of the invalid field.
func (s *SignerSet) Validate(algorithm Algorithm) error {
	if len(s.Keys) == 0 || len(s.Keys) > MaxSignerCount {
		return errors.New("keys has " + strconv.Itoa(len(s.Keys)) + " elements, expected 1 to 32")
	}
	for index, key := range s.Keys {
		if len(key) != int(algorithm) {
			return errors.New("keys has an invalid element, expected " + strconv.Itoa(2*int(algorithm)) + " hex digits")
		}
		if index > 0 && key <= s.Keys[index-1] {
			return errors.New("keys has an element twice")
		}
	}
	if s.Threshold < 1 || s.Threshold > len(s.Keys) {
		return errors.New("threshold is " + strconv.Itoa(s.Threshold) + ", expected 1 to " + strconv.Itoa(len(s.Keys)))
	}
	return nil
}

// isSatisfiedBy counts each key once, however often signers has it.
func (s *SignerSet) isSatisfiedBy(signers []string) bool {
	count := 0
	for _, key := range s.Keys {
		for _, signer := range signers {
			if signer == key {
				count++
				break
			}
		}
	}
	return count >= s.Threshold
}

// Policy is the part of a feed's identity that says how it is signed.
type Policy struct {
	Scheme *Scheme
	// Signers is the initial set. The zero value stands for Scheme.ProductionSigners,
	// so a release that updates those changes no feed's id.
	Signers SignerSet
}

// Encode writes the wire and storage form of p.
func (p *Policy) Encode(w *wire.Writer) {
	w.PutString(p.Scheme.Name)
	w.PutByte(byte(p.Signers.Threshold))
	w.PutString(strings.Join(p.Signers.Keys, ""))
}

// DecodePolicy reads what Policy.Encode wrote, and fails r unless it is valid.
func DecodePolicy(r *wire.Reader) *Policy {
	p := &Policy{Scheme: FindScheme(string(r.GetBytes())), Signers: SignerSet{Threshold: int(r.GetByte())}}
	keys := wire.Reader{Bytes: r.GetBytes()}
	for p.Scheme != nil && len(keys.Bytes) > 0 {
		p.Signers.Keys = append(p.Signers.Keys, string(keys.GetRaw(int(p.Scheme.Algorithm))))
	}
	if p.Scheme == nil || ((p.IsProxy() || p.Signers.Threshold+len(p.Signers.Keys) > 0) && p.Signers.Validate(p.Scheme.Algorithm) != nil) {
		r.Fail()
	}
	return p
}

// Rotation replaces the initial signers of every feed of one source, and leaves the feeds' ids as they are.
type Rotation struct {
	// Source is the source's key or, for all sources of a signing proxy that have no rotation of their own, its initial key in hex.
	Source string
	// Sets are alternatives: a proof must satisfy one of them by itself.
	Sets []SignerSet
}

// NamesProxy reports whether r.Source is the initial key of policy, and that is the policy of a signing proxy.
func (r *Rotation) NamesProxy(policy *Policy) bool {
	if !policy.IsProxy() {
		return false
	}
	key, isHex := wire.DecodeHex(r.Source)
	return isHex && slices.Contains(policy.Signers.Keys, string(key))
}

// buildSignerSet returns the set of the sorted keys in hex that text lists.
func buildSignerSet(threshold int, text string) SignerSet {
	set := SignerSet{Threshold: threshold}
	for _, digits := range strings.Fields(text) {
		key, _ := wire.DecodeHex(digits)
		set.Keys = append(set.Keys, string(key))
	}
	return set
}
