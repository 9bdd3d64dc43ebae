// Package streaming decides which member of a group holds its connection to the provider (Term), which feeds it may name (Permit, Registry),
// when the deployment's cap closes it (Pace), and when its feeds are published or requested again (Connection). It knows no peer, and does no I/O.
//
// Invariants:
//   - A member opens a connection only after the holder's heartbeats have ended or asked for it, and after every
//     member with a lower rank has had one step. Of two holders that hear each other, exactly one keeps its connection.
//   - The connections that one Registry has granted for a version, and those to which they can delegate, are within the limit of a version.
//   - Item.Result is what the provider has sent. Only lease.Stream dates it, and no heartbeat confirms it after a failure or in a signed source.
package streaming
