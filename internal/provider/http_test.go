package provider

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"reflect"
	"strings"
	"testing"
	"testing/quick"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

func parseTestResponse(t testing.TB, layout, body string, headers ...Header) (driver.FetchResult, error) {
	return newTestFeed(t, httpBase+`"url":"http://api.test/p/{id}","response":`+layout, "id", "a.b").ParseResponse(Response{Status: 200, Body: []byte(body), Headers: headers})
}

func TestParseResponseExtractsVersionTimesAndContent(t *testing.T) {
	const at = 1_800_000_000_000 // 2027-01-15T08:00:00Z
	for _, test := range []struct {
		layout, body, content string
		expected              driver.FetchResult
	}{
		{`{}`, "\ufeff { \"n\" : 123456789012345678901.50, \"s\":\"\\u00e9\\n\", \"e\":[ ] }\r\n", `{"n":123456789012345678901.50,"s":"é\u000a","e":[]}`, driver.FetchResult{}},
		{`{"version":"v","content":"{id}.0"}`, `{"v":18446744073709551615,"a.b":["x"]}`, `"x"`, driver.FetchResult{Version: 1<<64 - 1}},
		{`{"version":"v\\.1","content":"c"}`, `{"v.1":"0x1F","c":1}`, `1`, driver.FetchResult{Version: 31}},
		{`{"version":{"header":"x-version","format":"hex"},"encoding":"text"}`, `not JSON`, `not JSON`, driver.FetchResult{Version: 255}},
		{`{"version":{"path":"t","format":"unixSeconds"},"content":"c"}`, `{"t":1800000000.25,"c":1}`, `1`, driver.FetchResult{Version: at + 250, PublishedAt: at + 250}},
		{`{"asOf":{"path":"t","format":"rfc3339"},"nextAt":"n","content":"c"}`, `{"t":"2027-01-15T09:30:00.1234+01:30","c":1}`, `1`, driver.FetchResult{AsOf: at + 123}},
		{`{"omit":["id","rows.*.at"],"error":"error"}`, `{"id":1,"rows":[{"at":2,"p":3}],"error":[]}`, `{"rows":[{"p":3}],"error":[]}`, driver.FetchResult{}},
		{`{"select":["a.b","c"]}`, `{"a":{"b":1,"x":2},"c":[3],"d":4}`, `{"a":{"b":1},"c":[3]}`, driver.FetchResult{}},
		{`"envelope"`, `{"version":2,"published_at":1800000000000,"as_of":1800000000001,"next_at":1800000000002,"content":"aGk="}`, `hi`,
			driver.FetchResult{Version: 2, PublishedAt: at, AsOf: at + 1, NextAt: at + 2}},
	} {
		test.expected.Content = []byte(test.content)
		if got, err := parseTestResponse(t, test.layout, test.body, Header{"X-Version", "ff"}); err != nil || !reflect.DeepEqual(got, test.expected) {
			t.Errorf("%s: got %+v with content %s, error %v", test.layout, got, got.Content, err)
		}
	}
}

func TestInvalidResponsesFailWithTheirCause(t *testing.T) {
	for _, test := range [][3]string{
		{`{}`, `<html>`, "not valid JSON"},
		{`{}`, ``, "not valid JSON"},
		{`{"content":"a"}`, `{"a":1,"b":`, "not valid JSON"},
		{`{}`, `{"a":01}`, "not valid JSON"},
		{`{"error":"status.error"}`, `{"status":{"error":"no credit"}}`, "no credit"},
		{`{}`, strings.Repeat(" ", MaxResponseBytes+1), "more than 2097152"},
	} {
		if got, err := parseTestResponse(t, test[0], test[1]); got.Outcome != driver.OutcomeFailed || got.Content != nil || err == nil || !strings.Contains(err.Error(), test[2]) {
			t.Errorf("%s %.40s: got outcome %d, error %v, expected %q", test[0], test[1], got.Outcome, err, test[2])
		}
	}
}

