package batch

import (
	"math"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// An item travels in sections, each as its difference from the same section of the item before.
// The feeds of one request have mostly the same times.
const (
	sectionCount    = 6
	maxSectionBytes = 1024
)

// putDifference writes the length of current, and for each 8 bytes a mask of those that differ from previous, followed by these.
func putDifference(w *wire.Writer, previous, current []byte) {
	w.PutUvarint(uint64(len(current)))
	var maskIndex int
	for index, value := range current {
		if index%8 == 0 {
			maskIndex = len(w.Bytes)
			w.PutByte(0)
		}
		if index >= len(previous) || previous[index] != value {
			w.Bytes[maskIndex] |= 1 << (index % 8)
			w.PutByte(value)
		}
	}
}

func getDifference(r *wire.Reader, previous []byte) []byte {
	current := make([]byte, r.GetCount(maxSectionBytes))
	copy(current, previous)
	var mask byte
	for index := range current {
		if index%8 == 0 {
			mask = r.GetByte()
		}
		if mask&(1<<(index%8)) != 0 {
			current[index] = r.GetByte()
		}
	}
	return current
}

// Encode writes t with its times relative to stamp.
func (t *Table) Encode(w *wire.Writer, stamp wire.Time) {
	w.PutUvarint(uint64(len(t.items)))
	var previous, current [sectionCount]wire.Writer
	for _, i := range t.items {
		w.PutUint64(uint64(i.Feed))
		i.encode(&current, stamp)
		for index := range current {
			putDifference(w, previous[index].Bytes, current[index].Bytes)
			previous[index].Bytes = previous[index].Bytes[:0]
		}
		previous, current = current, previous
	}
}

// DecodeTable reads what Table.Encode wrote. stamp is the same instant in the reader's clock, and may be wrong by uncertainty.
func DecodeTable(r *wire.Reader, stamp wire.Time, uncertainty time.Duration) *Table {
	t := &Table{}
	var previous [sectionCount][]byte
	for range r.GetCount(MaxItemCount) {
		i := &Item{Feed: wire.FeedID(r.GetUint64())}
		var sections [sectionCount]wire.Reader
		for index := range sections {
			previous[index] = getDifference(r, previous[index])
			sections[index].Bytes = previous[index]
		}
		i.decode(&sections, stamp)
		i.Evidence.Widen(uncertainty)
		for index := range sections {
			if sections[index].HasFailed || (len(t.items) > 0 && i.Feed <= t.items[len(t.items)-1].Feed) {
				r.Fail()
				return &Table{}
			}
		}
		t.items = append(t.items, i)
	}
	return t
}

func (i *Item) listTimes() [5]*wire.Time {
	return [...]*wire.Time{&i.answeredAt, &i.readyAt, &i.dueAt, &i.changedAt, &i.Tree.At}
}

func (i *Item) encode(sections *[sectionCount]wire.Writer, stamp wire.Time) {
	w := &sections[0]
	i.Contract.Encode(w, false)
	w.PutString(i.Parameter)

	w = &sections[1]
	hasExcess := i.excess != ledger.ItemExcess{}
	w.PutUvarint(uint64(i.generation))
	w.PutUvarint(uint64(i.suspectLimit))
	w.PutFlags(i.NeedsContent, i.hasFailed, i.hasPaused, i.hasHistory, i.wasDivided, i.wasRejoined, hasExcess)
	w.PutByte(i.answerCount)
	w.PutUint32(i.requestID)
	w.PutUint64(uint64(i.Tree.Root))
	w.PutByte(i.Tree.Popularity)
	for _, t := range i.listTimes() {
		// Older times are all alike to the reader.
		w.PutDuration(max(*t-stamp, -2*limitWindow))
	}
	if w.PutUvarint(uint64(i.sizeLimit)); i.sizeLimit > 0 {
		w.PutDuration(max(i.dividedUntil-stamp, 0))
	}
	if hasExcess {
		i.excess.Encode(w)
	}

	if w = &sections[2]; i.known != nil {
		w.PutRaw(i.known.Hash[:hashPrefixBytes])
		for _, value := range [...]uint64{uint64(i.known.AsOf), uint64(i.known.PublishedAt), uint64(i.known.NextAt), i.known.Epoch, i.known.Revision, i.known.Version} {
			w.PutUvarint(value)
		}
	}
	i.Plan.Encode(&sections[3], stamp)
	i.Evidence.Encode(&sections[4], stamp)
	i.Ledger.EncodeItem(&sections[5], stamp)
}

func (i *Item) decode(sections *[sectionCount]wire.Reader, stamp wire.Time) {
	r := &sections[0]
	i.Contract.Decode(r)
	if i.Parameter = string(r.GetBytes()); len(i.Parameter) > record.MaxParameterBytes || i.Contract.Validate() != nil {
		r.Fail()
	}

	r = &sections[1]
	i.generation, i.suspectLimit = uint32(r.GetCount(math.MaxInt32)), uint16(r.GetCount(record.MaxBatchLimit))
	var hasExcess bool
	r.GetFlags(&i.NeedsContent, &i.hasFailed, &i.hasPaused, &i.hasHistory, &i.wasDivided, &i.wasRejoined, &hasExcess)
	i.answerCount, i.requestID = min(r.GetByte(), settledAnswerCount+1), r.GetUint32()
	i.Tree.Root, i.Tree.Popularity = wire.PeerID(r.GetUint64()), r.GetByte()
	for _, t := range i.listTimes() {
		*t = stamp + min(max(r.GetDuration(), -2*limitWindow), record.MaxContractDuration)
	}
	for _, t := range [...]*wire.Time{&i.answeredAt, &i.changedAt, &i.Tree.At} {
		*t = min(*t, stamp)
	}
	if i.sizeLimit = uint16(r.GetCount(record.MaxBatchLimit)); i.sizeLimit > 0 {
		i.dividedUntil = stamp + min(max(r.GetDuration(), 0), divisionLifetime)
	}
	if hasExcess {
		i.excess.Decode(r)
	}

	if r = &sections[2]; len(r.Bytes) > 0 {
		i.known = &record.Record{}
		copy(i.known.Hash[:], r.GetRaw(hashPrefixBytes))
		for _, t := range [...]*int64{&i.known.AsOf, &i.known.PublishedAt, &i.known.NextAt} {
			*t = int64(min(r.GetUvarint(), record.MaxUnixMilliseconds))
		}
		i.known.Epoch, i.known.Revision, i.known.Version = r.GetUvarint(), r.GetUvarint(), r.GetUvarint()
	}
	i.Plan.Decode(&sections[3], stamp)
	i.Evidence.Decode(&sections[4], stamp)
	i.Evidence.CheckedAt = min(i.Evidence.CheckedAt, stamp)
	i.Ledger.DecodeItem(&sections[5], stamp)
}
