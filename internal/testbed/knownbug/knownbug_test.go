package knownbug

import "testing"

func TestFailureIsExpected(t *testing.T) {
	ExpectFailure(t, "example-1", "got 1, expected 2", func(t *testing.T) { t.Fatal("got 1, expected 2") })
}

func TestPanicInSubtestIsExpected(t *testing.T) {
	t.Run("seed (1)", func(t *testing.T) {
		ExpectFailure(t, "example-2", "panic: invalid index", func(*testing.T) { panic("invalid index") })
	})
}
