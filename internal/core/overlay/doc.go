// Package overlay decides which tabs are routers, and which router is the next hop toward a key.
//
// Invariant: a router's next hop is strictly closer to the key than the router itself, so routes have no
// loops, and where every router has a link in each non-empty bucket they all end at the closest router.
// No load makes routers both invite leaves and step down.
package overlay
