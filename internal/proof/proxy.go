package proof

import "crypto/ed25519"

// ProxySignatureBytes is the size of a signing proxy's proof: the signature, then the public key.
const ProxySignatureBytes = ed25519.SignatureSize + ed25519.PublicKeySize

// ProxyScheme is the scheme of the signing proxy. Its proof signs a record's own fields and does not contain them,
// so it has none of an oracle's functions, and Verifier.VerifyProxy takes the place of Verifier.Verify.
var ProxyScheme = &Scheme{Name: "proxy", Algorithm: Ed25519}

// NewProxyPolicy returns the policy of a proxy whose initial key is publicKey.
func NewProxyPolicy(publicKey []byte) *Policy {
	return &Policy{Scheme: ProxyScheme, Signers: SignerSet{Threshold: 1, Keys: []string{string(publicKey)}}}
}

// IsProxy reports whether p, which may be nil, is the policy of a signing proxy.
func (p *Policy) IsProxy() bool { return p != nil && p.Scheme == ProxyScheme }

// SignAsProxy returns the proof of statement.
func SignAsProxy(key ed25519.PrivateKey, statement []byte) []byte {
	return append(ed25519.Sign(key, statement), key[ed25519.SeedSize:]...)
}

// AcceptsProxyKey reports whether a signature by publicKey alone satisfies the signers of the source with the key source.
func (v *Verifier) AcceptsProxyKey(policy *Policy, source string, publicKey []byte) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, set := range v.listSets(policy, source) {
		if set.Threshold == 1 && set.isSatisfiedBy([]string{string(publicKey)}) {
			return true
		}
	}
	return false
}

// VerifyProxy checks that proof is an accepted key's signature of statement.
func (v *Verifier) VerifyProxy(policy *Policy, source string, statement, proof []byte) error {
	if len(proof) != ProxySignatureBytes {
		return ErrMalformed
	}
	signature, publicKey := proof[:ed25519.SignatureSize], proof[ed25519.SignatureSize:]
	if !v.AcceptsProxyKey(policy, source, publicKey) || !ed25519.Verify(publicKey, statement, signature) {
		return ErrNotSigned
	}
	return nil
}
