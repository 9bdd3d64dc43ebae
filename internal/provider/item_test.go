package provider

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
)

const (
	otherAddress = "0x00000000000000000000000000000000000000bb"
	coinSource   = httpBase + `"url":"http://api.test/{key}?ids={id}&vs={vs}","secrets":{"key":"s"},"response":{"content":"{id}"},` +
		`"batch":{"parameter":"id","limit":9,"allowedValues":["A&b"],"allowedPattern":"[a-z,.]{1,4}"}`
	chainSource = ethereumBase + `"chainId":1,"batch":{"limit":8,"allowedContracts":["` + testAddress + `"]},`
)

func newCoinFeed(t *testing.T, id, currency string) *Feed {
	return newTestFeed(t, coinSource, "id", id, "vs", currency)
}

func newCallFeed(t *testing.T, to, data string) *Feed {
	return newTestFeed(t, chainSource+`"query":"call","to":"`+to+`","data":"`+data+`"`)
}

// newBalancesFeed has count addresses from first on.
func newBalancesFeed(t *testing.T, members string, first, count int) *Feed {
	var addresses []string
	for index := range count {
		addresses = append(addresses, fmt.Sprintf(`"0x%040x"`, first+index))
	}
	return newTestFeed(t, chainSource+members+`"query":"balances","addresses":[`+strings.Join(addresses, ",")+`]`)
}

func TestAPeerRebuildsAnotherPeersFeedFromItsParameter(t *testing.T) {
	const token, oracle = `"token":"` + testAddress + `",`, `"kind":"oracle","scheme":"pyth-pro-ed25519","scope":"public","url":"http://api.test","batch":{"limit":5}`
	for name, pair := range map[string][2]*Feed{
		"pattern":        {newCoinFeed(t, "btc", "usd"), newCoinFeed(t, "eth", "usd")},
		"list":           {newCoinFeed(t, "btc", "usd"), newCoinFeed(t, "A&b", "usd")},
		"call":           {newCallFeed(t, testAddress, "0x01"), newCallFeed(t, testAddress, "0x")},
		"native balance": {newBalancesFeed(t, token, 1, 3), newBalancesFeed(t, "", 7, 4)},
		"token balance":  {newBalancesFeed(t, "", 1, 1), newBalancesFeed(t, token, 7, 1)},
		"oracle":         {newTestFeed(t, oracle, "id", "1"), newTestFeed(t, oracle, "id", "2")},
	} {
		own, other := pair[0], pair[1]
		resolved := own.ResolveItem(other.Descriptor.GetParameter())
		if resolved == nil || !other.Descriptor.IsBatched() || !batch.IsSameSource(own.Descriptor, other.Descriptor) || !reflect.DeepEqual(resolved.Descriptor, other.Descriptor) ||
			!reflect.DeepEqual(resolved.BuildRequest(driver.FetchRequest{}), other.BuildRequest(driver.FetchRequest{})) {
			t.Errorf("%s: got %+v, expected %+v", name, resolved, other.Descriptor)
		}
	}
}

func TestAPeerRefusesParametersThatItsDeclarationDoesNotAllow(t *testing.T) {
	address := func(last byte) string { return strings.Repeat("\x00", addressBytes-1) + string([]byte{last}) }
	for feed, parameters := range map[*Feed][]string{
		newCoinFeed(t, "btc", "usd"):      {"", "BTC", "toolong", "a,b", "..", "a&b", "\xff"},
		newCallFeed(t, testAddress, "0x"): {"", "short", address(0xbb), address(0xaa) + strings.Repeat("x", 500)},
		newBalancesFeed(t, "", 1, 2): {
			"", address(1), "\x00" + address(1), "\x00" + address(2) + address(1), "\x00" + address(1) + "x",
			"\x14" + address(0xbb) + address(1) + address(2), "\x00" + address(1) + address(2) + address(3),
		},
	} {
		for _, parameter := range parameters {
			if resolved := feed.ResolveItem(parameter); resolved != nil {
				t.Errorf("feed %s: got %+v for the parameter %q", feed.Descriptor.Name, resolved.Descriptor, parameter)
			}
		}
	}
}

func TestAFeedThatNoBatchAllowsHasItsOwnRequests(t *testing.T) {
	for _, feed := range []*Feed{
		newCoinFeed(t, "BTC", "usd"), newCallFeed(t, otherAddress, "0x"), newCallFeed(t, testAddress, strings.Repeat("ab", 500)),
		newBalancesFeed(t, "", 1, 5), newTestFeed(t, chainSource+`"query":"block"`),
	} {
		if feed.Descriptor.IsBatched() || feed.BuildSubscribeOptions(nil).ResolveItem != nil {
			t.Errorf("got the batched feed %+v", feed.Descriptor)
		}
	}
}

func TestFeedsThatOneRequestCannotMixAreInDifferentGroups(t *testing.T) {
	for name, pair := range map[string][2]*Feed{
		"currency":  {newCoinFeed(t, "btc", "usd"), newCoinFeed(t, "btc", "eur")},
		"block tag": {newBalancesFeed(t, "", 1, 1), newBalancesFeed(t, `"blockTag":"safe",`, 1, 1)},
	} {
		if batch.IsSameSource(pair[0].Descriptor, pair[1].Descriptor) {
			t.Errorf("feeds that differ in the %s share a group", name)
		}
	}
}
