package mockprovider

import (
	"fmt"
	"math"
	"strings"

	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

// contentKind is the shape of a feed's content.
type contentKind string

const (
	kindRandom    contentKind = "random"
	kindOrderBook contentKind = "order_book"
	kindPrice     contentKind = "price"
	kindBalance   contentKind = "balance"
	kindBlock     contentKind = "block"
)

var assets = []struct {
	symbol    string
	basePrice float64
}{
	{"BTC", 64000}, {"ETH", 3200}, {"SOL", 150}, {"LINK", 14}, {"AVAX", 28}, {"DOT", 6.5},
	{"UNI", 9}, {"AAVE", 160}, {"ATOM", 7}, {"LTC", 85}, {"NEAR", 5}, {"ARB", 1.1},
}

// getContentKind chooses the shape of readable content by the name of the feed's group.
func (m *Model) getContentKind(feed *workload.Feed) contentKind {
	switch name := strings.ToLower(feed.Group.Name); {
	case m.orderBooks[feed.Index] != nil:
		return kindOrderBook
	case !m.options.HasReadableContent:
		return kindRandom
	case strings.Contains(name, "balance") || strings.Contains(name, "wallet"):
		return kindBalance
	case strings.Contains(name, "block") || strings.Contains(name, "chain"):
		return kindBlock
	}
	return kindPrice
}

// buildLabel returns a title for feed that needs no escaping in JSON.
func (m *Model) buildLabel(feed *workload.Feed) string {
	switch m.getContentKind(feed) {
	case kindPrice:
		symbol := assets[feed.Index%len(assets)].symbol
		if series := feed.Index / len(assets); series > 0 {
			return fmt.Sprintf("%s%d/USD", symbol, series+1)
		}
		return symbol + "/USD"
	case kindBalance:
		return fmt.Sprintf("0x%016x", m.workload.ComputeHash("account", uint64(feed.Index), 0))
	case kindBlock:
		return fmt.Sprintf("chain %d", feed.Index)
	}
	return fmt.Sprintf("%s %d", feed.Group.Name, feed.Index)
}

func (m *Model) buildReadableContent(feed *workload.Feed, version uint64) []byte {
	label, walk := m.buildLabel(feed), m.computeWalk(feed.Index, version)
	switch m.getContentKind(feed) {
	case kindBalance:
		return fmt.Appendf(nil, `{"kind":"balance","account":%q,"balance":%.4f}`, label, 40*math.Exp(walk/50))
	case kindBlock:
		hash := m.workload.ComputeHash("block", uint64(feed.Index), version)
		return fmt.Appendf(nil, `{"kind":"block","chain":%q,"number":%d,"hash":"0x%016x","transaction_count":%d}`, label, 21_000_000+version, hash, hash%300)
	}
	price := assets[feed.Index%len(assets)].basePrice * math.Exp(walk/1000)
	return fmt.Appendf(nil, `{"kind":"price","symbol":%q,"price":%.4f}`, label, price)
}

// computeWalk approximates step version of a random walk with unit steps, in
// constant time, as a sum of interpolated noise at periods that double.
func (m *Model) computeWalk(feed int, version uint64) float64 {
	sum := 0.0
	for octave := range uint64(10) {
		period, stream := uint64(1)<<octave, uint64(feed)<<8|octave
		weight := float64(version%period) / float64(period)
		noise := (1-weight)*m.workload.DrawUniform("walk", stream, version/period) + weight*m.workload.DrawUniform("walk", stream, version/period+1)
		sum += (2*noise - 1) * math.Sqrt(float64(period))
	}
	return sum
}
