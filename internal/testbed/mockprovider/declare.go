package mockprovider

import (
	"encoding/json"
	"fmt"
	"maps"
	"strings"

	"github.com/fetchmesh/fetchmesh/internal/provider"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

// DeclareFeed declares feed in a source document, as an application would. It is
// served at providerURL, and query is appended to the URL of each request.
func DeclareFeed(feed *workload.Feed, providerURL, query string) (*provider.Feed, error) {
	descriptor, contract := feed.Descriptor, feed.Descriptor.Contract
	trust := object{"trustPeers": true}
	if descriptor.PublicKey != nil {
		trust = object{"publicKey": descriptor.PublicKey}
	}
	timing := object{
		"mode": feed.Group.Timing, "periodMs": contract.Period.Milliseconds(), "jitterMs": contract.Jitter.Milliseconds(),
		"minIntervalMs": contract.MinInterval.Milliseconds(), "maxIntervalMs": contract.MaxInterval.Milliseconds(),
		"publishDelayMs": contract.PublishDelay.Milliseconds(), "hasSlotTimes": contract.HasSlotTimes,
	}
	keys := object{
		"key": descriptor.Source, "provider": descriptor.Provider, "scope": "public", "trust": trust, "timing": timing,
		"feed": "{name}", "url": providerURL + "/feeds/{name}" + query, "response": "envelope", "endpointGroup": workload.ProviderName,
		"maxVersionsPerSecond": contract.MaxVersionsPerSecond,
	}
	if descriptor.IsBatched() {
		maps.Copy(keys, workload.DeclareBatch(feed.Group, providerURL, descriptor.IsSigned()))
		keys["url"] = fmt.Sprint(keys["url"]) + strings.Replace(query, "?", "&", 1)
	}
	if descriptor.IsStreamed() {
		timing["mode"] = scenario.TimingNone
	}
	document, err := json.Marshal(keys)
	if err != nil {
		return nil, err
	}
	source, err := provider.ParseSource(document)
	if err != nil {
		return nil, err
	}
	return source.NewFeed(map[string]string{"name": descriptor.Name})
}
