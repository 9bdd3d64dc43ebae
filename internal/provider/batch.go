package provider

import (
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// divisibleStatuses are those with which providers refuse a whole batch for one unknown value, or for its size.
var divisibleStatuses = []int{400, 404, 413, 414, 422, 431}

// batchRules is the part of the key "batch" that every kind of source has. It is zero without that key.
type batchRules struct {
	// limit is the most values or calls in one request.
	limit int
	// parameter is the placeholder that becomes a list. An Ethereum source has none.
	parameter string
	// allowedValues is sorted. For an Ethereum source it has the addresses of contracts.
	allowedValues  []string
	allowedPattern pattern
	// identity is the declaration in a canonical form.
	identity []byte
}

// itemError is a failure that one feed has caused or, as the error of a whole request, may have caused.
type itemError struct {
	error
	code driver.ItemError
}

// getItemError returns the code of an itemError, and otherwise fallback.
func getItemError(err error, fallback driver.ItemError) driver.ItemError {
	if typed, ok := err.(itemError); ok { //nolint:errorlint // Nothing wraps it, and errors.As needs reflection.
		return typed.code
	}
	return fallback
}

// InvalidItem is the result of an item whose signature or content has failed a check.
var InvalidItem = driver.FetchResult{Outcome: driver.OutcomeFailed, ItemError: driver.ItemErrorInvalid}

// itemReader returns the result of the feed at index in a request. With an error, only the result's Outcome counts.
type itemReader func(index int) (driver.FetchResult, error)

// BatchResult is the parsed response to a request for several feeds.
type BatchResult struct {
	// FetchResult has Items if the request has succeeded. Otherwise an ItemError means that a smaller batch can succeed.
	driver.FetchResult
	// ItemErrors explains each unsuccessful element of Items.
	ItemErrors []error
}

// GetCoreResult returns the result for a driver.FetchRequest with items, in which only OutcomeRejected starts a bisection.
func (r *BatchResult) GetCoreResult() driver.FetchResult {
	result := r.FetchResult
	if result.ItemError != driver.ItemErrorNone {
		result.Outcome = driver.OutcomeRejected
	}
	return result
}

// FailItem refuses the item at index, unless err is nil.
func (r *BatchResult) FailItem(index int, err error) {
	if err != nil {
		r.Items[index], r.ItemErrors[index] = r.Items[index].RefuseItem(), err
	}
}

func (r *batchRules) readLimit(batch section, fallback, maximum uint64) {
	if fallback == 0 && !batch.has("limit") {
		batch.fail("limit", "is missing: set the most values that the provider accepts in one request")
	}
	if r.limit = int(batch.getInteger("limit", fallback, maximum)); r.limit == 0 {
		batch.fail("limit", "is 0, expected at least 1")
	}
	r.addIdentity(strconv.Itoa(r.limit))
}

func (r *batchRules) setAllowedValues(values []string) {
	slices.Sort(values)
	r.allowedValues = slices.Compact(values)
	r.addIdentity(r.allowedValues...)
}

func (r *batchRules) addIdentity(texts ...string) {
	for _, text := range texts {
		r.identity = appendQuoted(r.identity, text)
	}
	r.identity = append(r.identity, ';')
}

// BuildBatchRequest returns one HTTP request for feeds. If there are several, they differ only in the batched parameter or calls.
func BuildBatchRequest(feeds []*Feed, fetch driver.FetchRequest) Request {
	source := feeds[0].Source
	if source.proxy != nil {
		return buildProxyRequest(feeds)
	}
	request := Request{URL: source.url.expand(feeds[0].parameters, true), Headers: slices.Clone(source.headers)}
	source.format.completeRequest(&request, feeds, fetch)
	if t := source.stream; t != nil {
		request.IsWebSocket, request.Protocols = t.isWebSocket, t.protocols
		if !t.isWebSocket && findHeader(request.Headers, "Accept") == "" {
			request.Headers = append(request.Headers, Header{Name: "Accept", Value: "text/event-stream"})
		}
	}
	if request.Body != nil && findHeader(request.Headers, "Content-Type") == "" {
		request.Headers = append(request.Headers, Header{Name: "Content-Type", Value: "application/json"})
	}
	return request
}

// ParseBatchResponse classifies the complete response to BuildBatchRequest. The error explains an unsuccessful Outcome of the request.
func ParseBatchResponse(feeds []*Feed, response Response) (result BatchResult, err error) {
	var readItem itemReader
	if failure := feeds[0].Source.findProxyError(response); failure != nil {
		result.Outcome, result.ItemError, result.RetryAfter = failure.Outcome, failure.Cause, failure.RetryAfter
		return result, failure
	}
	switch status := response.Status; {
	case status < 200 || status > 299:
		result.Outcome, err = ClassifyErrorStatus(status), errors.New("provider returned HTTP "+strconv.Itoa(status))
		if recordRefusedOverride(feeds, status) {
			result.Outcome = driver.OutcomeFailed
		} else if slices.Contains(divisibleStatuses, status) || status == 403 && containsAny(string(response.Body), "entitle") {
			// Pyth refuses a whole request with "403 Not entitled" for one feed outside the key's plan.
			result.ItemError = driver.ItemErrorUnknown
		} else {
			result.IsUnauthorized = IsUnauthorizedStatus(status)
		}
	case len(response.Body) > MaxResponseBytes:
		result.Outcome, result.ItemError, err = driver.OutcomeFailed, driver.ItemErrorOversized, errors.New("response has more than 2097152 bytes")
	default:
		readItem, result.Outcome, err = feeds[0].Source.parseBody(response, feeds, &result.FetchResult)
		result.ItemError, result.IsUnauthorized = getItemError(err, driver.ItemErrorNone), isUnauthorizedRPCError(err)
	}
	if err != nil {
		result.RetryAfter = parseRetryAfter(response.Headers)
		return result, err
	}
	for index := range feeds {
		item, err := classifyItem(readItem(index))
		if err == nil {
			item.Age, item.HasAge, item.MaxAge, item.AgeBound, item.Date = result.Age, result.HasAge, result.MaxAge, result.AgeBound, result.Date
		}
		result.Items, result.ItemErrors = append(result.Items, item), append(result.ItemErrors, err)
	}
	return result, nil
}

// classifyItem applies the size limit to what an itemReader has returned, and gives a failure its ItemError.
func classifyItem(item driver.FetchResult, err error) (driver.FetchResult, error) {
	if err == nil && len(item.Content) > record.MaxContentBytes {
		item.Outcome, err = driver.OutcomeRejected, itemError{errors.New("content has " + strconv.Itoa(len(item.Content)) + " bytes, expected at most 262144"), driver.ItemErrorOversized}
	}
	if err == nil {
		return item, nil
	}
	if item.Outcome != driver.OutcomeRejected {
		item.Outcome = driver.OutcomeFailed
	}
	return driver.FetchResult{Outcome: item.Outcome, ItemError: getItemError(err, driver.ItemErrorInvalid)}, err
}

// containsAny reports whether text has one of the space-separated lower-case words, in any letter case.
func containsAny(text, words string) bool {
	text = strings.ToLower(text)
	return slices.ContainsFunc(strings.Fields(words), func(word string) bool { return strings.Contains(text, word) })
}
