package tree

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

func encodeListings(listings Listings) []byte {
	var w wire.Writer
	for _, l := range listings {
		l.Encode(&w)
	}
	return w.Bytes
}

func TestLongestFeedListFitsInThreePacketsAndDecodes(t *testing.T) {
	listings := make(Listings, MaxListingCount)
	for index := range listings {
		listings[index] = Listing{Prefix: uint32(index), Branch: uint8(index), OffersSlot: index%2 == 0, OffersStandby: index%3 == 0}
		listings[index].SetSlot(time.Duration(index) * time.Second)
	}
	encoded := encodeListings(listings)
	decoded := DecodeListings(&wire.Reader{Bytes: encoded})
	if len(encoded) > 3*(wire.MaxPacketBytes-32) || !slices.Equal(decoded, listings) {
		t.Fatalf("%d entries take %d bytes and decode to %d, expected three packets and the same entries", len(listings), len(encoded), len(decoded))
	}
	if found := decoded.Find(5<<32 | 99); found == nil || found.GetSlot() != 5*time.Second || decoded.Find(MaxListingCount<<32) != nil {
		t.Errorf("Find returned %v for prefix 5, expected a slot of 5 s, and nil for an absent prefix", found)
	}
	for name, invalid := range map[string][]byte{"truncated": encoded[:len(encoded)-1], "too long": encodeListings(append(listings, Listing{}))} {
		if decoded := DecodeListings(&wire.Reader{Bytes: invalid}); decoded != nil {
			t.Errorf("a %s list decodes to %d entries, expected nil", name, len(decoded))
		}
	}
}

func TestIncrementReplacesEntriesAndCannotExceedTheLimit(t *testing.T) {
	listings := Listings(nil).Merge(Listings{{Prefix: 7}, {Prefix: 3}}).Merge(Listings{{Prefix: 7, OffersSlot: true}, {Prefix: 5}})
	if expected := (Listings{{Prefix: 3}, {Prefix: 5}, {Prefix: 7, OffersSlot: true}}); !slices.Equal(listings, expected) {
		t.Errorf("the merged list is %v, expected %v", listings, expected)
	}
	for prefix := range uint32(2 * MaxListingCount) {
		listings = listings.Merge(Listings{{Prefix: prefix}})
	}
	if len(listings) != MaxListingCount {
		t.Errorf("increments have grown the list to %d entries, expected %d", len(listings), MaxListingCount)
	}
}
