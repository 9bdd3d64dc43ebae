package wire

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
)

func TestAnnounceHasTheProtocolsIdentifiers(t *testing.T) {
	var message struct {
		InfoHash string `json:"info_hash"`
		PeerID   string `json:"peer_id"`
		Offers   []struct {
			OfferID string `json:"offer_id"`
			Offer   struct{ Type, SDP string }
		}
	}
	err := json.Unmarshal(NewCodec(`"quoted"`, 1).EncodeAnnounce([]driver.Signal{{OfferID: 2, Payload: []byte("\"\r\n")}}), &message)
	if err != nil || len(message.InfoHash) != 20 || len(message.PeerID) != 20 || len(message.Offers[0].OfferID) != 20 || message.Offers[0].Offer.Type != "offer" {
		t.Errorf("got %+v, error %v", message, err)
	}
}

func TestDecodeIgnoresWhatIsNotForThisPeer(t *testing.T) {
	sender, recipient := NewCodec("production", 1<<63), NewCodec("production", 2)
	answer := string(sender.EncodeAnswer(driver.Signal{Peer: 2, OfferID: 7, Payload: []byte{0, 255, 1}}))
	expected := Message{Kind: KindAnswer, Signal: driver.Signal{Peer: 1 << 63, OfferID: 7, Payload: []byte{0, 255, 1}}}
	if got := recipient.Decode([]byte(answer)); !reflect.DeepEqual(got, expected) {
		t.Fatalf("got %+v, expected %+v", got, expected)
	}
	for name, got := range map[string]Message{
		"other namespace": NewCodec("staging", 2).Decode([]byte(answer)),
		"own message":     sender.Decode([]byte(answer)),
		"foreign client":  recipient.Decode([]byte(strings.Replace(answer, "-FM-8", "-WW-8", 1))),
		"zero peer id":    recipient.Decode([]byte(strings.Replace(answer, "-FM-8", "-FM-0", 1))),
		"plain SDP":       recipient.Decode([]byte(strings.Replace(answer, "AP8B", "v=0", 1))),
		"oversized":       recipient.Decode(sender.EncodeAnswer(driver.Signal{Peer: 2, Payload: make([]byte, driver.MaxDescriptionBytes+2)})),
		"truncated":       recipient.Decode([]byte(answer[:len(answer)-5])),
		"negative count":  recipient.Decode(sender.encodeMessage(`"complete":-1,"incomplete":3`)),
	} {
		if got.Kind != KindIgnored {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}
