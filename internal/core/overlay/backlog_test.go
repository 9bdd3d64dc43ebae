package overlay

import "testing"

func TestBacklogPredictsMoreTabsOnlyWhileTheCrowdGrows(t *testing.T) {
	var backlog Backlog
	count := 1000.0
	for range 10 {
		count *= 1.26
		backlog.AddSample(int(count))
	}
	if predicted := backlog.PredictCount(); predicted < 2*count {
		t.Errorf("%.0f tabs are predicted for a growing crowd of %.0f, expected at least twice as many", predicted, count)
	}
	for range 10 {
		backlog.AddSample(int(count))
	}
	if predicted := backlog.PredictCount(); predicted > count {
		t.Errorf("%.0f tabs are predicted for a steady crowd of %.0f, expected at most as many", predicted, count)
	}
	if backlog.AddSample(0); backlog.PredictCount() != 0 {
		t.Errorf("%.0f tabs are predicted without a crowd, expected 0", backlog.PredictCount())
	}
}
