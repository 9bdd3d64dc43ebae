// Package store keeps the versions that one peer holds for the mesh, and decides what its storage must contain.
//
// Invariant: a version is reported durable only after a write that contains it
// has completed. From then on it stays in memory and in storage, across any
// number of restarts, until one of these happens:
//
//   - a later version has been known for the retention, measured on monotonic clocks only;
//   - a record of the same version and epoch that was served later replaces it, in storage by the same atomic write;
//   - it is the oldest version of a feed over MaxVersionCount, or its feed is idle and another needs the room: see capacity.go.
package store
