package swarm

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"runtime"
	"time"

	hdrhistogram "github.com/HdrHistogram/hdrhistogram-go"

	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
)

const (
	uploadTimeout       = 10 * time.Second
	uploadRetryInterval = 250 * time.Millisecond
	// maxErrorBytes bounds the text of the collector's refusal.
	maxErrorBytes = 1024
	// logInterval is the time between two progress lines of a host.
	logInterval = 10 * time.Second
)

// errRefused marks a checkpoint that the collector will never accept.
var errRefused = errors.New("host 0 refused the results")

// reportResults sends checkpoints until the collector has the final one. They
// queue while host 0 is unreachable, so a partition that heals loses nothing.
func (h *host) reportResults() error {
	end := h.workload.MeasureEnd
	ctx, cancel := context.WithTimeoutCause(h.ctx, end+h.options.ResultTimeout-h.clock.getTime(),
		fmt.Errorf("host 0 at %s has not received this host's results %v after the end of the run", h.serverAddress, h.options.ResultTimeout))
	if h.options.HostIndex == 0 {
		ctx = h.ctx
	}
	defer cancel()
	// The first checkpoint has no results: it makes a host with other arguments fail before the run.
	first := checkpoint{RunID: h.runID, Instance: rand.Uint64(), Host: h.options.HostIndex, CoreCount: runtime.GOMAXPROCS(0)}
	queue := make(chan []byte, end/checkpointInterval+3)
	h.startTask(func() error {
		defer close(queue)
		return h.produceCheckpoints(first, queue)
	})
	for {
		select {
		case encoded, isOpen := <-queue:
			if !isOpen {
				return context.Cause(h.ctx)
			}
			if err := h.uploadUntilAccepted(ctx, encoded); err != nil {
				return err
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (h *host) produceCheckpoints(first checkpoint, queue chan<- []byte) error {
	progress := progressLog{lag: newLagHistogram()}
	isWorkerDone := make([]bool, len(h.workers))
	for current := first; ; {
		var encoded bytes.Buffer
		if err := gob.NewEncoder(&encoded).Encode(&current); err != nil {
			return err
		}
		select {
		case queue <- encoded.Bytes():
		case <-h.ctx.Done():
		}
		now := max(h.clock.getTime(), 0)
		if current.IsFinal || !h.sleep(min(now+checkpointInterval, h.workload.MeasureEnd)-h.clock.getTime()+minBatchInterval) {
			return nil
		}
		sequence := current.Sequence + 1
		current = first
		current.Sequence = sequence
		if !h.fillCheckpoint(&current, isWorkerDone) {
			return nil
		}
		progress.addCheckpoint(&current)
	}
}

// fillCheckpoint reports whether the run continues.
func (h *host) fillCheckpoint(c *checkpoint, isWorkerDone []bool) bool {
	c.Time = min(h.clock.getTime(), h.workload.MeasureEnd)
	c.IsFinal = c.Time == h.workload.MeasureEnd
	for index, w := range h.workers {
		if !isWorkerDone[index] {
			w.resultRequests <- struct{}{}
		}
	}
	lag := newLagHistogram()
	for _, timerLag := range h.timerLags.drain() {
		recordLag(lag, timerLag)
	}
	for index, w := range h.workers {
		if isWorkerDone[index] {
			continue
		}
		select {
		case result := <-w.results:
			c.Workers, isWorkerDone[index] = append(c.Workers, result), result.isFinal
			c.Time, c.IsFinal = min(c.Time, result.Time), c.IsFinal && result.isFinal
			lag.Merge(result.lag)
		case <-h.ctx.Done():
			return false
		}
	}
	c.lag, c.LagCounts, c.Updates = lag, lag.Export().Counts, h.harness.Observer.TakeUpdates()
	if h.controller != nil {
		c.HolderCrashCount = int(h.controller.holderCrashCount.Swap(0))
	}
	h.transport.collectStatistics(c)
	c.CPUTime, c.MaxMemoryBytes = readResourceUsage()
	c.ClockOffset, c.ClockRoundTrip = time.Duration(h.clock.offset.Load()), time.Duration(h.clock.roundTrip.Load())
	return true
}

func (h *host) uploadUntilAccepted(ctx context.Context, encoded []byte) error {
	for {
		err := h.uploadCheckpoint(ctx, encoded)
		if err == nil || errors.Is(err, errRefused) {
			return err
		}
		if h.sleep(uploadRetryInterval); ctx.Err() != nil {
			return cmp.Or(context.Cause(h.ctx), fmt.Errorf("%w: %w", context.Cause(ctx), err))
		}
	}
}

func (h *host) uploadCheckpoint(ctx context.Context, encoded []byte) error {
	ctx, cancel := context.WithTimeout(ctx, uploadTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+h.serverAddress+resultsPath, bytes.NewReader(encoded))
	if err != nil {
		return err
	}
	response, err := h.httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusNoContent {
		return nil
	}
	text, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes)) // The status is enough without the text.
	return fmt.Errorf("%w with status %d: %q", errRefused, response.StatusCode, bytes.TrimSpace(text))
}

// progressLog writes a host's own view to its log, which outlives a partition that never heals.
type progressLog struct {
	lag           *hdrhistogram.Histogram
	time, cpuTime time.Duration
}

func (p *progressLog) addCheckpoint(c *checkpoint) {
	p.lag.Merge(c.lag)
	tabCount := 0
	for _, result := range c.Workers {
		tabCount += result.TabCount
		for kind, count := range result.Partial.ViolationCounts {
			if count > 0 {
				sample := result.Partial.Samples[kind][0]
				slog.Warn("violation", "kind", check.GetViolationName(kind), "count", count, "time_us", sample.TimeMicroseconds,
					"tab", sample.Tab, "feed", sample.Feed, "version", sample.Version, "detail", sample.Detail)
			}
		}
	}
	if c.Time-p.time >= logInterval {
		lag := summarizeLag(p.lag)
		slog.Info("swarm running", "time", c.Time.Round(time.Second), "tabs", tabCount, "lag_p99_ms", lag.P99, "lag_max_ms", lag.Max,
			"cpu_cores", fmt.Sprintf("%.2f", (c.CPUTime-p.cpuTime).Seconds()/(c.Time-p.time).Seconds()),
			"max_memory_mib", c.MaxMemoryBytes>>20, "lost_datagrams", c.Datagrams.Lost)
		*p = progressLog{newLagHistogram(), c.Time, c.CPUTime}
	}
}
