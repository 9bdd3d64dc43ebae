package core

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"strconv"
	"time"
)

// Timing is what a source declares about its publish times.
type Timing uint8

// The timing modes.
const (
	// TimingNone declares only Contract.MinInterval and Contract.MaxInterval.
	TimingNone Timing = iota
	// TimingDeclared publishes every Contract.Period, late by up to Contract.Jitter.
	TimingDeclared
	// TimingHint gives the next publish time in each response.
	TimingHint
	// TimingLongPoll holds a request until the next version, with heartbeats.
	TimingLongPoll
	// TimingSampled is read once per Contract.Period; each sample counts as an update.
	TimingSampled
)

// Contract is what a source declares about its versions. Freshness is derived
// from it, so a provider that publishes earlier than declared weakens that
// promise. Durations are whole milliseconds.
type Contract struct {
	Timing Timing
	Period time.Duration
	Jitter time.Duration
	// MinInterval and MaxInterval bound the time between versions. Zero means unknown.
	MinInterval time.Duration
	MaxInterval time.Duration
	// IsUnversioned means that responses have no version: the version is then
	// the time, in Unix milliseconds, at which changed content was fetched.
	IsUnversioned bool
	// HasReorgs means that one version may have different contents over time.
	HasReorgs bool
	// MaxVersionsPerSecond bounds how fast the version number grows; without a
	// provider signature, a version beyond it is rejected. Zero means no bound.
	MaxVersionsPerSecond uint64
}

// Descriptor is the public identity of a feed. Its hash is the FeedID, so any
// relay or holder can verify and schedule a feed that it has no configuration for.
type Descriptor struct {
	// Source is the source's key, such as "prices/v1".
	Source string
	// Name identifies the feed within Source. A provider's signature covers it.
	Name string
	// Provider names the account that is billed. Feeds with the same Provider
	// share one request budget and one clock.
	Provider string
	// PublicKey is the provider's Ed25519 key. Empty means trustPeers.
	PublicKey []byte
	Contract  Contract
}

const (
	maxLabelBytes       = 256
	maxContractDuration = 24 * time.Hour
)

// Validate returns an error that names the first field that is out of range.
func (d *Descriptor) Validate() error {
	c := &d.Contract
	for _, label := range [...][2]string{{"Source", d.Source}, {"Name", d.Name}, {"Provider", d.Provider}} {
		if len(label[1]) > maxLabelBytes {
			return errors.New(label[0] + " has " + strconv.Itoa(len(label[1])) + " bytes, expected at most 256")
		}
	}
	for index, duration := range c.listDurations() {
		if *duration < 0 || *duration > maxContractDuration || *duration%time.Millisecond != 0 {
			name := [...]string{"Period", "Jitter", "MinInterval", "MaxInterval"}[index]
			return errors.New(name + " is " + duration.String() + ", expected whole milliseconds from 0s to 24h")
		}
	}
	switch {
	case len(d.PublicKey) != 0 && len(d.PublicKey) != ed25519.PublicKeySize:
		return errors.New("PublicKey has " + strconv.Itoa(len(d.PublicKey)) + " bytes, expected 32")
	case len(d.PublicKey) != 0 && (c.IsUnversioned || c.HasReorgs):
		return errors.New("a source with a PublicKey must have one content per provider version")
	case c.Timing > TimingSampled:
		return errors.New("unknown Timing " + strconv.Itoa(int(c.Timing)))
	case (c.Timing == TimingDeclared || c.Timing == TimingSampled) && c.Period < 100*time.Millisecond:
		return errors.New("invalid Period " + c.Period.String() + ", expected at least 100ms")
	case c.MaxInterval != 0 && c.MaxInterval < c.MinInterval:
		return errors.New("MaxInterval is " + c.MaxInterval.String() + ", expected at least MinInterval " + c.MinInterval.String())
	}
	return nil
}

// ComputeID returns the id of the feed in namespace.
func (d *Descriptor) ComputeID(namespace string) FeedID {
	var w writer
	w.putString("fetchmesh feed 1")
	w.putString(namespace)
	d.encode(&w)
	sum := sha256.Sum256(w.bytes)
	return FeedID(binary.BigEndian.Uint64(sum[:]))
}

func (c *Contract) listDurations() [4]*time.Duration {
	return [...]*time.Duration{&c.Period, &c.Jitter, &c.MinInterval, &c.MaxInterval}
}

func (d *Descriptor) isSigned() bool { return len(d.PublicKey) != 0 }

func (d *Descriptor) encode(w *writer) {
	w.putString(d.Source)
	w.putString(d.Name)
	w.putString(d.Provider)
	w.putBytes(d.PublicKey)
	w.putByte(byte(d.Contract.Timing))
	for _, duration := range d.Contract.listDurations() {
		w.putDuration(*duration)
	}
	w.putFlags(d.Contract.IsUnversioned, d.Contract.HasReorgs)
	w.putUvarint(d.Contract.MaxVersionsPerSecond)
}

// decodeDescriptor returns a descriptor that shares no memory with encoded, or nil.
func decodeDescriptor(encoded []byte) *Descriptor {
	r := reader{bytes: encoded}
	d := &Descriptor{Source: string(r.getBytes()), Name: string(r.getBytes()), Provider: string(r.getBytes())}
	d.PublicKey = append(d.PublicKey, r.getBytes()...)
	d.Contract.Timing = Timing(r.getByte())
	for _, duration := range d.Contract.listDurations() {
		*duration = r.getDuration()
	}
	r.getFlags(&d.Contract.IsUnversioned, &d.Contract.HasReorgs)
	d.Contract.MaxVersionsPerSecond = r.getUvarint()
	if r.hasFailed || d.Validate() != nil {
		return nil
	}
	return d
}
