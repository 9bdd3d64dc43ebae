// Command modified-peer is a native peer that rewrites every oracle record that it sends, for oracle.test.ts.
// Its argument is a JSON object with namespace, trackers and feeds. It prints a source's key for each rewritten record.
package main

import (
	"bytes"
	"context"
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

// modifiedFeed is one element of feeds. Its Behavior is one of:
//
//   - forge changes the price in the proof, and makes the content and the hash match;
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
	}
	if len(os.Args) != 2 {
		log.Fatal("expected one argument, the configuration in JSON")
	}
	exitOnError(json.Unmarshal([]byte(os.Args[1]), &config))
	peer, err := node.New(node.Options{Peer: driver.Options{Config: driver.DefaultConfig(), Namespace: config.Namespace}, Trackers: config.Trackers})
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
	feed, err := source.NewFeed(map[string]string{"id": id})
	exitOnError(err)
	return node.Feed{Feed: feed, Fetch: http.DefaultClient.Do, Proofs: proof.NewVerifier(secp256k1.Curve{})}
}

func (f *modifiedFeed) fetchSubstitute(feed node.Feed) {
	result, err := feed.Request(context.Background(), driver.FetchRequest{}, nil)
	exitOnError(err)
	f.substitute.Store(&core.Record{
		Version: result.Version, PublishedAt: result.PublishedAt, AsOf: result.AsOf,
		Hash: sha256.Sum256(result.Content), Signature: result.Signature, Content: result.Content,
	})
}

func (f *modifiedFeed) rewriteRecord(original *core.Record) core.Record {
	rewritten := *f.substitute.Load()
	switch f.Behavior {
	case "forge":
		rewritten = *original
		var price fetchmesh.Price
		exitOnError(json.Unmarshal(f.parseContent(original.Signature), &price))
		for _, order := range []binary.AppendByteOrder{binary.BigEndian, binary.LittleEndian} {
			rewritten.Signature = bytes.ReplaceAll(rewritten.Signature, order.AppendUint64(nil, uint64(price.Price)), order.AppendUint64(nil, uint64(2*price.Price)))
		}
		rewritten.Content = f.parseContent(rewritten.Signature)
		rewritten.Hash = sha256.Sum256(rewritten.Content)
	case "replay":
		rewritten.Version, rewritten.PublishedAt, rewritten.AsOf = original.Version, original.PublishedAt, original.AsOf
	}
	return rewritten
}

func (f *modifiedFeed) parseContent(signed []byte) []byte {
	statement, err := f.descriptor.Proof.Scheme.Parse(signed, f.descriptor.Name)
	exitOnError(err)
	return statement.Content
}
