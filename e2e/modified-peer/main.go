// Command modified-peer is a native peer that rewrites every record of an oracle or a signing proxy that it sends, for oracle.test.ts and proxy.test.ts.
// Its argument is a JSON object with namespace, trackers, feeds and, optionally, signers. It prints a source's key for each rewritten record.
package main

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"log"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"github.com/fetchmesh/fetchmesh"
	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/node"
	"github.com/fetchmesh/fetchmesh/internal/proof"
	"github.com/fetchmesh/fetchmesh/internal/proof/secp256k1"
	"github.com/fetchmesh/fetchmesh/internal/provider"
)

const otherFeedInterval = time.Second

var (
	proofs = proof.NewVerifier(secp256k1.Curve{})
	ownKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
)

// modifiedFeed is one element of feeds. Only an oracle's has an ID. Its Behavior is one of:
//
//   - forge changes the price in the proof, and makes the content and the hash match; for a proxy it signs other content with a key of its own;
//   - replay sends the first proof and its content under the current version and times;
//   - repeat sends the first record unchanged, with the current lease;
//   - swap sends a current, valid record of the feed OtherID.
type modifiedFeed struct {
	Source                json.RawMessage
	ID, OtherID, Behavior string

	descriptor *core.Descriptor
	// substitute is the valid record that every behavior but forge sends.
	substitute atomic.Pointer[core.Record]
}

func main() {
	var config struct {
		Namespace string
		Trackers  []string
		Feeds     []*modifiedFeed
		Signers   json.RawMessage
	}
	if len(os.Args) != 2 {
		log.Fatal("expected one argument, the configuration in JSON")
	}
	exitOnError(json.Unmarshal([]byte(os.Args[1]), &config))
	if config.Signers != nil {
		rotations, err := provider.ParseRotations(config.Signers)
		exitOnError(err)
		proofs.SetRotations(rotations)
	}
	peer, err := node.New(node.Options{Peer: driver.Options{Config: driver.DefaultConfig(), Namespace: config.Namespace, Proofs: proofs}, Trackers: config.Trackers})
	exitOnError(err)
	feeds := map[core.FeedID]*modifiedFeed{}
	var subscribed []node.Feed
	for _, f := range config.Feeds {
		feed := f.declareFeed(f.ID)
		f.descriptor = feed.Descriptor
		feeds[feed.Descriptor.ComputeID(config.Namespace)], subscribed = f, append(subscribed, feed)
		if f.Behavior != "swap" {
			f.fetchSubstitute(feed)
			continue
		}
		other := f.declareFeed(f.OtherID)
		f.fetchSubstitute(other)
		go func() {
			for range time.Tick(otherFeedInterval) {
				f.fetchSubstitute(other)
			}
		}()
	}
	peer.SetFaults(driver.Faults{RewriteRecord: func(id core.FeedID, encoded []byte) []byte {
		original, err := record.Decode(encoded)
		if err != nil || feeds[id] == nil {
			return encoded
		}
		fmt.Println(feeds[id].descriptor.Source)
		rewritten := feeds[id].rewriteRecord(original)
		rewritten.HasContent = original.HasContent
		return rewritten.Encode()
	}})
	for _, feed := range subscribed {
		_, err := peer.Subscribe(feed)
		exitOnError(err)
	}
	select {}
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func (f *modifiedFeed) declareFeed(id string) node.Feed {
	source, err := provider.ParseSource(f.Source)
	exitOnError(err)
	parameters := map[string]string{}
	if id != "" {
		parameters["id"] = id
	}
	feed, err := source.NewFeed(parameters)
	exitOnError(err)
	return node.Feed{Feed: feed, Fetch: http.DefaultClient.Do, Proofs: proofs}
}

func (f *modifiedFeed) fetchSubstitute(feed node.Feed) {
	result, err := feed.Request(context.Background(), driver.FetchRequest{}, nil)
	exitOnError(err)
	f.substitute.Store(&core.Record{
		Version: result.Version, PublishedAt: result.PublishedAt, AsOf: result.AsOf, Revision: result.Revision,
		Hash: sha256.Sum256(result.Content), Signature: result.Signature, Content: result.Content,
	})
}

func (f *modifiedFeed) rewriteRecord(original *core.Record) core.Record {
	rewritten := *f.substitute.Load()
	switch f.Behavior {
	case "forge":
		if rewritten = *original; f.descriptor.Proof.IsProxy() {
			rewritten.Version, rewritten.Content = original.Version+1, bytes.ReplaceAll(f.substitute.Load().Content, []byte("1"), []byte("2"))
			rewritten.Hash = sha256.Sum256(rewritten.Content)
			rewritten.Signature = proof.SignAsProxy(ownKey, rewritten.BuildProviderStatement(f.descriptor))
			break
		}
		var price fetchmesh.Price
		exitOnError(json.Unmarshal(f.parseContent(original.Signature), &price))
		for _, order := range []binary.AppendByteOrder{binary.BigEndian, binary.LittleEndian} {
			rewritten.Signature = bytes.ReplaceAll(rewritten.Signature, order.AppendUint64(nil, uint64(price.Price)), order.AppendUint64(nil, uint64(2*price.Price)))
		}
		rewritten.Content = f.parseContent(rewritten.Signature)
		rewritten.Hash = sha256.Sum256(rewritten.Content)
	case "replay":
		rewritten.Version, rewritten.PublishedAt, rewritten.AsOf, rewritten.Revision = original.Version, original.PublishedAt, original.AsOf, original.Revision
	}
	return rewritten
}

func (f *modifiedFeed) parseContent(signed []byte) []byte {
	statement, err := f.descriptor.Proof.Scheme.Parse(signed, f.descriptor.Name)
	exitOnError(err)
	return statement.Content
}
