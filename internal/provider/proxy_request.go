package provider

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/buger/jsonparser"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/proof"
)

// This file has the HTTP interface of the signing proxy, which docs/proxy.md specifies, for both sides.

// ProxyPath follows the base URL of a signing proxy in each request.
const ProxyPath = "/v1/feeds"

// maxProxyMessageBytes bounds the text of an error that a client repeats.
const maxProxyMessageBytes = 400

// ProxyError is why a signing proxy has no result for a request, or for one of its feeds.
type ProxyError struct {
	// Outcome is driver.OutcomeThrottled, OutcomeFailed or OutcomeRejected.
	Outcome driver.Outcome
	// Cause is set if one feed has caused the error or, in the error of a request, may have.
	Cause      driver.ItemError
	Message    string
	RetryAfter time.Duration
}

var proxyOutcomeNames = [...]string{driver.OutcomeThrottled: "throttled", driver.OutcomeFailed: "failed", driver.OutcomeRejected: "rejected"}

func (e *ProxyError) Error() string { return "proxy: " + e.Message }

// AppendJSON appends the body of a response with e, or the element for a feed with e.
func (e *ProxyError) AppendJSON(buffer []byte) []byte {
	buffer = appendQuoted(append(buffer, `{"proxyError":{"outcome":`...), proxyOutcomeNames[e.Outcome])
	if e.Cause != driver.ItemErrorNone {
		buffer = appendQuoted(append(buffer, `,"cause":`...), e.Cause.String())
	}
	if e.RetryAfter > 0 {
		buffer = strconv.AppendInt(append(buffer, `,"retryAfterMs":`...), e.RetryAfter.Milliseconds(), 10)
	}
	return append(appendQuoted(append(buffer, `,"message":`...), strings.ToValidUTF8(e.Message, "")), "}}"...)
}

// readProxyError returns nil unless document is what ProxyError.AppendJSON writes.
func readProxyError(document *node) *ProxyError {
	object := document.find("proxyError")
	if object.isAbsent() {
		return nil
	}
	message := object.findText("message")
	failure := &ProxyError{Outcome: driver.OutcomeFailed, Message: strings.ToValidUTF8(message[:min(len(message), maxProxyMessageBytes)], "")}
	for _, outcome := range [...]driver.Outcome{driver.OutcomeThrottled, driver.OutcomeRejected} {
		if object.findText("outcome") == proxyOutcomeNames[outcome] {
			failure.Outcome = outcome
		}
	}
	for _, cause := range [...]driver.ItemError{driver.ItemErrorUnknown, driver.ItemErrorReverted, driver.ItemErrorOversized, driver.ItemErrorInvalid} {
		if object.findText("cause") == cause.String() {
			failure.Cause = cause
		}
	}
	milliseconds, _ := strconv.ParseUint(object.findText("retryAfterMs"), 10, 32) // An absent value is zero.
	failure.RetryAfter = min(time.Duration(milliseconds)*time.Millisecond, maxRetryAfter)
	return failure
}

// findProxyError returns the error of a whole request to the source's proxy, or nil. The status does
// not show it, because a proxy sends the status of a slow request before it knows the result.
func (s *Source) findProxyError(response Response) *ProxyError {
	if s.proxy == nil || !bytes.HasPrefix(response.Body, []byte(`{"proxyError"`)) {
		return nil
	}
	document, _ := parseJSON(response.Body) // The caller reports invalid JSON.
	return readProxyError(document)
}

// buildProxyRequest is BuildBatchRequest for a source with a proxy. Its content type needs no CORS preflight.
func buildProxyRequest(feeds []*Feed) Request {
	source := feeds[0].Source
	body := append(appendQuoted([]byte(`{"source":`), source.Key), `,"feeds":[`...)
	for _, feed := range feeds {
		body = append(appendQuoted(append(body, `{"name":`...), feed.Descriptor.Name), `,"parameters":{`...)
		body = append(feed.appendProxyParameters(body), "}},"...)
	}
	return Request{
		Method: "POST", URL: source.proxy.urls[0] + ProxyPath, Headers: []Header{{"Content-Type", "text/plain"}},
		Body: append(body[:len(body)-1], "]}"...),
	}
}

