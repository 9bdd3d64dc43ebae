package fetch_test

import (
	"bytes"
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/proof"
	"github.com/fetchmesh/fetchmesh/internal/provider"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

var (
	nextProxyKey   = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{7}, ed25519.SeedSize))
	restingContent = []byte("balance")
)

// rotatingProxy serves one version of a feed, which five tabs with disks hold and the first of them watches.
type rotatingProxy struct {
	*coretest.Network
	descriptor *core.Descriptor
	id         core.FeedID
	disks      []*coretest.Disk
	signingKey ed25519.PrivateKey
	accepted   []ed25519.PrivateKey
	// editResult, unless it is nil, changes a response before it is signed.
	editResult func(*driver.FetchResult)
}

// startRotation returns after the first two steps of a rotation: all tabs accept both keys, and the proxy has signed with the next one for 15 s.
func startRotation(t *testing.T, contract core.Contract, batchLimit int) *rotatingProxy {
	contract.Proxied = record.ProxiedTerms{IsSet: true}
	r := &rotatingProxy{Network: coretest.NewNetwork(t, 0), disks: coretest.NewDisks(5), signingKey: coretest.ProviderKey, accepted: []ed25519.PrivateKey{coretest.ProviderKey, nextProxyKey}}
	r.descriptor = &core.Descriptor{Source: "chain", Name: "balance", Proof: proof.NewProxyPolicy(coretest.NewDescriptor("").PublicKey), Contract: contract, Batch: record.Batch{Limit: batchLimit}}
	r.Respond = func(*core.Descriptor) driver.FetchResult {
		result := driver.FetchResult{Version: 5, Content: restingContent, PublishedAt: coretest.Epoch, Revision: uint64(coretest.Epoch + r.Now.Milliseconds())}
		if r.editResult != nil {
			r.editResult(&result)
		}
		result.Signature = proof.SignAsProxy(r.signingKey, provider.ConvertToRecord(&result).BuildProviderStatement(r.descriptor))
		return result
	}
	r.RespondToBatch = func([]driver.FetchItem) driver.FetchResult {
		return driver.FetchResult{Items: []driver.FetchResult{r.Respond(nil)}}
	}
	r.restartTabs()
	r.id = r.disks[0].Tab.Subscribe(r.descriptor, coretest.BuildSubscribeOptions(r.descriptor))
	if r.Run(15 * time.Second); len(r.ListSaved()) != 1 {
		t.Fatal("the version is not saved")
	}
	r.signingKey = nextProxyKey
	r.Run(15 * time.Second)
	return r
}

func (r *rotatingProxy) setSigners(verifier *proof.Verifier) *proof.Verifier {
	set := proof.SignerSet{Threshold: 1}
	for _, key := range r.accepted {
		set.Keys = append(set.Keys, string(key[ed25519.SeedSize:]))
	}
	verifier.SetRotations([]proof.Rotation{{Source: r.descriptor.Source, Sets: []proof.SignerSet{set}}})
	return verifier
}

func (r *rotatingProxy) removeFirstKey() {
	r.accepted = r.accepted[1:]
	for _, tab := range r.ListRunning() {
		r.setSigners(tab.Peer.Env.Options.Proofs)
	}
	r.Run(5 * time.Second)
}

func (r *rotatingProxy) restartTabs() {
	for _, tab := range r.ListRunning() {
		tab.Call(tab.Peer.Close)
		tab.IsStopped, tab.IsOnTracker = true, false
	}
	for _, disk := range r.disks {
		disk.Start(r.Network, driver.Options{Proofs: r.setSigners(proof.NewVerifier(nil))})
		r.Run(time.Second)
	}
	r.Run(15 * time.Second)
}

func (r *rotatingProxy) addNewcomer() *coretest.Tab {
	tab := r.AddTab(driver.Options{IsReceiveOnly: true, Proofs: r.setSigners(proof.NewVerifier(nil))})
	r.Run(5 * time.Second)
	return tab
}

func (r *rotatingProxy) requireRetrieval(when string) {
	caller := r.addNewcomer()
	_, request := caller.StartGets(r.descriptor, 5, restingContent)
	if r.Run(10 * time.Second); caller.Gets[request] == nil {
		r.T.Errorf("GetByHash of the current version has no result %s", when)
	}
}

func TestHoldersKeepTheCurrentVersionUnderTheProxysNextKey(t *testing.T) {
	t.Parallel()
	coretest.RunWithAndWithoutBatches(t, "sampled", func(t *testing.T, batchLimit int) {
		r := startRotation(t, core.Contract{Timing: record.TimingSampled, Period: 2 * time.Second}, batchLimit)
		r.disks[0].Tab.Call(func(now core.Time) { r.disks[0].Tab.Peer.Unsubscribe(now, r.id) })
		r.removeFirstKey()
		r.requireRetrieval("after the removal of the first key")
		r.restartTabs()
		r.requireRetrieval("after the holders' restart")
	})
}

func TestSlowFeedIsRequestedAgainWhenItsSignerIsRemoved(t *testing.T) {
	t.Parallel()
	for name, hasRestart := range map[string]bool{"running": false, "restarted": true} {
		coretest.RunWithAndWithoutBatches(t, name, func(t *testing.T, batchLimit int) {
			r := startRotation(t, core.Contract{Timing: record.TimingDeclared, Period: time.Hour}, batchLimit)
			if r.removeFirstKey(); hasRestart {
				r.restartTabs()
				r.disks[0].Tab.Subscribe(r.descriptor, coretest.BuildSubscribeOptions(r.descriptor))
			}
			newcomer := r.addNewcomer()
			newcomer.Subscribe(r.descriptor, coretest.BuildSubscribeOptions(r.descriptor))
			r.Run(20 * time.Second)
			for _, tab := range []*coretest.Tab{r.disks[0].Tab, newcomer} {
				if value := tab.Values[r.id]; value.Record == nil || value.Status != driver.StatusLive {
					t.Errorf("tab %d is %v after %d requests, expected a live value", tab.Index, value.Status, len(r.RequestTimes))
				}
			}
			r.requireRetrieval("after the new request")
		})
	}
}

func TestRestingFeedReturnsToItsTrueVersionWhenALeakedKeyIsRemoved(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "sign-5", "with version 6, expected live with 5", func(t *testing.T) {
		r := startRotation(t, core.Contract{Timing: record.TimingSampled, Period: 2 * time.Second}, 0)
		r.AllowsNewEpochs = true
		for _, tab := range r.Tabs[1:] {
			tab.Subscribe(r.descriptor, coretest.BuildSubscribeOptions(r.descriptor))
		}
		publishedAt := coretest.Epoch + r.Now.Milliseconds()
		r.signingKey, r.editResult = coretest.ProviderKey, func(result *driver.FetchResult) {
			result.Version, result.Content, result.PublishedAt = 6, []byte("false"), publishedAt
		}
		if r.Run(15 * time.Second); r.Tabs[0].Values[r.id].Record.Version != 6 {
			t.Fatal("the false version is not displayed")
		}
		r.signingKey, r.editResult = nextProxyKey, nil
		r.removeFirstKey()
		r.Run(90 * time.Second)
		for _, tab := range r.Tabs {
			if value := tab.Values[r.id]; value.Record.Version != 5 || value.Status != driver.StatusLive {
				t.Errorf("tab %d is %v with version %d, expected live with 5", tab.Index, value.Status, value.Record.Version)
			}
		}
	})
}
