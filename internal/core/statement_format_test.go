package core

import (
	"crypto/ed25519"
	"crypto/sha256"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// signInFormat1 returns result with the signature that a provider made for release 0.3.0.
func signInFormat1(descriptor *Descriptor, result driver.FetchResult) driver.FetchResult {
	statement := record.AppendFormat1Statement(nil, descriptor.Name, result.Version, sha256.Sum256(result.Content), result.PublishedAt, result.AsOf, 0)
	result.Signature = ed25519.Sign(testProviderKey, statement)
	return result
}

func TestFormat1StatementIsNeverLive(t *testing.T) {
	t.Parallel()
	n, descriptor := newTestNetwork(t, 4), newTestDescriptor("eth")
	n.respond = func(descriptor *Descriptor) driver.FetchResult {
		return signInFormat1(descriptor, n.buildResponse(descriptor))
	}
	id := n.subscribeAll(descriptor)
	n.run(30 * time.Second)
	for _, tab := range n.tabs {
		if value := tab.values[id]; value.Record != nil {
			t.Fatalf("tab %d shows version %d, expected no value", tab.index, value.Record.Version)
		}
	}
	n.respond = n.buildResponse
	n.run(2 * time.Minute)
	n.requireLive(n.tabs, descriptor)
}
