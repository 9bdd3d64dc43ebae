// Package display decides which record of a watched feed the application sees, and with which status.
//
// Invariant: (epoch, version) never decreases from the stored one, which is never displayed itself, and a live value has an unexpired lease.
package display
