package node

import (
	"testing"
	"time"
)

// A killed process keeps its lock until its pending sync has ended.
func TestStartWaitsForTheLockOfAnExitingProcess(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	exiting, err := openStore(directory)
	requireSuccess(t, err)
	closed := make(chan error, 1)
	time.AfterFunc(2*time.Second, func() { closed <- exiting.close() })
	restarted, err := openStore(directory)
	requireSuccess(t, <-closed)
	requireSuccess(t, err)
	requireSuccess(t, restarted.close())
}
