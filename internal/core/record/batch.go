package record

import (
	"errors"
	"strconv"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/proof"
)

const (
	// MaxBatchLimit is the highest Batch.Limit.
	MaxBatchLimit = 1000
	// MaxParameterBytes is the size limit of Batch.Parameter.
	MaxParameterBytes = 512
)

// Stream says whether a source pushes its versions over a connection, and how that gains a feed.
type Stream uint8

// The kinds of stream.
const (
	// StreamNone is a source that answers requests.
	StreamNone Stream = iota
	// StreamFixed needs a new connection for another list of feeds.
	StreamFixed
	// StreamExtensible can subscribe an open connection to further feeds.
	StreamExtensible
)

// Batch declares that one request can name several feeds. Feeds share requests if their
// descriptors agree in Source, Provider, PublicKey, Proof, Endpoint, Batch.Limit and the kind of their timing.
type Batch struct {
	// Limit is the number of feeds that one request may name: 2 to MaxBatchLimit, or zero for a source without batches.
	Limit int
	// Parameter is what another peer's declaration needs to request the feed. It may be any bytes. Empty means Descriptor.Name.
	Parameter string
	// GroupLevel is zero in a feed's descriptor. The core sets it in the descriptors that it derives for groups of feeds.
	GroupLevel uint8
	// Stream makes a request a connection that carries its feeds. Limit may then be 1.
	Stream Stream
}

// IsStreamed reports whether d describes a feed, or a group of feeds, whose versions arrive over a connection.
func (d *Descriptor) IsStreamed() bool { return d.Batch.Stream != StreamNone }

// IsBatched reports whether d describes a feed that is requested in batches.
func (d *Descriptor) IsBatched() bool { return d.Batch.Limit != 0 && d.Batch.GroupLevel == 0 }

// GetRequestLimit returns Batch.Limit, or the most feeds that an oracle's update can have if that is less.
func (d *Descriptor) GetRequestLimit() int {
	if d.Proof != nil && !d.Proof.IsProxy() {
		return min(d.Batch.Limit, proof.MaxUpdateFeedCount)
	}
	return d.Batch.Limit
}

// GetParameter returns the parameter that names d's feed in a batch.
func (d *Descriptor) GetParameter() string {
	if d.Batch.Parameter == "" {
		return d.Name
	}
	return d.Batch.Parameter
}

func (b *Batch) validate(contract *Contract) error {
	switch {
	case *b == Batch{}:
	case b.Stream > StreamExtensible:
		return errors.New("unknown Batch.Stream " + strconv.Itoa(int(b.Stream)))
	case b.Limit < 1 || (b.Limit < 2 && b.Stream == StreamNone) || b.Limit > MaxBatchLimit:
		return errors.New("Batch.Limit is " + strconv.Itoa(b.Limit) + ", expected 2 to 1000")
	case len(b.Parameter) > MaxParameterBytes:
		return errors.New("Batch.Parameter has " + strconv.Itoa(len(b.Parameter)) + " bytes, expected at most 512")
	case contract.Timing == TimingLongPoll:
		return errors.New("a source with long polls cannot have batches")
	}
	return nil
}

// encode writes nothing for the zero value, so the ids and stored descriptors of unbatched feeds do not depend on it.
func (b *Batch) encode(w *wire.Writer) {
	if b.Limit != 0 {
		w.PutUvarint(uint64(b.Limit))
		w.PutString(b.Parameter)
		w.PutByte(b.GroupLevel)
	}
	if b.Stream != StreamNone {
		w.PutByte(byte(b.Stream))
	}
}

func (b *Batch) decode(r *wire.Reader) {
	if len(r.Bytes) > 0 {
		*b = Batch{Limit: r.GetCount(MaxBatchLimit), Parameter: string(r.GetBytes()), GroupLevel: r.GetByte()}
	}
	if len(r.Bytes) > 0 {
		b.Stream = Stream(r.GetByte())
	}
}
