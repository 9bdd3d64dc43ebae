package provider

import (
	"errors"
	"strconv"
	"sync/atomic"

	"github.com/fetchmesh/fetchmesh/internal/core"
)

// maxBlockNumberSlack is how far two block numbers of one chain may differ beyond what their timestamps allow.
const maxBlockNumberSlack = 64

// chainCheck is what a peer knows about the chain of its node, for the query "block". A block does not name its chain,
// so eth_chainId precedes the first request, and the next one after a block that cannot be of the same chain as the last.
type chainCheck struct {
	// last is nil while the chain is unconfirmed.
	last atomic.Pointer[blockPosition]
}

type blockPosition struct {
	number, timestamp uint64
	// isKnown is false until the first block after the check.
	isKnown bool
}

func computeDistance(a, b uint64) float64 { return float64(max(a, b) - min(a, b)) }

// acceptBlock fails, and calls for a new check, if the block cannot be of the chain that was confirmed.
func (c *chainCheck) acceptBlock(number, timestamp uint64) error {
	last := c.last.Load()
	if last == nil {
		return nil
	}
	if last.isKnown && computeDistance(number, last.number) > maxBlockNumberSlack+maxBlocksPerSecond*computeDistance(timestamp, last.timestamp) {
		c.last.Store(nil)
		return errors.New("block " + strconv.FormatUint(number, 10) + " is too far from block " + strconv.FormatUint(last.number, 10) + ", so the next request checks chainId")
	}
	c.last.CompareAndSwap(last, &blockPosition{number, timestamp, true})
	return nil
}

// BuildChainRequest returns the request that must succeed, by ParseChainResponse, before that of BuildRequest is sent, and false if none is needed.
func (f *Feed) BuildChainRequest() (Request, bool) {
	if format := f.getEthereumFormat(); format == nil || format.query != queryBlock || format.chain.last.Load() != nil {
		return Request{}, false
	}
	request := f.BuildRequest(core.FetchRequest{})
	request.Body = []byte(`{"jsonrpc":"2.0","id":1,"method":"eth_chainId","params":[]}`)
	return request, true
}

// ParseChainResponse takes in the response to BuildChainRequest. With an error, the result is that of the whole fetch.
func (f *Feed) ParseChainResponse(response Response) (core.FetchResult, error) {
	format := f.getEthereumFormat()
	document, _ := parseResponseJSON(response.Body) // ParseResponse reports invalid JSON.
	failure := document.find("error")
	switch chainID, err := formatHex.parse(document.findText("result")); {
	case isUnsupportedMethod(failure): // Such a node or proxy cannot be checked.
	case response.Status/100 != 2 || !failure.isAbsent() || document.find("result").isAbsent():
		return f.ParseResponse(response)
	case err == nil && chainID != format.chainID:
		return core.FetchResult{Outcome: core.OutcomeRejected}, format.buildChainError(chainID)
	}
	format.chain.last.Store(&blockPosition{})
	return core.FetchResult{}, nil
}

// isUnsupportedMethod follows JSON-RPC 2.0 and EIP-1474.
func isUnsupportedMethod(failure *node) bool {
	code := failure.findText("code")
	return code == "-32601" || code == "-32004"
}

func (f *ethereumFormat) buildChainError(chainID uint64) error {
	return errors.New("node is on chain " + strconv.FormatUint(chainID, 10) + ", expected chainId " + strconv.FormatUint(f.chainID, 10))
}
