package record

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// judgedResponse has times in seconds from the start of its test.
type judgedResponse struct {
	fetcher                 wire.PeerID
	receivedAt, publishedAt int64
	version                 uint64
	expected                Verdict
}

func checkVerdicts(t *testing.T, contract *Contract, responses []judgedResponse) {
	t.Helper()
	const startTime = 1_800_000_000_000
	var history History
	var known *Record
	for index, r := range responses {
		now := time.Hour + time.Duration(r.receivedAt)*time.Second
		fetched := &Record{Version: r.version, PublishedAt: startTime + 1000*r.publishedAt}
		verdict := history.Judge(contract, known, fetched, &Response{Fetcher: r.fetcher, ReceivedAt: now, WallClock: startTime + 1000*r.receivedAt, MaxTime: MaxUnixMilliseconds})
		if verdict != r.expected {
			t.Fatalf("response %d (version %d) has verdict %v, expected %v", index, r.version, verdict, r.expected)
		}
		if verdict.IsAccepted() {
			known = fetched
		}
		var w wire.Writer
		history.Encode(&w, now)
		history.Decode(&wire.Reader{Bytes: w.Bytes}, now)
	}
}

func TestKnownVersionCancelsOneResponseWithALaterPublishTime(t *testing.T) {
	checkVerdicts(t, &Contract{}, []judgedResponse{
		{1, 0, 0, 25, VerdictNew}, {1, 3, 3, 1, VerdictHeld}, {1, 4, 3, 1, VerdictHeld}, {1, 5, 0, 25, VerdictSame}, {1, 6, 6, 2, VerdictHeld}, {1, 12, 12, 4, VerdictNewEpoch},
	})
	checkVerdicts(t, &Contract{}, []judgedResponse{
		{1, 0, 0, 25, VerdictNew}, {1, 3, 3, 1, VerdictHeld}, {2, 4, 0, 25, VerdictSame}, {3, 5, 3, 1, VerdictHeld},
	})
}

func TestHeldVersionIsConfirmedOnlyByANearbyOne(t *testing.T) {
	for name, responses := range map[string][]judgedResponse{
		"two glitches of a lone tab":  {{0, 6, 6, 7269e9, VerdictHeld}, {0, 7, 6, 7292e9, VerdictHeld}, {0, 8, 6, 5002, VerdictNew}},
		"glitches of three devices":   {{1, 6, 6, 7269e9, VerdictHeld}, {2, 7, 6, 7292e9, VerdictHeld}, {3, 8, 6, 7315e9, VerdictHeld}},
		"two lower glitches":          {{1, 6, 6, 7, VerdictHeld}, {2, 7, 6, 3000, VerdictHeld}},
		"jump that advances":          {{1, 6, 6, 1e9, VerdictHeld}, {2, 9, 9, 1e9 + 1, VerdictNew}},
		"jump after a glitch":         {{1, 6, 6, 7269e9, VerdictHeld}, {2, 7, 6, 1e9, VerdictHeld}, {3, 8, 6, 1e9, VerdictNew}},
		"numbering that grows faster": {{1, 6, 6, 6e9, VerdictHeld}, {2, 7, 7, 7e9, VerdictHeld}, {3, 8, 8, 8e9, VerdictHeld}, {1, 13, 13, 13e9, VerdictNew}},
	} {
		t.Run(name, func(t *testing.T) {
			first, second := judgedResponse{1, 0, 0, 5000, VerdictNew}, judgedResponse{1, 3, 3, 5001, VerdictNew}
			checkVerdicts(t, &Contract{MaxVersionsPerSecond: 1}, append([]judgedResponse{first}, responses...))
			checkVerdicts(t, &Contract{}, append([]judgedResponse{first}, responses...))
			checkVerdicts(t, &Contract{}, append([]judgedResponse{first, second}, responses...))
		})
	}
}
