// Package record defines a feed's identity and its signed versions.
//
// Invariant: a Record returned by Verify or VerifyProof has a valid signature for its feed and,
// if it has content, that content matches its hash. Compare is a total order, in which
// each response that History.Judge accepts is at or after the known record. No record is final:
// responses that keep contradicting it start a new epoch, and a lagging replica never does.
package record
