// Package provider turns declarative sources into requests, and responses into
// results, with no I/O. docs/sources.md specifies the source document.
//
// A driver calls ParseSource once per source and Source.NewFeed once per feed.
// For each core.Host.Fetch it sends Feed.BuildRequest and passes the response
// to Feed.ParseResponse, or to a Stream if Request.IsStream and the status is 200.
// For a request with items it uses Feed.ResolveItems, BuildBatchRequest and ParseBatchResponse.
// For each driver.StreamHost.OpenStream it uses a Connection.
//
// The package is part of the WebAssembly build, so it does not import fmt,
// encoding/json, log/slog or net/http. No error message contains a URL or a
// header value, because both can hold credentials.
package provider
