package provider

import (
	"bytes"
	"errors"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/buger/jsonparser"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

type ethereumQuery int

const (
	queryBlock ethereumQuery = iota
	queryCall
	queryBalances
	queryCalls
)

var ethereumQueryNames = []string{"block", "call", "balances", "calls"}

const (
	// multicall3Address is the same on every chain that has the contract.
	multicall3Address = "0xcA11bde05977b3631167028862bE2a173976CA11"
	// maxCallCount keeps a deployless call within the EVM's limits on creation code and its output.
	maxCallCount = 256
	maxCallBytes = 16 << 10
	// maxBlocksPerSecond is four times the rate of a chain with 250 ms blocks.
	maxBlocksPerSecond = 16
	mainnetBlockTime   = 12 * time.Second
)

// ethereumFormat is the kind "ethereum". The version is the block number.
type ethereumFormat struct {
	query    ethereumQuery
	chainID  uint64
	name     string
	blockTag string
	// blockTime is set if blocks are so frequent that the source samples them, and declaredBlockTime whenever it is known.
	blockTime, declaredBlockTime time.Duration
	gasLimit                     uint64   // Zero leaves it to the node.
	addresses                    []string // In lower case, sorted.
	batch                        callBatch
	// isolatesCalls gives each call of the query "calls" its own frame, so that none changes the result of another.
	isolatesCalls bool
	// lacksOverrides is set once the node has refused or ignored a state override. All feeds with its URL share it.
	lacksOverrides *atomic.Bool
	chain          *chainEvidence
}

func (s *Source) readEthereum(root section) *ethereumFormat {
	if !root.has("query") {
		root.fail("query", "is missing, expected one of: "+strings.Join(ethereumQueryNames, " "))
	}
	f := &ethereumFormat{query: ethereumQuery(root.getChoice("query", ethereumQueryNames...)), lacksOverrides: getOverrideState(root.object.findText("url")), chain: new(chainEvidence)}
	root.checkKeys(commonKeys + "query chainId blockTimeMs blockTag multicall" + [...]string{"", " to data", " addresses token", " calls isolatesCalls"}[f.query])
	if f.chainID = root.getInteger("chainId", 0, 1<<53); f.chainID == 0 {
		root.fail("chainId", "is missing: it keeps the feeds of different chains apart")
	}
	if !root.object.find("trust", "publicKey").isAbsent() {
		root.fail("trust.publicKey", `is set, but Ethereum nodes do not sign responses: set trust to "trustPeers"`)
	}
	if s.Key == "" {
		s.Key = "ethereum/" + ethereumQueryNames[f.query]
	}
	if f.declaredBlockTime = root.getMilliseconds("blockTimeMs"); f.declaredBlockTime == 0 && f.chainID == 1 {
		f.declaredBlockTime = mainnetBlockTime
	}
	f.blockTime = s.readBlockTiming(root, f.declaredBlockTime)
	s.Contract.HasReorgs, s.Contract.MaxVersionsPerSecond = true, maxBlocksPerSecond
	if s.Contract.Timing == record.TimingDeclared {
		// A block's timestamp is the start of its slot.
		s.Contract.HasSlotTimes, s.Contract.AreSlotTimesImplied = true, true
	}

	tags := []string{"latest", "safe", "finalized"}
	f.blockTag = tags[root.getChoice("blockTag", tags...)]
	f.name = f.getNamePrefix()
	if f.query != queryBlock {
		f.name += "/" + hashName(f.readCalls(root))
	}
	// The check of a block needs no contract, unless one is declared.
	if multicall := root.getString("multicall", multicall3Address); multicall != "deployless" && (f.query != queryBlock || root.has("multicall")) {
		f.batch.contract = parseAddress(root, "multicall", multicall)
	}
	return f
}

// getNamePrefix returns the feed's name without its calls.
func (f *ethereumFormat) getNamePrefix() string {
	return strconv.FormatUint(f.chainID, 10) + "/" + ethereumQueryNames[f.query] + "/" + f.blockTag
}

// readBlockTiming reads timing, or derives it from blockTimeMs. It returns the block time if the derived timing does not hold it.
func (s *Source) readBlockTiming(root section, blockTime time.Duration) time.Duration {
	timing := s.readTiming(root)
	switch contract := &s.Contract; {
	case contract.Timing == record.TimingHint || contract.Timing == record.TimingLongPoll:
		timing.fail("mode", "is not available from an Ethereum node, expected one of: none declared sampled")
	case timing.object != nil:
	case blockTime == 0:
		root.fail("blockTimeMs", "is missing: set it, or timing, for a chain other than 1")
	case blockTime < 2*time.Second:
		contract.Timing, contract.Period = record.TimingSampled, 2*time.Second
		return blockTime
	default:
		// Timestamps are whole seconds, and a mainnet block appears up to a third into its slot.
		contract.Timing, contract.Period = record.TimingDeclared, blockTime
		contract.Jitter = min(max(time.Second, blockTime/3), 4*time.Second).Truncate(time.Millisecond)
	}
	return 0
}

// describeTimestamp adds to result what the age of its block says about the node.
func (f *ethereumFormat) describeTimestamp(result driver.FetchResult, err error) (driver.FetchResult, error) {
	if result.IsDelayed = f.blockTag != "latest"; !result.IsDelayed {
		result.BlockTime = f.blockTime
	}
	return result, err
}

// readCalls fills f.batch.calls, and returns text that identifies them.
func (f *ethereumFormat) readCalls(root section) string {
	if f.query == queryCall {
		call := readCall(root)
		f.batch.calls = []contractCall{call}
		return string(call.to) + string(call.data)
	}
	if f.query == queryCalls {
		return f.readCallList(root)
	}
	for index, text := range root.getStrings("addresses") {
		f.addresses = append(f.addresses, formatHexData(parseAddress(root, "addresses."+strconv.Itoa(index), text)))
	}
	slices.Sort(f.addresses)
	if f.addresses = slices.Compact(f.addresses); len(f.addresses) == 0 || len(f.addresses) > maxCallCount {
		root.fail("addresses", "has "+strconv.Itoa(len(f.addresses))+" elements, expected 1 to 256")
	}
	var token []byte
	if root.has("token") {
		token = parseAddress(root, "token", root.getString("token", ""))
	}
	for _, text := range f.addresses {
		address, _ := wire.DecodeHex(text)
		if token == nil {
			f.batch.calls = append(f.batch.calls, contractCall{to: address, isBalance: true})
		} else {
			f.batch.calls = append(f.batch.calls, contractCall{to: token, data: appendWord([]byte(selectorBalanceOf), address)})
		}
	}
	return formatHexData(token) + ":" + strings.Join(f.addresses, ",")
}

// readCallList is readCalls for the query "calls".
func (f *ethereumFormat) readCallList(root section) string {
	if !root.has("calls") {
		root.fail("calls", "is missing, expected an array")
	}
	var identity []string
	dataBytes := 0
	for _, element := range root.getSections("calls") {
		if element.has("balanceOf") {
			element.checkKeys("balanceOf isOpcode")
			address := parseAddress(element, "balanceOf", element.getString("balanceOf", ""))
			call, text := contractCall{to: address, isBalance: true, isOpcode: element.getBool("isOpcode")}, formatHexData(address)
			if call.isOpcode {
				text += " opcode"
			}
			f.batch.calls, identity = append(f.batch.calls, call), append(identity, text)
			continue
		}
		element.checkKeys("to data")
		call := readCall(element)
		f.batch.calls, dataBytes = append(f.batch.calls, call), dataBytes+len(call.data)
		identity = append(identity, formatHexData(call.to)+formatHexData(call.data))
	}
	if len(identity) > maxCallCount || dataBytes > maxCallBytes {
		root.fail("calls", "has "+strconv.Itoa(len(identity))+" elements and "+strconv.Itoa(dataBytes)+" bytes of data, expected at most 256 and 16384")
	}
	if f.isolatesCalls = root.getBool("isolatesCalls"); f.isolatesCalls {
		identity = append(identity, "isolated")
	}
	return strings.Join(identity, ",")
}

func readCall(root section) contractCall {
	data, ok := wire.DecodeHex(root.getString("data", "missing"))
	if !ok || len(data) > maxCallBytes {
		root.fail("data", "is missing or invalid, expected at most 16384 bytes in hex")
	}
	return contractCall{to: parseAddress(root, "to", root.getString("to", "")), data: data}
}

func parseAddress(root section, key, text string) []byte {
	address, ok := wire.DecodeHex(text)
	if !ok || len(address) != addressBytes {
		root.fail(key, "is "+quote(text)+", expected an address of 40 hex digits")
		return make([]byte, addressBytes)
	}
	return address
}

func formatHexData(data []byte) string { return string(wire.AppendHex([]byte("0x"), data)) }

func (f *ethereumFormat) buildName(map[string]string) string { return f.name }

// appendIdentity adds the caller of a call, on which its result can depend.
func (f *ethereumFormat) appendIdentity(buffer []byte) []byte {
	if f.query == queryCall || f.query == queryCalls {
		return append(buffer, f.batch.contract...)
	}
	return buffer
}

func (f *ethereumFormat) completeRequest(request *Request, feeds []*Feed, _ driver.FetchRequest) {
	request.Method, request.Body = "POST", []byte(`{"jsonrpc":"2.0","id":1,"method":`+f.encodeCall(feeds)+`}`)
}

// rpcError is the error member of a JSON-RPC response.
type rpcError struct {
	error
	text, code string
}

// isUnauthorizedRPCError reports whether err is an rpcError whose code is the HTTP status for rejected credentials.
func isUnauthorizedRPCError(err error) bool {
	failure, _ := err.(rpcError) //nolint:errorlint // Nothing wraps it, and errors.As needs reflection.
	return failure.code == "401" || failure.code == "403"
}

// parseRPCResponse returns the result in the body of a response from source.
func parseRPCResponse(body []byte, source *Source) (*node, driver.Outcome, error) {
	document, err := parseResponseJSON(body)
	if err != nil {
		return nil, driver.OutcomeFailed, errors.New("response: " + err.Error())
	}
	if failure := document.find("error"); !failure.isAbsent() {
		text := string(failure.appendJSON(nil, nil))
		return nil, classifyRPCError(failure), rpcError{errors.New("node returned the error " + quote(source.Redact(text))), text, failure.findText("code")}
	}
	value := document.find("result")
	if value.isAbsent() {
		return nil, driver.OutcomeFailed, errors.New("response has no JSON-RPC result")
	}
	return value, driver.OutcomeContent, nil
}

func (f *ethereumFormat) parseBody(response Response, feeds []*Feed) (itemReader, driver.Outcome, error) {
	value, outcome, err := parseRPCResponse(response.Body, feeds[0].Source)
	if err != nil {
		failure, isRPCError := err.(rpcError) //nolint:errorlint // Nothing wraps it, and errors.As needs reflection.
		switch {
		case !isRPCError || outcome == driver.OutcomeThrottled:
		case containsAny(failure.text, "size length"):
			err = itemError{err, driver.ItemErrorOversized}
		case containsAny(failure.text, "gas revert"):
			err = itemError{err, driver.ItemErrorReverted}
		case f.joinCalls(feeds).hasIsolatedCalls() && f.lacksOverrides.Load() && outcome == driver.OutcomeRejected: // A single feed needs no creation either.
			err = itemError{err, driver.ItemErrorInvalid}
		case f.joinCalls(feeds).hasIsolatedCalls() && (containsAny(failure.text, "override argument param support") || outcome == driver.OutcomeRejected && !isUnauthorizedRPCError(err)):
			f.lacksOverrides.Store(true)
			outcome = driver.OutcomeFailed
		}
		return nil, outcome, err
	}
	if f.query == queryBlock {
		return func(int) (driver.FetchResult, error) { return f.describeTimestamp(parseBlock(value)) }, driver.OutcomeContent, nil
	}
	return f.parseCallOutput(value, feeds)
}

// classifyRPCError follows JSON-RPC 2.0, EIP-1474, QuickNode's limits (-32007, -32008 and -32012),
// and providers that put an HTTP status in the code. Nodes have no common code for a revert.
func classifyRPCError(failure *node) driver.Outcome {
	message := strings.ToLower(failure.findText("message") + " " + failure.findText("data"))
	switch code := failure.findText("code"); {
	case code == "3" || strings.Contains(message, "revert"):
		return driver.OutcomeRejected
	case slices.Contains([]string{"-32005", "-32007", "-32008", "-32012", "429"}, code) || strings.Contains(message, "rate limit"):
		return driver.OutcomeThrottled
	case slices.Contains([]string{"-32600", "-32601", "-32602", "-32004", "401", "403"}, code):
		return driver.OutcomeRejected
	}
	return driver.OutcomeFailed
}

// buildBlockResult returns a result whose content has the block number under numberKey, then the timestamp and members.
func buildBlockResult(numberKey string, number, timestamp uint64, members string) driver.FetchResult {
	result := driver.FetchResult{Version: number, Content: []byte(`{"` + numberKey + `":` + strconv.FormatUint(number, 10) +
		`,"timestamp":` + strconv.FormatUint(timestamp, 10) + members + `}`)}
	if timestamp <= maxUnixMilliseconds/1000 {
		// Zero is a time, and PublishedAt would take it for none.
		result.PublishedAt = max(int64(timestamp*1000), 1)
	}
	return result
}

// parseBlock keeps a fixed set of fields, so that every node implementation gives the same content.
func parseBlock(block *node) (driver.FetchResult, error) {
	number, numberErr := formatHex.parse(block.findText("number"))
	timestamp, timestampErr := formatHex.parse(block.findText("timestamp"))
	if numberErr != nil || timestampErr != nil {
		return driver.FetchResult{}, errors.New("block has no valid number and timestamp")
	}
	members := ""
	for index, key := range [...]string{"hash", "parentHash", "gasUsed", "gasLimit", "baseFeePerGas"} {
		isHash := index < 2
		if wire.TrimHexPrefix(block.findText(key)) == "" && !isHash {
			continue
		}
		data, ok := parseQuantity(block.findText(key))
		if !ok || isHash && len(data) != wordBytes {
			return driver.FetchResult{}, errors.New("block has no valid " + key)
		}
		text := formatHexData(data)
		if !isHash {
			text = formatDecimal(data)
		}
		members += `,"` + key + `":"` + text + `"`
	}
	return buildBlockResult("number", number, timestamp, members), nil
}

// parseQuantity returns the big-endian bytes of a hex number of at most 256 bits.
func parseQuantity(text string) ([]byte, bool) {
	digits := wire.TrimHexPrefix(text)
	data, ok := wire.DecodeHex(strings.Repeat("0", len(digits)%2) + digits)
	return data, ok && len(data) > 0 && len(data) <= wordBytes
}

var errBatchLacksGas error = itemError{errors.New("a call of the batch may have run out of gas"), driver.ItemErrorReverted}

func (f *ethereumFormat) parseCallOutput(value *node, feeds []*Feed) (itemReader, driver.Outcome, error) {
	if value.text == "0x" && f.batch.contract != nil {
		return nil, driver.OutcomeRejected, errors.New("chain has no Multicall3 contract at " + formatHexData(f.batch.contract) + `: set multicall to its address or to "deployless"`)
	}
	encoded, isHex := wire.DecodeHex(value.text)
	joined := f.joinCalls(feeds)
	output, ok := joined.decodeOutput(encoded)
	if output.lacksIsolator {
		f.lacksOverrides.Store(true)
		return nil, driver.OutcomeFailed, errors.New("node ignores state overrides, so the next request is deployless")
	} else if isHex && !ok && joined.hasIsolatedCalls() {
		return nil, driver.OutcomeFailed, errBatchLacksGas
	}
	if value.kind != jsonparser.String || !isHex || !ok {
		return nil, driver.OutcomeFailed, errors.New("eth_call result is malformed")
	}
	if output.chainID != f.chainID {
		return nil, driver.OutcomeRejected, f.buildChainError(output.chainID)
	}
	outputs := splitOutput(output, feeds)
	if mayLackGas(feeds, outputs) {
		return nil, driver.OutcomeFailed, errBatchLacksGas
	}
	return func(index int) (driver.FetchResult, error) {
		return f.describeTimestamp(feeds[index].getEthereumFormat().readOutput(outputs[index]))
	}, driver.OutcomeContent, nil
}

// readOutput needs an output with only the results of f's calls.
func (f *ethereumFormat) readOutput(output batchOutput) (driver.FetchResult, error) {
	rejected := driver.FetchResult{Outcome: driver.OutcomeRejected}
	if f.query == queryCalls {
		results := make([]string, len(output.results))
		for index, result := range output.results {
			results[index] = `{"isSuccess":` + strconv.FormatBool(result.isSuccess) + `,"data":"` + formatHexData(result.data) + `"}`
		}
		return buildBlockResult("blockNumber", output.blockNumber, output.timestamp, `,"results":[`+strings.Join(results, ",")+`]`), nil
	}
	for index, result := range output.results {
		if !result.isSuccess {
			return rejected, itemError{errors.New("call to " + formatHexData(f.batch.calls[index].to) + " reverted" + describeRevert(result.data)), driver.ItemErrorReverted}
		}
	}
	members := `,"result":"` + formatHexData(output.results[0].data) + `"`
	if f.query == queryBalances {
		balances := make([]string, len(f.addresses))
		for index, address := range f.addresses {
			// Some tokens return further words, which Solidity's decoder ignores too.
			if len(output.results[index].data) < wordBytes {
				return rejected, errors.New("token did not return a balance, expected an ERC-20 contract")
			}
			balances[index] = `"` + address + `":"` + formatDecimal(output.results[index].data[:wordBytes]) + `"`
		}
		members = `,"balances":{` + strings.Join(balances, ",") + `}`
	}
	return buildBlockResult("blockNumber", output.blockNumber, output.timestamp, members), nil
}

// describeRevert returns the reason of Solidity's Error(string), or else the data in hex.
func describeRevert(data []byte) string {
	if arguments, isError := bytes.CutPrefix(data, []byte(selectorError)); isError {
		r := abiReader{data: arguments}
		if reason := r.getBytes(r.getInteger(0)); !r.hasFailed && utf8.Valid(reason) {
			return ": " + quote(string(reason))
		}
	}
	return " with the data " + quote(formatHexData(data))
}