// appendProxyParameters appends the members from which the proxy builds f.
func (f *Feed) appendProxyParameters(buffer []byte) []byte {
	if format := f.getEthereumFormat(); format != nil {
		return append(buffer, format.encodeQueryMembers()...)
	}
	for index, name := range f.Source.ParameterNames {
		if index > 0 {
			buffer = append(buffer, ',')
		}
		buffer = appendQuoted(append(appendQuoted(buffer, name), ':'), f.parameters[name])
	}
	return buffer
}

// encodeQueryMembers returns the members of a source document from which readCalls builds f's calls.
func (f *ethereumFormat) encodeQueryMembers() string {
	encodeCall := func(call contractCall) string {
		if call.isOpcode {
			return `"balanceOf":"` + formatHexData(call.to) + `","isOpcode":true`
		} else if call.isBalance {
			return `"balanceOf":"` + formatHexData(call.to) + `"`
		}
		return `"to":"` + formatHexData(call.to) + `","data":"` + formatHexData(call.data) + `"`
	}
	switch f.query {
	case queryCall:
		return encodeCall(f.batch.calls[0])
	case queryCalls:
		calls := make([]string, len(f.batch.calls))
		for index, call := range f.batch.calls {
			calls[index] = "{" + encodeCall(call) + "}"
		}
		members := `"calls":[` + strings.Join(calls, ",") + "]"
		if f.isolatesCalls {
			members += `,"isolatesCalls":true`
		}
		return members
	case queryBalances:
		members := `"addresses":["` + strings.Join(f.addresses, `","`) + `"]`
		if first := f.batch.calls[0]; !first.isBalance {
			members += `,"token":"` + formatHexData(first.to) + `"`
		}
		return members
	}
	return ""
}

// AppendProxyItem appends the element of a response for a signed result.
func AppendProxyItem(buffer []byte, result *driver.FetchResult) []byte {
	const maxOtherBytes = 208
	buffer = slices.Grow(buffer, maxOtherBytes+base64.StdEncoding.EncodedLen(len(result.Content)+len(result.Signature)))
	buffer = append(strconv.AppendUint(append(buffer, `{"version":"`...), result.Version, 10), '"')
	for index, milliseconds := range [...]int64{result.PublishedAt, result.AsOf, result.NextAt} {
		buffer = strconv.AppendInt(append(appendQuoted(append(buffer, ','), timeKeys[index]), ':'), milliseconds, 10)
	}
	buffer = appendDuration(strconv.AppendUint(append(buffer, `,"observedAt":`...), result.Revision, 10), "lagMs", result.Lag)
	buffer = base64.StdEncoding.AppendEncode(append(buffer, `,"content":"`...), result.Content)
	return append(base64.StdEncoding.AppendEncode(append(buffer, `","signature":"`...), result.Signature), `"}`...)
}

// appendDuration appends a further member of an object, unless duration is under a millisecond.
func appendDuration(buffer []byte, key string, duration time.Duration) []byte {
	if duration < time.Millisecond {
		return buffer
	}
	return strconv.AppendInt(append(appendQuoted(append(buffer, ','), key), ':'), duration.Milliseconds(), 10)
}

// readDuration reads what appendDuration has written.
func readDuration(object *node, key string) time.Duration {
	milliseconds, _ := strconv.ParseUint(object.findText(key), 10, 64) // An absent value is zero.
	return time.Duration(min(milliseconds, maxUnixMilliseconds)) * time.Millisecond
}

// proxyCachePrefix starts each body that AppendProxyCache has begun.
const proxyCachePrefix = `{"proxyCache":`

// AppendProxyCache begins the body of a response with what the provider's headers have given result. The proxy may send its own headers before it knows them.
func AppendProxyCache(buffer []byte, result *driver.FetchResult) []byte {
	buffer = strconv.AppendInt(append(buffer, proxyCachePrefix+`{"date":`...), result.Date, 10)
	if result.HasAge {
		buffer = strconv.AppendInt(append(buffer, `,"ageMs":`...), result.Age.Milliseconds(), 10)
	}
	return append(appendDuration(appendDuration(buffer, "ageBoundMs", result.AgeBound), "maxAgeMs", result.MaxAge), "},"...)
}

