package network

import "github.com/fetchmesh/fetchmesh/internal/core/wire"

// A closing peer repeats no packet, its window can hold back its resignations, and its MsgBye can overtake them. A member whose
// resignation is lost stays on the shortlist, and costs every watcher a step. So the MsgBye itself carries them.

// encodeLastClaims returns the body of a MsgBye: if the peer is closing, as many of the claims that l has not acknowledged as fit.
func (p *Protocol) encodeLastClaims(l *Link) []byte {
	var w wire.Writer
	if p.IsClosed {
		p.Transport.Reclaim(&l.Link, func(kind wire.MessageType, body []byte) bool {
			if size := len(w.Bytes); kind == wire.MsgClaim {
				if w.PutBytes(body); len(w.Bytes) > MaxBodyBytes {
					w.Bytes = w.Bytes[:size]
				}
			}
			return false
		})
	}
	return w.Bytes
}

// dispatchLastClaims handles the body of a MsgBye that has arrived over l.
func (p *Protocol) dispatchLastClaims(l *Link, body []byte) {
	for r := (wire.Reader{Bytes: body}); len(r.Bytes) > 0 && !r.HasFailed && l.State == LinkReady; {
		p.handler.DispatchMessage(l, wire.MsgClaim, r.GetBytes())
	}
}
