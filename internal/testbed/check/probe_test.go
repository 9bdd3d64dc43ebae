package check

import "testing"

func TestUnconfirmedProbeIsAViolationUnlessItHasTheSavedContent(t *testing.T) {
	savedHash, otherHash := computeHash(1), computeHash(2)
	for name, test := range map[string]struct {
		isByVersion bool
		seconds     float64
		unconfirmed []Hash
		expected    Violations
	}{
		"saved content":   {true, 13, []Hash{savedHash}, Violations{}},
		"late":            {true, 13.001, []Hash{savedHash}, Violations{SavedUnretrievable: 1}},
		"other content":   {true, 4, []Hash{otherHash}, Violations{SavedUnretrievable: 1, HashMismatch: 1}},
		"both contents":   {true, 4, []Hash{otherHash, savedHash}, Violations{HashMismatch: 1}},
		"a probe by hash": {false, 4, []Hash{savedHash}, Violations{SavedUnretrievable: 1}},
	} {
		report, trace := runEvents(60,
			editEvent(newEvent(2, KindSaved, 7, 1), func(e *Event) { e.Holders = []int{7, 8, 9} }),
			editEvent(newEvent(3, KindProbe, 1, 1), func(e *Event) { e.IsByVersion = test.isByVersion }),
			editEvent(newEvent(test.seconds, KindRetrieve, 1, 1), func(e *Event) { e.IsByVersion, e.Hash, e.Unconfirmed = test.isByVersion, Hash{}, test.unconfirmed }))
		replayed, err := checkTexts(trace)
		if err != nil {
			t.Fatal(err)
		}
		for _, r := range []*Report{report, replayed} {
			if r.Violations != test.expected || r.UnconfirmedProbes != 1 || r.RetrievalMilliseconds.P99 != 0 {
				t.Errorf("%s: got %+v, %d unconfirmed and a p99 by hash of %v; expected %+v, 1 and 0", name, r.Violations, r.UnconfirmedProbes, r.RetrievalMilliseconds.P99, test.expected)
			}
		}
	}
}

func TestSavedEventWithAnotherHashIsFalse(t *testing.T) {
	report, _ := runEvents(60, editEvent(newEvent(2, KindSaved, 7, 1), func(e *Event) { e.Holders, e.Hash = []int{7, 8, 9}, computeHash(2) }))
	if report.Violations != (Violations{FalseSaved: 1}) {
		t.Errorf("got %+v, expected 1 false_saved", report.Violations)
	}
}
