package wire

import (
	"encoding/binary"
	"math"
	"time"
)

// maxWireMilliseconds bounds decoded durations, so that sums of them cannot overflow.
const maxWireMilliseconds = 1 << 36

// Writer appends the primitives of the wire format to bytes.
type Writer struct{ Bytes []byte }

// PutByte writes one byte.
func (w *Writer) PutByte(value byte) { w.Bytes = append(w.Bytes, value) }

// PutUint32 writes value in big-endian order.
func (w *Writer) PutUint32(value uint32) { w.Bytes = binary.BigEndian.AppendUint32(w.Bytes, value) }

// PutUint64 writes value in big-endian order.
func (w *Writer) PutUint64(value uint64) { w.Bytes = binary.BigEndian.AppendUint64(w.Bytes, value) }

// PutUvarint writes value in 1 to 10 bytes.
func (w *Writer) PutUvarint(value uint64) { w.Bytes = binary.AppendUvarint(w.Bytes, value) }

// PutVarint writes value in 1 to 10 bytes.
func (w *Writer) PutVarint(value int64) { w.Bytes = binary.AppendVarint(w.Bytes, value) }

// PutRaw writes value without its length.
func (w *Writer) PutRaw(value []byte) { w.Bytes = append(w.Bytes, value...) }

// PutFloat writes value with single precision.
func (w *Writer) PutFloat(value float64) { w.PutUint32(math.Float32bits(float32(value))) }

// PutDuration writes value in whole milliseconds.
func (w *Writer) PutDuration(value time.Duration) { w.PutVarint(value.Milliseconds()) }

// PutBytes writes value after its length.
func (w *Writer) PutBytes(value []byte) {
	w.PutUvarint(uint64(len(value)))
	w.PutRaw(value)
}

// PutString writes value after its length.
func (w *Writer) PutString(value string) {
	w.PutUvarint(uint64(len(value)))
	w.Bytes = append(w.Bytes, value...)
}

// PutFlags writes up to 8 flags as one byte.
func (w *Writer) PutFlags(flags ...bool) {
	var packed byte
	for index, flag := range flags {
		if flag {
			packed |= 1 << index
		}
	}
	w.PutByte(packed)
}

// PutPeers writes up to 255 ids after their count.
func (w *Writer) PutPeers(peers []PeerID) {
	w.PutByte(byte(len(peers)))
	for _, peer := range peers {
		w.PutUint64(uint64(peer))
	}
}

// Reader consumes the primitives of the wire format. After malformed input it
// sets HasFailed and returns zero values, so callers check once at the end.
type Reader struct {
	Bytes     []byte
	HasFailed bool
}

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.Bytes, r.HasFailed = nil, true }

// GetRaw reads count bytes, which alias the input.
func (r *Reader) GetRaw(count int) []byte {
	if count > len(r.Bytes) {
		r.Fail()
		return nil
	}
	value := r.Bytes[:count:count]
	r.Bytes = r.Bytes[count:]
	return value
}

// GetByte reads what PutByte wrote.
func (r *Reader) GetByte() byte {
	if raw := r.GetRaw(1); raw != nil {
		return raw[0]
	}
	return 0
}

// GetUint32 reads what PutUint32 wrote.
func (r *Reader) GetUint32() uint32 {
	if raw := r.GetRaw(4); raw != nil {
		return binary.BigEndian.Uint32(raw)
	}
	return 0
}

// GetUint64 reads what PutUint64 wrote.
func (r *Reader) GetUint64() uint64 {
	if raw := r.GetRaw(8); raw != nil {
		return binary.BigEndian.Uint64(raw)
	}
	return 0
}

// GetUvarint reads what PutUvarint wrote.
func (r *Reader) GetUvarint() uint64 {
	value, size := binary.Uvarint(r.Bytes)
	if size <= 0 {
		r.Fail()
		return 0
	}
	r.Bytes = r.Bytes[size:]
	return value
}

// GetVarint reads what PutVarint wrote.
func (r *Reader) GetVarint() int64 {
	value := r.GetUvarint()
	return int64(value>>1) ^ -int64(value&1)
}

// GetCount reads an unsigned integer that must not exceed limit.
func (r *Reader) GetCount(limit int) int {
	value := r.GetUvarint()
	if value > uint64(limit) {
		r.Fail()
		return 0
	}
	return int(value)
}

// GetFloat reads a number that must be finite and not negative.
func (r *Reader) GetFloat() float64 {
	value := float64(math.Float32frombits(r.GetUint32()))
	if !(value >= 0 && value <= math.MaxFloat32) {
		r.Fail()
		return 0
	}
	return value
}

// GetDuration reads what PutDuration wrote.
func (r *Reader) GetDuration() time.Duration {
	value := r.GetVarint()
	if value < -maxWireMilliseconds || value > maxWireMilliseconds {
		r.Fail()
		return 0
	}
	return time.Duration(value) * time.Millisecond
}

// GetBytes reads what PutBytes wrote.
func (r *Reader) GetBytes() []byte { return r.GetRaw(r.GetCount(len(r.Bytes))) }

// GetFlags reads what PutFlags wrote.
func (r *Reader) GetFlags(flags ...*bool) {
	packed := r.GetByte()
	for index, flag := range flags {
		*flag = packed&(1<<index) != 0
	}
}

// GetPeers reads at most limit ids.
func (r *Reader) GetPeers(limit int) []PeerID {
	count := int(r.GetByte())
	if count > limit {
		r.Fail()
		return nil
	}
	if count == 0 {
		return nil
	}
	peers := make([]PeerID, count, count+1)
	for index := range peers {
		peers[index] = PeerID(r.GetUint64())
	}
	return peers
}