// AppendCachedOracleBody appends the response to a caller for body, an oracle's response that may be from a cache.
func AppendCachedOracleBody(buffer []byte, result *driver.FetchResult, body []byte) []byte {
	return append(base64.StdEncoding.AppendEncode(append(AppendProxyCache(buffer, result), `"body":"`...), body), `"}`...)
}

// readProxyCache replaces the fields of result that readCacheHeaders has set with those of the provider. document may be nil.
func readProxyCache(result *driver.FetchResult, document *node) {
	if cache := document.find("proxyCache"); !cache.isAbsent() {
		result.Date, result.Age, result.HasAge = readDuration(cache, "date").Milliseconds(), readDuration(cache, "ageMs"), !cache.find("ageMs").isAbsent()
		result.AgeBound, result.MaxAge = readDuration(cache, "ageBoundMs"), readDuration(cache, "maxAgeMs")
	}
}

// parseBody is format.parseBody, or its counterpart for the response of a signing proxy. It sets the fields of whole that the provider's cache headers give.
func (s *Source) parseBody(response Response, feeds []*Feed, whole *driver.FetchResult) (itemReader, driver.Outcome, error) {
	readCacheHeaders(whole, response.Headers)
	isSigned := s.getPolicy().IsProxy()
	if !isSigned && (s.proxy == nil || !bytes.HasPrefix(response.Body, []byte(proxyCachePrefix))) {
		return s.format.parseBody(response, feeds)
	}
	document, _ := parseJSON(response.Body) // Invalid JSON has neither a body nor a list.
	proxyDate := whole.Date
	if readProxyCache(whole, document); !isSigned {
		response.Body, _ = decodeBase64(document.findText("body")) // The format reports an empty body.
		return s.format.parseBody(response, feeds)
	}
	list := document.find("feeds")
	if list == nil || list.kind != jsonparser.Array || len(list.children) != len(feeds) {
		return nil, driver.OutcomeFailed, errors.New("response is not that of a signing proxy: check proxy.url")
	}
	return func(index int) (driver.FetchResult, error) {
		result, err := readProxyItem(list.children[index])
		if result.AsOf != 0 {
			// Date counts whole seconds, so this is a lower bound.
			result.Lag = max(result.Lag, time.Duration(proxyDate-result.AsOf)*time.Millisecond-s.Contract.PublishDelay)
		}
		if format := feeds[index].getEthereumFormat(); format != nil {
			return format.describeTimestamp(result, err)
		}
		return result, err
	}, driver.OutcomeContent, nil
}

// readProxyItem returns a result that core.Peer or Feed.VerifySignature has yet to verify.
func readProxyItem(item *node) (result driver.FetchResult, err error) {
	if failure := readProxyError(item); failure != nil {
		return driver.FetchResult{Outcome: failure.Outcome}, itemError{failure, max(failure.Cause, driver.ItemErrorUnknown)}
	}
	result.Version, err = formatInteger.parse(item.findText("version"))
	isValid := err == nil
	for index, target := range [...]*int64{&result.PublishedAt, &result.AsOf, &result.NextAt} {
		milliseconds, err := strconv.ParseUint(item.findText(timeKeys[index]), 10, 64)
		*target, isValid = int64(milliseconds), isValid && err == nil && milliseconds <= maxUnixMilliseconds
	}
	// The statement of a result without an observation time has AsOf in its place.
	result.Revision, result.Lag = uint64(cmp.Or(readDuration(item, "observedAt").Milliseconds(), result.AsOf)), readDuration(item, "lagMs")
	var hasContent, hasSignature bool
	result.Content, hasContent = decodeBase64(item.findText("content"))
	result.Signature, hasSignature = decodeFixedSize(item.findText("signature"), proof.ProxySignatureBytes)
	if !isValid || !hasContent || !hasSignature {
		return driver.FetchResult{Outcome: driver.OutcomeFailed}, errors.New("proxy has returned a malformed result")
	}
	return result, nil
}