func TestOversizedContentIsRejected(t *testing.T) {
	got, err := parseTestResponse(t, `{}`, `"`+strings.Repeat("x", record.MaxContentBytes)+`"`)
	if got.Outcome != driver.OutcomeRejected || got.Content != nil || err == nil || !strings.Contains(err.Error(), "expected at most 262144") {
		t.Errorf("got outcome %d, error %v", got.Outcome, err)
	}
}

func TestStatusesAndRetryAfter(t *testing.T) {
	feed := newTestFeed(t, httpBase+`"url":"http://api.test/p"`)
	for _, test := range []struct {
		status     int
		retryAfter string
		outcome    driver.Outcome
		delay      time.Duration
	}{
		{401, "", driver.OutcomeRejected, 0}, {403, "", driver.OutcomeRejected, 0}, {408, "", driver.OutcomeFailed, 0}, {0, "", driver.OutcomeFailed, 0},
		{429, "7", driver.OutcomeThrottled, 7 * time.Second}, {429, "-1", driver.OutcomeThrottled, 0}, {418, "9999999999", driver.OutcomeThrottled, 24 * time.Hour},
		{503, "Fri, 01 Jan 2027 00:00:30 GMT", driver.OutcomeFailed, 31 * time.Second},
	} {
		got, err := feed.ParseResponse(Response{Status: test.status, Body: []byte("{}"), Headers: []Header{{"retry-after", test.retryAfter}, {"Date", "Thu, 31 Dec 2026 23:59:59 GMT"}}})
		if err == nil || got.Outcome != test.outcome || got.RetryAfter != test.delay {
			t.Errorf("%+v: got %+v, error %v", test, got, err)
		}
	}
}

func TestSignatureCoversTheProvidersExactBytes(t *testing.T) {
	publicKey, privateKey, _ := ed25519.GenerateKey(nil)
	feed := newTestFeed(t, fmt.Sprintf(`"key":"k","scope":"public","trust":{"publicKey":"%x"},"url":"http://api.test/p","feed":"eth",`+
		`"response":{"version":"v","content":"c","signature":"s"}`, publicKey))
	const content = `{ "price": 1 }`
	signature := ed25519.Sign(privateKey, record.AppendStatement(nil, "k", "eth", 5, sha256.Sum256([]byte(content)), 0, 0, 0))
	for version, isValid := range map[int]bool{5: true, 6: false} {
		result, err := feed.ParseResponse(Response{Status: 200, Body: fmt.Appendf(nil, `{"v":%d,"c":%s,"s":"%x"}`, version, content, signature)})
		if err != nil || (feed.VerifySignature(result, nil) == nil) != isValid {
			t.Errorf("version %d: got error %v and signature error %v", version, err, feed.VerifySignature(result, nil))
		}
	}
}

func TestLongPollStreams(t *testing.T) {
	feed := newTestFeed(t, httpBase+`"url":"http://api.test/p?tab=1","response":"envelope","timing":{"mode":"long_poll"}`)
	if first := feed.BuildRequest(driver.FetchRequest{}); first.IsStream || first.URL != "http://api.test/p?tab=1" {
		t.Errorf("got %+v for a first request", first)
	}
	if next := feed.BuildRequest(driver.FetchRequest{HasKnownVersion: true, KnownVersion: 4}); !next.IsStream || next.URL != "http://api.test/p?tab=1&after=4" {
		t.Errorf("got %+v", next)
	}
	stream := feed.NewStream(nil)
	if result, err := stream.Finish(); err == nil || result.Outcome != driver.OutcomeFailed {
		t.Errorf("got %+v for an empty stream", result)
	}
	if result, _ := stream.ParseLine([]byte(`{"unchanged":true,"version":4}`)); !result.IsHeartbeat || result.Version != 4 {
		t.Errorf("got %+v for a heartbeat", result)
	}
	if result, err := stream.Finish(); err != nil || result.IsHeartbeat || result.Outcome != driver.OutcomeUnchanged {
		t.Errorf("got %+v, error %v, for a stream that timed out", result, err)
	}
	if result, _ := stream.ParseLine([]byte(`{"version":5,"content":"aGk"}`)); result.IsHeartbeat || string(result.Content) != "hi" {
		t.Errorf("got %+v for a final line", result)
	}
}

