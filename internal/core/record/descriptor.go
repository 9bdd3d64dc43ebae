package record

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"strconv"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/proof"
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
	// MaxLag bounds how far a response without AsOf is behind, if HasMaxLag.
	MaxLag    time.Duration
	HasMaxLag bool
	// PublishDelay is the least time by which the provider's times precede what they describe: a response cannot show
	// a version before its PublishedAt, AsOf or NextAt plus PublishDelay. Jitter comes on top of it.
	PublishDelay time.Duration
	// HasSlotTimes means that PublishedAt is the start of the version's period, and includes no Jitter. It applies to TimingDeclared.
	HasSlotTimes bool
	// AreSlotTimesImplied means that HasSlotTimes follows from the kind of the source. The feed id then covers neither field,
	// so a peer takes both from its own declaration. It needs HasReorgs, and no signed source has it.
	AreSlotTimesImplied bool
	// IsUnversioned means that responses have no version: the version is then
	// the time, in Unix milliseconds, at which changed content was fetched.
	IsUnversioned bool
	// HasReorgs means that one version may have different contents over time.
	HasReorgs bool
	// MaxVersionsPerSecond bounds how fast the version number grows; a version
	// beyond it is held back until a second request returns it. Zero means no bound.
	MaxVersionsPerSecond uint64
	// Proxied is zero unless this peer has declared the source, with a signing proxy.
	Proxied ProxiedTerms
}

// ProxiedTerms is the part of a proxied source's contract that neither its feed ids nor its encoding cover. So are Contract.MaxLag and HasMaxLag.
// A peer takes all of them from its own declaration, so no relay can change them.
type ProxiedTerms struct {
	// BlockTime is the interval of a chain's blocks, or zero.
	BlockTime time.Duration
	IsSet     bool
	// IsDelayed means that the source asks for versions long after their publish times.
	IsDelayed bool
	// HasSampleVersions means that the provider gives neither a version nor a publish time. The proxy signs the time of the sample as both.
	HasSampleVersions bool
}

// AdoptProxiedTerms copies the fields that are not encoded from declared, which is this peer's contract for the same source.
func (c *Contract) AdoptProxiedTerms(declared *Contract) {
	if c.Proxied = declared.Proxied; c.Proxied.IsSet {
		c.MaxLag, c.HasMaxLag = declared.MaxLag, declared.HasMaxLag
	}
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
	// PublicKey is the provider's Ed25519 key. Without it and Proof, the feed trusts peers.
	PublicKey []byte
	// Proof is set if the provider signs in a scheme of its own, or a signing proxy signs for it.
	Proof    *proof.Policy
	Contract Contract
	// Endpoint is a hash of everything else that decides the provider's answer, so that
	// peers that would get different answers do not share a feed.
	Endpoint [EndpointBytes]byte
	// Batch is zero unless one request can name several feeds of the source.
	Batch Batch
}

// EndpointBytes is the size of Descriptor.Endpoint.
const EndpointBytes = 12

const (
	maxLabelBytes = 256
	// MaxContractDuration is the limit of each duration in a Contract.
	MaxContractDuration = 24 * time.Hour
)

// Validate returns an error that names the first field that is out of range.
func (d *Descriptor) Validate() error {
	c := &d.Contract
	for _, label := range [...][2]string{{"Source", d.Source}, {"Name", d.Name}, {"Provider", d.Provider}} {
		if len(label[1]) > maxLabelBytes {
			return errors.New(label[0] + " has " + strconv.Itoa(len(label[1])) + " bytes, expected at most 256")
		}
	}
	if err := c.Validate(); err != nil {
		return err
	}
	switch {
	case len(d.PublicKey) != 0 && len(d.PublicKey) != ed25519.PublicKeySize:
		return errors.New("PublicKey has " + strconv.Itoa(len(d.PublicKey)) + " bytes, expected 32")
	case len(d.PublicKey) != 0 && d.Proof != nil:
		return errors.New("both PublicKey and Proof are set")
	case d.IsSigned() && c.AreSlotTimesImplied:
		return errors.New("AreSlotTimesImplied is set in a signed source, expected the feed id to cover its whole contract")
	case d.IsSigned() && (c.IsUnversioned || c.HasReorgs && !d.Proof.IsProxy()):
		return errors.New("a signed source must have one content per provider version")
	}
	return d.Batch.validate(c)
}

// Validate returns an error that names the first field that is out of range.
func (c *Contract) Validate() error {
	for index, duration := range c.listDurations() {
		if *duration < 0 || *duration > MaxContractDuration || *duration%time.Millisecond != 0 {
			name := [...]string{"Period", "Jitter", "MinInterval", "MaxInterval"}[index]
			return errors.New(name + " is " + duration.String() + ", expected whole milliseconds from 0s to 24h")
		}
	}
	switch {
	case c.PublishDelay < 0 || c.PublishDelay > MaxContractDuration || c.PublishDelay%time.Millisecond != 0:
		return errors.New("PublishDelay is " + c.PublishDelay.String() + ", expected whole milliseconds from 0s to 24h")
	case c.HasSlotTimes && c.Timing != TimingDeclared:
		return errors.New("HasSlotTimes is set with Timing " + strconv.Itoa(int(c.Timing)) + ", expected TimingDeclared")
	case c.AreSlotTimesImplied && (!c.HasSlotTimes || !c.HasReorgs):
		return errors.New("AreSlotTimesImplied is set, expected HasSlotTimes and HasReorgs too")
	case c.Timing > TimingSampled:
		return errors.New("unknown Timing " + strconv.Itoa(int(c.Timing)))
	case (c.Timing == TimingDeclared || c.Timing == TimingSampled) && c.Period < 100*time.Millisecond:
		return errors.New("invalid Period " + c.Period.String() + ", expected at least 100ms")
	case c.MaxLag < 0 || c.MaxLag > MaxContractDuration || c.MaxLag%time.Millisecond != 0 || (c.MaxLag != 0 && !c.HasMaxLag):
		return errors.New("MaxLag is " + c.MaxLag.String() + ", expected HasMaxLag and whole milliseconds from 0s to 24h")
	case c.MaxInterval != 0 && c.MaxInterval < c.MinInterval:
		return errors.New("MaxInterval is " + c.MaxInterval.String() + ", expected at least MinInterval " + c.MinInterval.String())
	}
	return nil
}

