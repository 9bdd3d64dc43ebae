//go:build unix

package main

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"regexp"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
)

func TestPeerMetricsHaveTheDeploymentsTotals(t *testing.T) {
	t.Parallel()
	path := writePeerConfig(t, meshtest.StartTracker(t), meshtest.StartProvider(t).BuildSource(meshtest.DeclaredFeed))
	config, err := loadPeerConfig(path)
	if err != nil {
		t.Fatal(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- runConfiguredPeer(ctx, config, json.NewEncoder(io.Discard), time.Second, listener) }()
	expected := regexp.MustCompile(`(?s)\nfetchmesh_peer_deployment_requests_per_minute [1-9].*\nfetchmesh_peer_deployment_tabs 1\n.*\nfetchmesh_peer_paid_requests_total [1-9]`)
	meshtest.WaitUntil(t, "the metrics have one tab and its requests", func() bool {
		response, err := http.Get("http://" + listener.Addr().String() + "/metrics")
		if err != nil {
			return false
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		return expected.Match(body)
	})
	cancel()
	if err := <-result; err != nil {
		t.Error(err)
	}
}
