package core

import (
	"encoding/binary"
	"math"
	"time"
)

// maxWireMilliseconds bounds decoded durations, so that sums of them cannot overflow.
const maxWireMilliseconds = 1 << 36

// writer appends the primitives of the wire format to bytes.
type writer struct{ bytes []byte }

func (w *writer) putByte(value byte)      { w.bytes = append(w.bytes, value) }
func (w *writer) putUint32(value uint32)  { w.bytes = binary.BigEndian.AppendUint32(w.bytes, value) }
func (w *writer) putUint64(value uint64)  { w.bytes = binary.BigEndian.AppendUint64(w.bytes, value) }
func (w *writer) putUvarint(value uint64) { w.bytes = binary.AppendUvarint(w.bytes, value) }
func (w *writer) putVarint(value int64)   { w.bytes = binary.AppendVarint(w.bytes, value) }
func (w *writer) putRaw(value []byte)     { w.bytes = append(w.bytes, value...) }
func (w *writer) putFloat(value float64)  { w.putUint32(math.Float32bits(float32(value))) }

func (w *writer) putDuration(value time.Duration) { w.putVarint(value.Milliseconds()) }

func (w *writer) putBytes(value []byte) {
	w.putUvarint(uint64(len(value)))
	w.putRaw(value)
}

func (w *writer) putString(value string) {
	w.putUvarint(uint64(len(value)))
	w.bytes = append(w.bytes, value...)
}

func (w *writer) putFlags(flags ...bool) {
	var packed byte
	for index, flag := range flags {
		if flag {
			packed |= 1 << index
		}
	}
	w.putByte(packed)
}

func (w *writer) putPeers(peers []PeerID) {
	w.putByte(byte(len(peers)))
	for _, peer := range peers {
		w.putUint64(uint64(peer))
	}
}

// reader consumes the primitives of the wire format. After malformed input it
// sets hasFailed and returns zero values, so callers check once at the end.
type reader struct {
	bytes     []byte
	hasFailed bool
}

func (r *reader) fail() { r.bytes, r.hasFailed = nil, true }

func (r *reader) getRaw(count int) []byte {
	if count > len(r.bytes) {
		r.fail()
		return nil
	}
	value := r.bytes[:count:count]
	r.bytes = r.bytes[count:]
	return value
}

func (r *reader) getByte() byte {
	if raw := r.getRaw(1); raw != nil {
		return raw[0]
	}
	return 0
}

func (r *reader) getUint32() uint32 {
	if raw := r.getRaw(4); raw != nil {
		return binary.BigEndian.Uint32(raw)
	}
	return 0
}

func (r *reader) getUint64() uint64 {
	if raw := r.getRaw(8); raw != nil {
		return binary.BigEndian.Uint64(raw)
	}
	return 0
}

func (r *reader) getUvarint() uint64 {
	value, size := binary.Uvarint(r.bytes)
	if size <= 0 {
		r.fail()
		return 0
	}
	r.bytes = r.bytes[size:]
	return value
}

func (r *reader) getVarint() int64 {
	value := r.getUvarint()
	return int64(value>>1) ^ -int64(value&1)
}

// getCount reads an unsigned integer that must not exceed limit.
func (r *reader) getCount(limit int) int {
	value := r.getUvarint()
	if value > uint64(limit) {
		r.fail()
		return 0
	}
	return int(value)
}

// getFloat reads a number that must be finite and not negative.
func (r *reader) getFloat() float64 {
	value := float64(math.Float32frombits(r.getUint32()))
	if !(value >= 0 && value <= math.MaxFloat32) {
		r.fail()
		return 0
	}
	return value
}

func (r *reader) getDuration() time.Duration {
	value := r.getVarint()
	if value < -maxWireMilliseconds || value > maxWireMilliseconds {
		r.fail()
		return 0
	}
	return time.Duration(value) * time.Millisecond
}

func (r *reader) getBytes() []byte { return r.getRaw(r.getCount(len(r.bytes))) }

func (r *reader) getFlags(flags ...*bool) {
	packed := r.getByte()
	for index, flag := range flags {
		*flag = packed&(1<<index) != 0
	}
}

func (r *reader) getPeers(limit int) []PeerID {
	count := int(r.getByte())
	if count > limit {
		r.fail()
		return nil
	}
	if count == 0 {
		return nil
	}
	peers := make([]PeerID, count, count+1)
	for index := range peers {
		peers[index] = PeerID(r.getUint64())
	}
	return peers
}
