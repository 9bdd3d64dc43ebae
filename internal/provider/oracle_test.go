package provider

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/mockoracle"
)

func parseOracleSource(members string) (*Source, error) {
	return ParseSource([]byte(`{"kind":"oracle","scope":"public",` + members + `}`))
}

func TestOracleRequestKeepsTheSourcesPathAndQuery(t *testing.T) {
	id := strings.Repeat("ab", 32)
	const endpoint, query = "/v2/updates/price/latest?", "encoding=base64&parsed=false&ids[]="
	for url, expected := range map[string]string{
		"https://h.test":                         "https://h.test" + endpoint + query + id,
		"https://h.test/hermes/?key={key}":       "https://h.test/hermes" + endpoint + "key=a%26b&" + query + id,
		"https://h.test/v2/updates/price/latest": "https://h.test" + endpoint + query + id,
	} {
		source, err := parseOracleSource(`"scheme":"pyth-hermes","secrets":{"key":"a&b"},"url":"` + url + `"`)
		if err != nil {
			t.Fatal(err)
		}
		feed, err := source.NewFeed(map[string]string{"id": "0x" + strings.ToUpper(id)})
		if err != nil || feed.Descriptor.Name != id || feed.BuildRequest(driver.FetchRequest{}).URL != expected {
			t.Errorf("%s: got error %v, or another URL than %s", url, err, expected)
		}
	}
}

func TestInvalidOracleSourceNamesItsCause(t *testing.T) {
	for members, expected := range map[string]string{
		`"key":"a"`:        "scheme is missing, expected one of: pyth-hermes",
		`"scheme":"other"`: `scheme is "other", expected one of:`,
		`"scheme":"pyth-hermes","trust":"trustPeers"`:                    "trust is set",
		`"scheme":"pyth-hermes","timing":{"mode":"hint"}`:                `timing.mode must be "sampled"`,
		`"scheme":"pyth-hermes","signers":{"threshold":1,"keys":["ab"]}`: "signers.keys has an invalid element, expected 40 hex digits",
		`"scheme":"pyth-hermes"`:                                         `parameter "id" is "1,2", expected 64 hex digits`,
		`"scheme":"pyth-pro-ecdsa"`:                                      `parameter "id" is "1,2", expected an integer`,
	} {
		source, err := parseOracleSource(`"url":"https://h.test",` + members)
		if err == nil {
			_, err = source.NewFeed(map[string]string{"id": "1,2"})
		}
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: got error %v, expected %q", members, err, expected)
		}
	}
}

func TestBatchedResponseFailsOnlyTheFeedThatItLacks(t *testing.T) {
	source, _ := parseOracleSource(`"scheme":"pyth-hermes","url":"https://h.test"`)
	at := time.Unix(1_800_000_000, 0)
	first := mockoracle.Generation(0).BuildHermesUpdate([][32]byte{{31: 1}, {31: 2}}, at, mockoracle.HermesOptions{})
	second := mockoracle.Generation(0).BuildHermesUpdate([][32]byte{{31: 3}}, at, mockoracle.HermesOptions{})
	body := fmt.Appendf(nil, `{"binary":{"encoding":"hex","data":["%x","%x"]}}`, first, second)
	for id := 1; id <= 4; id++ {
		feed, _ := source.NewFeed(map[string]string{"id": fmt.Sprintf("%064x", id)})
		result, err := feed.ParseResponse(Response{Status: 200, Body: body})
		if isPresent := id < 4; isPresent != strings.HasPrefix(string(result.Content), fmt.Sprintf(`{"price":"%d00000000"`, id)) || isPresent == (result.Outcome == driver.OutcomeRejected) {
			t.Errorf("feed %d: got outcome %d with %s and error %v", id, result.Outcome, result.Content, err)
		}
	}
}

func TestHermesUpdateOfAnotherEmitterNamesIt(t *testing.T) {
	source, _ := parseOracleSource(`"scheme":"pyth-hermes","url":"https://h.test"`)
	feed, _ := source.NewFeed(map[string]string{"id": fmt.Sprintf("%064x", 1)})
	update := mockoracle.Generation(0).BuildHermesUpdate([][32]byte{{31: 1}}, time.Unix(1_800_000_000, 0), mockoracle.HermesOptions{Emitter: strings.Repeat("\xe1", 32)})
	result, err := feed.ParseResponse(Response{Status: 200, Body: fmt.Appendf(nil, `{"binary":{"encoding":"hex","data":["%x"]}}`, update)})
	if expected := "emitter 001a" + strings.Repeat("e1", 32) + ", expected"; result.Outcome != driver.OutcomeRejected || !strings.Contains(fmt.Sprint(err), expected) {
		t.Errorf("got outcome %d and error %v, expected a rejection with %q", result.Outcome, err, expected)
	}
}

func TestOnlyAProRequestForSeveralFeedsIgnoresInvalidOnes(t *testing.T) {
	source, _ := parseOracleSource(`"scheme":"pyth-pro-ecdsa","url":"https://h.test","batch":{"limit":10}`)
	first, _ := source.NewFeed(map[string]string{"id": "1"})
	for _, feeds := range [][]*Feed{{first}, {first, first.ResolveItem("2")}} {
		var body struct{ IgnoreInvalidFeeds bool }
		if err := json.Unmarshal(BuildBatchRequest(feeds, driver.FetchRequest{}).Body, &body); err != nil || body.IgnoreInvalidFeeds != (len(feeds) > 1) {
			t.Errorf("%d feeds: got %+v and error %v", len(feeds), body, err)
		}
	}
}
