package record

import (
	"bytes"
	"crypto/ed25519"

	"github.com/fetchmesh/fetchmesh/internal/proof"
)

// HasOtherProxyKey reports whether r and other, which are verified records of the feed with d, have been signed by different keys of a signing proxy.
func (r *Record) HasOtherProxyKey(d *Descriptor, other *Record) bool {
	return d.Proof.IsProxy() && len(r.Signature) == proof.ProxySignatureBytes && len(other.Signature) == proof.ProxySignatureBytes &&
		!bytes.Equal(r.Signature[ed25519.SignatureSize:], other.Signature[ed25519.SignatureSize:])
}
