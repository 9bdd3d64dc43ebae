package provider

import (
	"bytes"
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

func TestBlockOfAnotherChainIsRefused(t *testing.T) {
	knownbug.ExpectFailure(t, "clients-12", "a block of chain 31337 was accepted", func(t *testing.T) {
		feed := newTestFeed(t, ethereumBase+`"query":"block","chainId":1`)
		body := `{"id":1,"result":{"number":"0x10","timestamp":"0x6b49d200","hash":"0x` + joinWords("ab") + `","parentHash":"0x` + joinWords("cd") + `"}}`
		if bytes.Contains(feed.BuildRequest(core.FetchRequest{}).Body, []byte("eth_chainId")) {
			body = `[` + body + `,{"id":2,"result":"0x7a69"}]`
		}
		if _, err := feed.ParseResponse(Response{Status: 200, Body: []byte(body)}); err == nil {
			t.Error("a block of chain 31337 was accepted for chainId 1")
		}
	})
}
