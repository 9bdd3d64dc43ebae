// Package fetch elects the peer that requests each version, makes that request, and publishes its result.
//
// Invariant: it alone calls Host.Fetch, after it has announced the request and the ledger has allowed it.
package fetch
