package schedule

import (
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
)

func TestEachRecoveryResumesAFeedUnlessItFailsAlone(t *testing.T) {
	for _, renewsResume := range []bool{false, true} {
		var plan Plan
		var l ledger.Ledger
		failure := Failure{At: testStart, Share: 1, RenewsResume: renewsResume}
		if plan.ObserveFailure(&l, failure); !plan.ResumeAfterFailure(testStart + second) {
			t.Fatal("the first recovery did not resume the feed")
		}
		plan.ObserveFailure(&l, failure)
		if isResumed := plan.ResumeAfterFailure(testStart + second); isResumed != renewsResume {
			t.Errorf("the second ResumeAfterFailure returned %v after a failure with RenewsResume %v", isResumed, renewsResume)
		}
	}
}

func TestCancelResumeRestoresOnlyAnUnusedResume(t *testing.T) {
	for _, hasRequested := range []bool{false, true} {
		var plan Plan
		var l ledger.Ledger
		plan.ObserveFailure(&l, Failure{At: testStart, Share: 1})
		plan.ResumeAfterFailure(testStart + second)
		if l.Resume(); hasRequested {
			l.AddRequest(1, testStart+second, 1)
		}
		plan.CancelResume(&l)
		if isResumed := plan.ResumeAfterFailure(testStart + 2*second); isResumed == hasRequested {
			t.Errorf("ResumeAfterFailure returned %v after CancelResume, with hasRequested %v", isResumed, hasRequested)
		}
	}
}
