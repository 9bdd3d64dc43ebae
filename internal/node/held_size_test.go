package node

import (
	"crypto/sha256"
	"log/slog"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	held "github.com/fetchmesh/fetchmesh/internal/core/store"
)

// measureHeldFile returns the size of the database after feedCount feeds have filled the store, and replaced its versions passCount times.
func measureHeldFile(t *testing.T, feedCount, contentBytes int, passCount float64) int64 {
	s := newHeldStore("test")
	_, err := s.open(openTestDirectory(t, t.TempDir()), slog.New(slog.DiscardHandler))
	requireSuccess(t, err)
	s.database.bolt.NoSync = true
	// At one round a second, that retention overfills the store.
	roundCount := held.MaxBytes/feedCount/(contentBytes+150) + 1
	versions := held.New(held.Options{Retention: time.Duration(roundCount) * time.Second, HasStorage: true})
	var histories []*held.History
	for index := range feedCount {
		histories = append(histories, versions.Open(core.FeedID(index), &core.Descriptor{Source: "prices", Name: "feed"}))
	}
	content := make([]byte, contentBytes)
	template := record.Record{Hash: sha256.Sum256(content), HasContent: true, Content: content}
	for round := range int(float64(roundCount) * (1 + passCount)) {
		now := time.Hour + time.Duration(round)*time.Second
		template.Version, template.PublishedAt = uint64(round), int64(round+1)
		decoded, err := record.Decode(template.Encode())
		requireSuccess(t, err)
		for _, h := range histories {
			h.DropExpired(now)
			h.Add(decoded, held.Times{StoredAt: now, CurrentAt: now}, now)
		}
		for batch := versions.StartWrite(now); batch != nil; batch = versions.StartWrite(now) {
			requireSuccess(t, s.apply(batch))
			versions.FinishWrite(now, true)
		}
	}
	requireSuccess(t, s.log.Checkpoint())
	info, err := s.database.file.Stat()
	requireSuccess(t, err)
	requireSuccess(t, s.close())
	return info.Size()
}

// Entries of just over half a page are the worst case: a page of bbolt has at least two.
func TestHeldDatabaseStaysWithinTwiceTheLimit(t *testing.T) {
	t.Parallel()
	for feedCount, contentBytes := range map[int]int{4000: 500, 250: 1890} {
		if size := measureHeldFile(t, feedCount, contentBytes, 0.25); size > 2*held.MaxBytes || size < held.MaxBytes*3/4 {
			t.Errorf("%d feeds with %d bytes have a file of %d MiB, expected a full store of at most %d", feedCount, contentBytes, size>>20, 2*held.MaxBytes>>20)
		}
	}
}
