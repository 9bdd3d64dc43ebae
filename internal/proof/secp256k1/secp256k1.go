// Package secp256k1 is the proof.Curve of native peers. The WebAssembly build must not import it.
package secp256k1

import (
	secp "github.com/decred/dcrd/dcrec/secp256k1/v4"
	"github.com/decred/dcrd/dcrec/secp256k1/v4/ecdsa"
	"golang.org/x/crypto/sha3"
)

// CompactOffset is added to the recovery id in the first byte of the library's compact signatures.
const CompactOffset = 27

// Curve implements proof.Curve.
type Curve struct{}

// Load implements proof.Curve.
func (Curve) Load() bool { return true }

// HashKeccak256 implements proof.Curve.
func (Curve) HashKeccak256(data []byte) [32]byte {
	hash := sha3.NewLegacyKeccak256()
	hash.Write(data)
	return [32]byte(hash.Sum(nil))
}

// RecoverAddress implements proof.Curve.
func (Curve) RecoverAddress(digest *[32]byte, signature *[65]byte) (address [20]byte, isValid bool) {
	key, _, err := ecdsa.RecoverCompact(append([]byte{CompactOffset + signature[64]}, signature[:64]...), digest[:])
	if err != nil || signature[64] > 1 {
		return address, false
	}
	return ComputeAddress(key), true
}

// ComputeAddress returns the Ethereum address of key.
func ComputeAddress(key *secp.PublicKey) [20]byte {
	hash := Curve{}.HashKeccak256(key.SerializeUncompressed()[1:])
	return [20]byte(hash[12:])
}
