package main

import (
	"io"
	"os/exec"
	"slices"
	"testing"
	"time"
)

// audit-1. An io.Pipe has no buffer, so a write returns only when it has been read.
func TestClientOutputIsReadWhileTheFleetIsLocked(t *testing.T) {
	const lineCount = 1000
	f := &fleet{recorder: &recorder{}, holders: map[versionKey][]*process{}}
	reader, writer := io.Pipe()
	defer time.AfterFunc(time.Minute, func() { reader.Close() }).Stop()
	f.mutex.Lock()
	f.readers.Go(func() { f.readOutput(&process{command: &exec.Cmd{}, isKilled: true}, reader) })
	for range lineCount {
		if _, err := io.WriteString(writer, `{"event":"held","time":1,"feedId":"f","version":"1"}`+"\n"); err != nil {
			t.Fatalf("the output is not read while the fleet is locked: %v", err)
		}
	}
	writer.Close()
	f.mutex.Unlock()
	f.readers.Wait()
	if len(f.recorder.entries) != lineCount {
		t.Errorf("%d lines were recorded, expected %d", len(f.recorder.entries), lineCount)
	}
}

func TestTimeLimitOfAGetStartsAtTheClientsCall(t *testing.T) {
	for resultTime, expectedChecks := range map[float64][]string{40000: nil, 40001: {"retrieval"}} {
		delayCall := changeEntries("get_result", 2, 0, func(e *entry) { e.CalledAt, e.Time = 30000, resultTime })
		if actual := listFailedChecks(delayCall(buildValidRecord())); !slices.Equal(actual, expectedChecks) {
			t.Errorf("a call at 30000 with a result at %v fails %v, expected %v", resultTime, actual, expectedChecks)
		}
	}
}
