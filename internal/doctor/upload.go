package doctor

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"math"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/provider"
)

// A tab sends on average one copy of each version that it receives. The other terms are fitted to simulations: see journal/compressed-content.md.
const (
	// updateHeadBytes precedes a record. packetCostBytes is the headers of a packet, its acknowledgement and those of SCTP.
	updateHeadBytes = 35
	packetCostBytes = 360
	// copyFactor adds second copies, retransmissions, holders and the first values of newcomers. baseUploadKbps is for links and elections.
	copyFactor     = 1.35
	baseUploadKbps = 30
	// maxUploadKbps is the part of an uplink of 1 Mbps that a tab gives to its children.
	maxUploadKbps = 400
)

// sizeSampler measures the versions of one feed as the mesh would send them.
type sizeSampler struct {
	last *record.Record
	// updateBytes is the sum over the updateCount versions after the first.
	updateBytes, updateCount int
}

func (s *sizeSampler) addResult(result *driver.FetchResult) {
	hash := sha256.Sum256(result.Content)
	if s.last != nil && s.last.Hash == hash {
		return
	}
	fields := record.Record{Version: result.Version, Hash: hash, PublishedAt: result.PublishedAt, AsOf: result.AsOf, Signature: result.Signature, HasContent: true, Content: result.Content}
	if len(fields.Signature) == 0 {
		fields.Signer, fields.Signature = make([]byte, ed25519.PublicKeySize), make([]byte, ed25519.SignatureSize)
	}
	decoded, err := record.Decode(fields.Encode())
	if err != nil {
		return
	}
	compressed := decoded.Compress(s.last)
	if s.last != nil {
		s.updateBytes, s.updateCount = s.updateBytes+compressed.GetUpdateBytes(), s.updateCount+1
	}
	s.last = compressed
}

// getUpdateBytes returns the mean size of a record with a new version, or that of the first if there was no other.
func (s *sizeSampler) getUpdateBytes() int {
	if s.updateCount == 0 {
		return s.last.GetWholeBytes()
	}
	return s.updateBytes / s.updateCount
}

// estimateUpload adds to UploadKbps what feedCount feeds like the observed one cost a tab. meanGap is zero if it was not observed.
func (c *check) estimateUpload(feed *provider.Feed, feedCount int, meanGap time.Duration) {
	gap := cmp.Or(meanGap, getShortestGap(&feed.Source.Contract, feedCount, 0))
	if feed.Source.IsPrivate || c.sizes.last == nil || gap == 0 {
		return
	}
	size := c.sizes.getUpdateBytes() + updateHeadBytes
	packetCount := (size + transport.MaxBodyBytes - 1) / transport.MaxBodyBytes
	kbps := copyFactor * float64(feedCount*(size+packetCount*packetCostBytes)) * 8 / 1000 / gap.Seconds()
	c.UploadKbps += kbps
	c.add(LevelOK, "a version of %d bytes travels as %d with its signature, so %d such feeds cost a tab about %.0f kbps of upload", len(c.sizes.last.Content), size, feedCount, math.Ceil(kbps))
}

// addUploadFinding follows the sum of the sources' UploadKbps.
func (r *Report) addUploadFinding() {
	if r.UploadKbps == 0 {
		return
	}
	r.UploadKbps = math.Round(r.UploadKbps + baseUploadKbps)
	c := check{subject: "upload"}
	if r.UploadKbps <= maxUploadKbps {
		c.add(LevelOK, "a tab that watches every feed sends about %.0f kbps on average, and a busy relay three times that", r.UploadKbps)
	} else {
		c.add(LevelWarn, "a tab that watches every feed sends about %.0f kbps on average, so feeds turn stale unless uplinks have %.1f Mbps: "+
			"watch fewer feeds at a time, or select a smaller part with response.content", r.UploadKbps, r.UploadKbps/maxUploadKbps)
	}
	r.Findings = append(r.Findings, c.Findings...)
}
