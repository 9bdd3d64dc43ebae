package coretest

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"strconv"
)

const (
	// maxTextBytes is the highest Network.ContentBytes that is padded with zeros, and its default.
	maxTextBytes = 300
	// A version of a content with Network.HasSimilarVersions changes one of changePeriod lines.
	changePeriod = 20
	lineBytes    = 32
)

// BuildContent returns name, a space, and version padded to n.ContentBytes. Beyond maxTextBytes the padding is
// incompressible unless n.HasSimilarVersions, so that the traffic is as large as the test says.
func (n *Network) BuildContent(name string, version uint64) []byte {
	content := fmt.Appendf(nil, "%s %0*d", name, n.ContentBytes, version)
	padding := content[len(name)+1 : len(content)-len(strconv.FormatUint(version, 10))]
	switch {
	case n.ContentBytes <= maxTextBytes:
	case n.HasSimilarVersions:
		for index := range uint64(len(padding) / lineBytes) {
			value := rand.NewPCG(index, (version+index)/changePeriod).Uint64()
			copy(padding[index*lineBytes:], fmt.Sprintf(`{"line":%06d,"value":%07d},`, index, value%1e7))
		}
	default:
		_, _ = rand.NewChaCha8(sha256.Sum256(fmt.Appendf(nil, "%s %d", name, version))).Read(padding) // It never fails.
	}
	return content
}