func TestConversionsAgreeWithTheStandardLibrary(t *testing.T) {
	if err := quick.Check(func(integer []byte, seconds uint32, nanoseconds uint32, zone int8) bool {
		moment := time.Unix(int64(seconds)+86400, int64(nanoseconds)).In(time.FixedZone("", int(zone)*300))
		milliseconds, ok := parseRFC3339(moment.Format(time.RFC3339Nano))
		return formatDecimal(integer) == new(big.Int).SetBytes(integer).String() && ok && int64(milliseconds) == moment.UnixMilli()
	}, nil); err != nil {
		t.Error(err)
	}
}

func FuzzContentEqualsTheStandardDecoding(f *testing.F) {
	for _, seed := range []string{`{"a":[1,2.5e3,"x\"\\",null,true,{}],"\u0041":"\ud83d\ude00"}`, `[1,]`, `{"a":1e}`, `{"a":"\\"}`, `-`, `[[],""]`} {
		f.Add([]byte(seed))
	}
	feed := newTestFeed(f, httpBase+`"url":"http://api.test/p"`)
	f.Fuzz(func(t *testing.T, body []byte) {
		result, err := feed.ParseResponse(Response{Status: 200, Body: body})
		if err == nil && !json.Valid(result.Content) {
			t.Fatalf("content %q is not JSON", result.Content)
		}
		var expected, got any
		// A lone surrogate is refused, and the standard decoder replaces it.
		if json.Unmarshal(body, &expected) != nil || expected == nil || strings.ContainsRune(fmt.Sprint(expected), '\ufffd') {
			return
		}
		if err != nil && !strings.Contains(err.Error(), "nested") || err == nil && (json.Unmarshal(result.Content, &got) != nil || !reflect.DeepEqual(got, expected)) {
			t.Errorf("got %q, error %v", result.Content, err)
		}
	})
}

func FuzzParseSource(f *testing.F) {
	f.Add([]byte(`{`+httpBase+`"url":"http://api.test/p","response":{"version":{"path":"a","format":"rfc3339"},"omit":["*.b"]}}`), []byte(`{"a":"2027-01-01T00:00:00Z"}`))
	f.Add([]byte(`{`+ethereumBase+`"query":"balances","chainId":1,"addresses":["`+testAddress+`"]}`), []byte(`{"result":"`+aggregateOutput+`"}`))
	f.Fuzz(func(t *testing.T, document, body []byte) {
		source, err := ParseSource(document)
		if err != nil || len(source.ParameterNames) > 0 {
			return
		}
		if feed, err := source.NewFeed(nil); err == nil {
			result, err := feed.ParseResponse(Response{Status: 200, Body: body})
			if feed.BuildRequest(driver.FetchRequest{}).URL == "" || (err == nil) != (result.Outcome <= driver.OutcomeUnchanged) {
				t.Errorf("got outcome %d with error %v", result.Outcome, err)
			}
		}
	})
}

func TestFormat1SignatureNamesTheUpgrade(t *testing.T) {
	publicKey, privateKey, _ := ed25519.GenerateKey(nil)
	feed := newTestFeed(t, fmt.Sprintf(`"key":"k","scope":"public","trust":{"publicKey":"%x"},"url":"http://api.test/p","feed":"eth","response":"envelope"`, publicKey))
	signature := ed25519.Sign(privateKey, record.AppendFormat1Statement(nil, "eth", 5, sha256.Sum256(nil), 0, 0, 0))
	if err := feed.VerifySignature(driver.FetchResult{Version: 5, Signature: signature}, nil); !errors.Is(err, record.ErrFormat1Statement) {
		t.Errorf("error is %v, expected %v", err, record.ErrFormat1Statement)
	}
}
