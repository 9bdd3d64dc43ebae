package mockoracle

import (
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/mockstream"
)

// hermesSlotTime is the interval of Pythnet's slots, in each of which Hermes sends an update.
const hermesSlotTime = 400 * time.Millisecond

// proSubscription is a client's message to Pyth Pro.
type proSubscription struct {
	Type           string
	SubscriptionID uint64
	proQuery
}

func (s *Server) countRequest(status, count int) {
	for ; count > 0 && s.CountRequest != nil; count-- {
		s.CountRequest(status)
	}
}

// serveHermesStream sends the body of a response as one event in every slot. Each feed of an event is a paid request.
func (s *Server) serveHermesStream(writer http.ResponseWriter, request *http.Request) {
	if _, err := s.answerHermes(request); err != nil || mockstream.IsWebSocket(request) {
		s.countRequest(http.StatusBadRequest, 1)
		http.Error(writer, "request is invalid, expected a GET without an upgrade and with 1 to 255 ids[] of 64 hex digits", http.StatusBadRequest)
		return
	}
	connection := s.Streams.Accept(writer, request)
	defer connection.Close()
	s.countRequest(http.StatusSwitchingProtocols, 1)
	for ticks := time.Tick(hermesSlotTime); ; {
		select {
		case <-connection.Done():
			return
		case <-ticks:
			if body, _ := s.answerHermes(request); connection.Send(body) {
				s.countRequest(http.StatusOK, len(request.URL.Query()["ids[]"]))
			}
		}
	}
}

// serveProStream sends each subscription its update at the rate of its channel.
func (s *Server) serveProStream(writer http.ResponseWriter, request *http.Request) {
	const fastestRate = 200 * time.Millisecond
	if !mockstream.IsWebSocket(request) {
		http.Error(writer, "request is invalid, expected a WebSocket handshake", http.StatusUpgradeRequired)
		return
	}
	connection := s.Streams.Accept(writer, request, "pyth-lazer-auth")
	if connection == nil {
		return
	}
	defer connection.Close()
	s.countRequest(http.StatusSwitchingProtocols, 1)
	var subscriptions []proSubscription
	for {
		nextAt := time.Now().Truncate(fastestRate).Add(fastestRate)
		select {
		case <-connection.Done():
			return
		case data := <-connection.Incoming:
			var added proSubscription
			if json.Unmarshal(data, &added) != nil || added.Type != "subscribe" {
				connection.Send(object{"type": "error", "error": "message is invalid, expected a subscription"})
			} else if _, err := s.buildProBody(added.proQuery, nextAt); err != nil {
				connection.Send(object{"type": "subscriptionError", "subscriptionId": added.SubscriptionID, "error": err.Error()})
			} else if slices.ContainsFunc(subscriptions, func(other proSubscription) bool { return other.SubscriptionID == added.SubscriptionID }) {
				connection.Send(object{"type": "subscriptionError", "subscriptionId": added.SubscriptionID, "error": "duplicate subscription id"})
			} else {
				subscriptions = append(subscriptions, added)
				connection.Send(object{"type": "subscribed", "subscriptionId": added.SubscriptionID})
			}
		case <-time.After(time.Until(nextAt)):
			for _, subscription := range subscriptions {
				if subscription.Channel == "fixed_rate@1000ms" && !nextAt.Equal(nextAt.Truncate(time.Second)) {
					continue
				}
				body, _ := s.buildProBody(subscription.proQuery, nextAt) // It has accepted the query before.
				if body["type"], body["subscriptionId"] = "streamUpdated", subscription.SubscriptionID; connection.Send(body) {
					s.countRequest(http.StatusOK, len(subscription.PriceFeedIDs))
				}
			}
		}
	}
}
