package coretest

import (
	"encoding/hex"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/proof"
	"github.com/fetchmesh/fetchmesh/internal/testbed/mockoracle"
)

// ForgeCurrentRecord returns the provider's current record, after change, with the provider's or else the visitor's signature.
func (n *Network) ForgeCurrentRecord(visitor *Tab, descriptor *core.Descriptor, change func(*core.Record)) []byte {
	response := n.BuildResponse(descriptor)
	if descriptor.IsSigned() {
		return visitor.Peer.Fetch.ParseResult(NewFeed(func(f *fetch.Feed) { f.ID, f.Descriptor = descriptor.ComputeID("test"), descriptor }), &response).Encoded
	}
	forged := core.Record{Version: response.Version, PublishedAt: response.PublishedAt, AsOf: response.AsOf, Content: response.Content}
	change(&forged)
	return visitor.SignForged(descriptor, forged)
}

// RotateOracle makes the provider of ServeOracle sign with its next key, and tabs accept only that one.
func (n *Network) RotateOracle(descriptor *core.Descriptor, tabs []*Tab) {
	key, _ := hex.DecodeString(mockoracle.Generation(1).ListSigners()[descriptor.Proof.Scheme.Name].Keys[0])
	for _, tab := range tabs {
		tab.Peer.Env.Options.Proofs.SetRotations([]proof.Rotation{{Source: descriptor.Source, Sets: []proof.SignerSet{{Threshold: 1, Keys: []string{string(key)}}}}})
	}
	n.serveOracleOfGeneration(1, 0)
}

// BuildSubscribeOptions returns the options that descriptor needs.
func BuildSubscribeOptions(descriptor *core.Descriptor) (options driver.SubscribeOptions) {
	if descriptor.IsBatched() {
		options.ResolveItem = func(string) *core.Descriptor { return descriptor }
	}
	return options
}
