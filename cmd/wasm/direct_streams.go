//go:build wasip1

package main

import (
	"bytes"
	"strings"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/provider"
)

// buildStreamRequest returns the request that opens connection. A header that no page can set carries the subprotocols to the host.
func buildStreamRequest(connection *provider.Connection) provider.Request {
	request := connection.BuildRequest()
	if len(request.Protocols) > 0 {
		request.Headers = append(request.Headers, provider.Header{Name: "Sec-WebSocket-Protocol", Value: strings.Join(request.Protocols, ", ")})
	}
	return request
}

// sendDirectStreamRequest is BuildDirectRequest for an oracle's stream. The body is the subscription of a WebSocket.
func sendDirectStreamRequest(feeds []*provider.Feed) {
	connection := provider.NewConnection(0, feeds)
	connection.Open(0)
	request := buildStreamRequest(connection)
	request.Body = bytes.Join(connection.TakeOutgoing(), nil)
	sendRequest(0, 0, feeds[0].Source, request)
}

// parseDirectMessage is provider.ParseBatchResponse for a message of that stream.
func parseDirectMessage(feeds []*provider.Feed, data []byte) (provider.BatchResult, error) {
	connection := provider.NewConnection(0, feeds)
	connection.Open(0)
	message := connection.ParseMessage(0, data)
	batch := provider.BatchResult{FetchResult: driver.FetchResult{Outcome: driver.OutcomeFailed}, ItemErrors: message.ItemErrors}
	for _, item := range message.Items {
		batch.Items = append(batch.Items, item.Result)
	}
	return batch, message.Err
}
