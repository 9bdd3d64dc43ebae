package centrifugo

import (
	"context"
	"errors"
	"math"
	"net/http/httptest"
	"strings"

	"github.com/centrifugal/centrifuge"
)

// server is one node on a loopback port. It accepts every client and every subscription, and keeps no history.
type server struct {
	node     *centrifuge.Node
	listener *httptest.Server
}

func startServer() (*server, error) {
	node, err := centrifuge.New(centrifuge.Config{ClientChannelLimit: math.MaxInt})
	if err != nil {
		return nil, err
	}
	node.OnConnecting(func(context.Context, centrifuge.ConnectEvent) (centrifuge.ConnectReply, error) {
		return centrifuge.ConnectReply{Credentials: &centrifuge.Credentials{}}, nil
	})
	node.OnConnect(func(client *centrifuge.Client) {
		client.OnSubscribe(func(_ centrifuge.SubscribeEvent, reply centrifuge.SubscribeCallback) {
			reply(centrifuge.SubscribeReply{}, nil)
		})
	})
	if err := node.Run(); err != nil {
		return nil, errors.Join(err, node.Shutdown(context.Background()))
	}
	return &server{node, httptest.NewServer(centrifuge.NewWebsocketHandler(node, centrifuge.WebsocketConfig{}))}, nil
}

func (s *server) getURL() string { return "ws" + strings.TrimPrefix(s.listener.URL, "http") }

func (s *server) stop() error {
	defer s.listener.Close()
	return s.node.Shutdown(context.Background())
}