// ComputeID returns the id of the feed in namespace.
func (d *Descriptor) ComputeID(namespace string) wire.FeedID {
	return computeID("fetchmesh feed 2", namespace, d.omitImpliedFields().Encode)
}

// ComputeFormat1ID returns the id under which release 0.1.0 stored the feed's last value.
func (d *Descriptor) ComputeFormat1ID(namespace string) wire.FeedID {
	return computeID("fetchmesh feed 1", namespace, d.omitImpliedFields().encodeFormat1)
}

// omitImpliedFields returns d with only the fields that its id covers.
func (d *Descriptor) omitImpliedFields() *Descriptor {
	if !d.Contract.AreSlotTimesImplied {
		return d
	}
	declared := *d
	declared.Contract.HasSlotTimes, declared.Contract.AreSlotTimesImplied = false, false
	return &declared
}

func computeID(domain, namespace string, encode func(*wire.Writer)) wire.FeedID {
	var w wire.Writer
	w.PutString(domain)
	w.PutString(namespace)
	encode(&w)
	sum := sha256.Sum256(w.Bytes)
	return wire.FeedID(binary.BigEndian.Uint64(sum[:]))
}

func (c *Contract) listDurations() [4]*time.Duration {
	return [...]*time.Duration{&c.Period, &c.Jitter, &c.MinInterval, &c.MaxInterval}
}

// IsSigned reports whether the provider signs the feed's records.
func (d *Descriptor) IsSigned() bool { return len(d.PublicKey) != 0 || d.Proof != nil }

// EncodeTrust returns bytes that differ between descriptors that accept different signers. They are empty under trustPeers.
func (d *Descriptor) EncodeTrust() []byte {
	if d.Proof == nil {
		return d.PublicKey
	}
	var w wire.Writer
	d.Proof.Encode(&w)
	return w.Bytes
}

// Encode writes the wire and storage form of d.
func (d *Descriptor) Encode(w *wire.Writer) {
	d.encodeFormat1(w)
	w.PutRaw(d.Endpoint[:])
	d.Batch.encode(w)
}

func (d *Descriptor) encodeFormat1(w *wire.Writer) {
	w.PutString(d.Source)
	w.PutString(d.Name)
	w.PutString(d.Provider)
	w.PutBytes(d.PublicKey)
	if d.Contract.Encode(w, d.Proof != nil); d.Proof != nil {
		d.Proof.Encode(w)
	}
}

// Encode writes the wire and storage form of c. hasProof shares its byte of flags.
func (c *Contract) Encode(w *wire.Writer, hasProof bool) {
	w.PutByte(byte(c.Timing))
	for _, duration := range c.listDurations() {
		w.PutDuration(*duration)
	}
	hasMaxLag := c.HasMaxLag && !c.Proxied.IsSet
	w.PutFlags(c.IsUnversioned, c.HasReorgs, hasProof, hasMaxLag, c.PublishDelay != 0, c.HasSlotTimes, c.AreSlotTimesImplied)
	if w.PutUvarint(c.MaxVersionsPerSecond); hasMaxLag {
		w.PutDuration(c.MaxLag)
	}
	if c.PublishDelay != 0 {
		w.PutDuration(c.PublishDelay)
	}
}

// Decode reads what Encode wrote, without validating it.
func (c *Contract) Decode(r *wire.Reader) (hasProof bool) {
	c.Timing, c.Proxied = Timing(r.GetByte()), ProxiedTerms{}
	for _, duration := range c.listDurations() {
		*duration = r.GetDuration()
	}
	var hasPublishDelay bool
	r.GetFlags(&c.IsUnversioned, &c.HasReorgs, &hasProof, &c.HasMaxLag, &hasPublishDelay, &c.HasSlotTimes, &c.AreSlotTimesImplied)
	if c.MaxVersionsPerSecond, c.MaxLag = r.GetUvarint(), 0; c.HasMaxLag {
		c.MaxLag = r.GetDuration()
	}
	if c.PublishDelay = 0; hasPublishDelay {
		c.PublishDelay = r.GetDuration()
	}
	return hasProof
}

// DecodeDescriptor returns a descriptor that shares no memory with encoded, or nil.
func DecodeDescriptor(encoded []byte) *Descriptor {
	r := wire.Reader{Bytes: encoded}
	d := &Descriptor{Source: string(r.GetBytes()), Name: string(r.GetBytes()), Provider: string(r.GetBytes())}
	d.PublicKey = append(d.PublicKey, r.GetBytes()...)
	if d.Contract.Decode(&r) {
		d.Proof = proof.DecodePolicy(&r)
	}
	copy(d.Endpoint[:], r.GetRaw(EndpointBytes))
	d.Batch.decode(&r)
	if r.HasFailed || d.Validate() != nil {
		return nil
	}
	return d
}
