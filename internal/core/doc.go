// Package core is the fetchmesh protocol as a state machine without I/O.
//
// A driver creates one Peer, passes it events through its Handle methods, and
// implements Host to carry out the effects. Every method takes the driver's
// monotonic time. After every call the driver reads Peer.NextDeadline and calls
// Peer.HandleTimer at that time.
//
// A Peer is not safe for concurrent use, and a Host method must not call back
// into the Peer: results are passed in by a later call. Given the same Options
// and the same calls, a Peer produces the same effects.
//
// The package is part of the WebAssembly build, so it does not import fmt,
// encoding/json, log/slog or net/http.
package core
