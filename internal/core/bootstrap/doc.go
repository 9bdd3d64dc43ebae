// Package bootstrap holds the rules of first contact: the connection to the tracker, the attempts
// to join through it, the founding of a mesh, and the routers that stay there so that meshes merge.
//
// Invariant: every wait ends. A connection that does not open or does not reply times out, each
// retry is due within a bounded backoff, and among tabs that no router lets in, about one per attempt founds a mesh.
package bootstrap
