package fetchmesh

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/testbed/meshtest"
)

// startAnvil returns the URL of a real Ethereum node that mines on request, and a JSON-RPC client for it.
func startAnvil(t *testing.T) (string, func(method, parameters string) json.RawMessage) {
	paths, _ := filepath.Glob("e2e/node_modules/@foundry-rs/anvil-*/bin/anvil")
	if len(paths) == 0 && os.Getenv("CI") != "" {
		t.Fatal("anvil is not installed: run `npm ci` in e2e")
	} else if len(paths) == 0 {
		t.Skip("anvil is not installed: run `npm ci` in e2e")
	}
	process := exec.Command(paths[0], "--port", "0", "--no-mining")
	output, _ := process.StdoutPipe()
	if err := process.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = process.Process.Kill(), process.Wait() })
	var url string
	for lines := bufio.NewScanner(output); url == "" && lines.Scan(); {
		if address, ok := strings.CutPrefix(lines.Text(), "Listening on "); ok {
			url = "http://" + address
		}
	}
	go func() { _, _ = io.Copy(io.Discard, output) }()
	return url, func(method, parameters string) json.RawMessage {
		t.Helper()
		response, err := http.Post(url, "application/json", strings.NewReader(fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":%q,"params":[%s]}`, method, parameters)))
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		var body struct{ Result, Error json.RawMessage }
		if err := json.NewDecoder(response.Body).Decode(&body); err != nil || body.Error != nil {
			t.Fatalf("%s: %v %s", method, err, body.Error)
		}
		return body.Result
	}
}

func TestEthereumSourcesAgainstAnvil(t *testing.T) {
	t.Parallel()
	url, call := startAnvil(t)
	mesh := startMesh(t, Options{})
	formatAddress := func(value int) string { return fmt.Sprintf("0x%040x", value) }
	var addresses []string
	for index := range 256 {
		addresses = append(addresses, formatAddress(1000+index))
	}
	token, echo, reverting := formatAddress(5001), formatAddress(5002), formatAddress(5003)
	// The token returns its argument, so each balance equals its address. echo returns its call data.
	for address, code := range map[string]string{token: "0x60043560005260206000f3", echo: "0x366000600037366000f3", reverting: "0x63d93c06656000526004601cfd"} {
		call("anvil_setCode", fmt.Sprintf("%q,%q", address, code))
	}
	call("anvil_setBalance", fmt.Sprintf(`%q,"0x10000000000000001"`, addresses[255]))
	call("anvil_mine", `"0x3"`)
	buildDocument := func(members string) string {
		return `{"kind":"ethereum","chainId":31337,"scope":"public","trust":"trustPeers","url":"` + url + `","timing":{"mode":"sampled","periodMs":500},` + members + `}`
	}
	const multicall = `"multicall":"deployless",`
	list, _ := json.Marshal(addresses)
	balances := `"query":"balances","addresses":` + string(list)

	blocks := subscribeFeed(t, mesh, parseFeed(t, buildDocument(`"query":"block"`), FeedOptions[Block]{}))
	head := waitForStatus(t, blocks, StatusLive).Data
	for members, expected := range map[string]string{balances: "18446744073709551617", balances + `,"token":"` + token + `"`: "1255"} {
		value, err := FetchDirect(t.Context(), mesh, parseFeed(t, buildDocument(multicall+members), FeedOptions[Balances]{}))
		if got := value.Data; err != nil || got.BlockNumber != 3 || got.Timestamp != head.Timestamp || len(got.Balances) != 256 || got.Balances[addresses[255]] != expected {
			t.Errorf("got block %d at %d with the last balance %s, error %v; the head is %+v", got.BlockNumber, got.Timestamp, got.Balances[addresses[255]], err, head)
		}
	}
	data := "0x" + strings.Repeat("ab", 300) + "01"
	if value, err := FetchDirect(t.Context(), mesh, parseFeed(t, buildDocument(multicall+`"query":"call","to":"`+echo+`","data":"`+data+`"`), FeedOptions[CallResult]{})); err != nil || value.Data.Result != data {
		t.Errorf("got %+v, error %v", value.Data, err)
	}
	for members, expected := range map[string]string{multicall + `"query":"call","to":"` + reverting + `","data":"0x"`: `reverted with the data "0xd93c0665"`, balances: "no Multicall3"} {
		if _, err := FetchDirect(t.Context(), mesh, parseFeed(t, buildDocument(members), FeedOptions[any]{})); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got error %v, expected %q", err, expected)
		}
	}

	// The first program is ArbSys on an Arbitrum chain, and the second a precompile that fails and uses up its gas.
	for code, expected := range map[string]uint64{"0x6317d7840060005260206000f3": 400_000_000, "0xfe": 3} {
		call("anvil_setCode", fmt.Sprintf("%q,%q", formatAddress(0x64), code))
		value, err := FetchDirect(t.Context(), mesh, parseFeed(t, buildDocument(multicall+balances+`,"token":"`+token+`"`), FeedOptions[Balances]{}))
		if err != nil || value.Version != expected || value.Data.BlockNumber != expected {
			t.Errorf("got version %d, error %v, expected %d", value.Version, err, expected)
		}
	}

	call("anvil_setCode", fmt.Sprintf(`%q,"0x"`, formatAddress(0x64)))

	call("anvil_setCoinbase", fmt.Sprintf("%q", echo)) // It makes the replacement blocks differ.
	call("anvil_reorg", `2,[]`)
	var replacement struct{ Hash string }
	if err := json.Unmarshal(call("eth_getBlockByNumber", `"0x3",false`), &replacement); err != nil || replacement.Hash == head.Hash {
		t.Fatalf("the reorg gave %+v, error %v", replacement, err)
	}
	meshtest.WaitUntil(t, "the replacement block is live", func() bool {
		state := blocks.State()
		return state.IsLive() && state.Data.Number == 3 && state.Data.Hash == replacement.Hash
	})
}
