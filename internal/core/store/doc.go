// Package store keeps the versions that one peer holds for the mesh, and decides what its storage must contain.
// Each content of a version is an entry of its own, and none replaces another.
//
// Invariant: a version is reported durable only after a write that contains it
// has completed. From then on it stays in memory and in storage, across any
// number of restarts, until one of these happens:
//
//   - a later publication has been known for the retention, measured on monotonic clocks only: see retention.go, latest_candidates.go and surplus.go;
//   - its feed is idle and another needs the room: see capacity.go.
package store
