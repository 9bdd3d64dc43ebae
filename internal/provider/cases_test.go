package provider

import (
	"bytes"
	"cmp"
	"encoding/json"
	"maps"
	"os"
	"reflect"
	"strconv"
	"strings"
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
)

type caseSource map[string]json.RawMessage

type caseRequest struct {
	Method, URL, Body string
	Headers           [][2]string
}

type caseOutcome struct {
	Content, Version, Failure, Message                      string
	PublishedAt, AsOf, NextAt, MaxAgeMs, Date, RetryAfterMs int64
	AgeMs                                                   *int64
}

// parsingCases is the table that js/test/parsing-cases.test.ts also runs.
type parsingCases struct {
	Comment        string
	Defaults       map[string]caseSource
	RefusedSources []struct {
		Source     caseSource
		Parameters map[string]string
		Message    string
	}
	SourcePairs []struct {
		Name       string
		IsSameFeed bool
		Sources    [2]caseSource
	}
	Batches []struct {
		Name, Body string
		Source     caseSource
		Feeds      []struct {
			Source     caseSource
			Parameters map[string]string
			Expected   caseOutcome
		}
		Request     *caseRequest
		Status      int
		Expected    caseOutcome
		IsDivisible bool
	}
	Responses []struct {
		Name, Body          string
		Source              caseSource
		Parameters, Headers map[string]string
		Request             *caseRequest
		Status              int
		Expected            caseOutcome
	}
}

func loadParsingCases(t *testing.T) (cases parsingCases) {
	text, err := os.ReadFile("../../testdata/parsing-cases.json")
	if err != nil {
		t.Fatal(err)
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&cases); err != nil {
		t.Fatal(err)
	}
	return cases
}

func (c parsingCases) declareFeed(members caseSource, parameters map[string]string) (*Feed, error) {
	merged := maps.Clone(c.Defaults[cmp.Or(strings.Trim(string(members["kind"]), `"`), "http")])
	maps.Copy(merged, members)
	document, _ := json.Marshal(merged)
	source, err := ParseSource(document)
	if err != nil {
		return nil, err
	}
	return source.NewFeed(parameters)
}

func TestRefusedSourcesNameTheirError(t *testing.T) {
	cases := loadParsingCases(t)
	for _, test := range cases.RefusedSources {
		if _, err := cases.declareFeed(test.Source, test.Parameters); err == nil || !strings.Contains(err.Error(), test.Message) || strings.Contains(err.Error(), "SECRET") {
			t.Errorf("%s: got error %v, expected %q and no credential", test.Source, err, test.Message)
		}
	}
}

func TestSourcesShareAFeedOnlyIfTheirAnswersAreEqual(t *testing.T) {
	cases := loadParsingCases(t)
	for _, test := range cases.SourcePairs {
		var ids [2]core.FeedID
		for index, members := range test.Sources {
			feed, err := cases.declareFeed(members, nil)
			if err != nil {
				t.Fatalf("%s: %v", test.Name, err)
			}
			if ids[index] = feed.Descriptor.ComputeID("n"); strings.Contains(feed.Descriptor.Name, "SECRET") {
				t.Errorf("%s: the name %s has a credential", test.Name, feed.Descriptor.Name)
			}
		}
		if (ids[0] == ids[1]) != test.IsSameFeed {
			t.Errorf("%s: got the ids %x, expected isSameFeed %v", test.Name, ids, test.IsSameFeed)
		}
	}
}

func TestResponsesGiveTheExpectedReadings(t *testing.T) {
	cases := loadParsingCases(t)
	for _, test := range cases.Responses {
		feed, err := cases.declareFeed(test.Source, test.Parameters)
		if err != nil {
			t.Fatalf("%s: %v", test.Name, err)
		}
		checkRequest(t, test.Name, feed.BuildRequest(driver.FetchRequest{}), test.Request)

		response := Response{Status: cmp.Or(test.Status, 200), Body: []byte(test.Body)}
		for name, value := range test.Headers {
			response.Headers = append(response.Headers, Header{name, value})
		}
		result, err := feed.ParseResponse(response)
		checkOutcome(t, test.Name, feed, result, err, test.Expected)
	}
}

func checkOutcome(t *testing.T, name string, feed *Feed, result driver.FetchResult, err error, expected caseOutcome) {
	t.Helper()
	got := caseOutcome{
		Content: string(result.Content), PublishedAt: result.PublishedAt, AsOf: result.AsOf, NextAt: result.NextAt,
		MaxAgeMs: result.MaxAge.Milliseconds(), Date: result.Date, RetryAfterMs: result.RetryAfter.Milliseconds(),
		Failure: map[driver.Outcome]string{driver.OutcomeThrottled: "throttled", driver.OutcomeFailed: "failed", driver.OutcomeRejected: "rejected"}[result.Outcome],
	}
	if result.HasAge {
		got.AgeMs = new(result.Age.Milliseconds())
	}
	if err == nil && !feed.Source.Contract.IsUnversioned {
		got.Version = strconv.FormatUint(result.Version, 10)
	}
	if err != nil && strings.Contains(err.Error(), expected.Message) && !strings.Contains(err.Error(), "SECRET") {
		got.Message = expected.Message
	}
	if !reflect.DeepEqual(got, expected) {
		t.Errorf("%s: got %+v with error %v, expected %+v", name, got, err, expected)
	}
}

func checkRequest(t *testing.T, name string, built Request, expected *caseRequest) {
	t.Helper()
	request := &caseRequest{Method: built.Method, URL: built.URL, Body: string(built.Body), Headers: [][2]string{}}
	for _, header := range built.Headers {
		request.Headers = append(request.Headers, [2]string{header.Name, header.Value})
	}
	if expected != nil && !reflect.DeepEqual(request, expected) {
		t.Errorf("%s: got the request %+v, expected %+v", name, request, expected)
	}
}

func TestBatchesGiveEachFeedItsOwnReading(t *testing.T) {
	cases := loadParsingCases(t)
	for _, test := range cases.Batches {
		var feeds []*Feed
		for _, item := range test.Feeds {
			members := maps.Clone(test.Source)
			maps.Copy(members, item.Source)
			feed, err := cases.declareFeed(members, item.Parameters)
			if err != nil {
				t.Fatalf("%s: %v", test.Name, err)
			}
			feeds = append(feeds, feed)
		}
		checkRequest(t, test.Name, BuildBatchRequest(feeds, driver.FetchRequest{}), test.Request)
		result, err := ParseBatchResponse(feeds, Response{Status: cmp.Or(test.Status, 200), Body: []byte(test.Body)})
		if err != nil || test.Expected.Failure != "" {
			checkOutcome(t, test.Name, feeds[0], result.FetchResult, err, test.Expected)
		}
		if (result.ItemError != driver.ItemErrorNone) != test.IsDivisible {
			t.Errorf("%s: got ItemError %q, expected isDivisible %v", test.Name, result.ItemError, test.IsDivisible)
		}
		for index, item := range result.Items {
			checkOutcome(t, test.Name, feeds[index], item, result.ItemErrors[index], test.Feeds[index].Expected)
		}
	}
}
