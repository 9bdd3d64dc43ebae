// Package record defines a feed's identity and its signed versions.
//
// Invariant: a Record returned by Verify or VerifyProof has a valid signature for its feed and,
// if it has content, that content matches its hash. Compare is a total order, in which
// each response that History.Judge accepts is at or after the known record. No record is final:
// responses that keep contradicting it start a new epoch, and a lagging replica never does.
//
// # Verdicts
//
// docs/protocol.md has the main cases of History.Judge. The others are:
//   - A jump is jumpFactor times the usual growth, or beyond Contract.MaxVersionsPerSecond. A second device must fetch it, or a lone tab twice.
//   - In a feed with reorgs, a content with an earlier publish time needs a second request. It needs contradictionCount in a row over
//     ContradictionTime if the feed has already replaced it, or the version is the first of its epoch. A replaced content without a publish time
//     needs as many only if its replacement has had them.
//   - Without times, a version of the last maxReplicaLag is lagging, at the feed's rate or else at that of the responses themselves.
//   - A lower version starts an epoch without advancing if the known one is magnitudeFactor times higher and has no history.
//   - A fetcher that overrules the provider's times, or returns to a content that it replaced ContradictionTime or more ago, raises the epoch.
//
// Two responses agree if their versions differ by no more than the feed can have grown between them. A sustained run is accepted even if they do not,
// because a new numbering can grow faster. A long poll names no version while one is held back: the provider might otherwise hold the request until a
// new numbering reached the old. A held response counts toward the limit of the version that it returned.
package record
