package webrtc

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pion "github.com/pion/webrtc/v4"
)

// BenchmarkLatencyTail is the experiment of journal/pion-latency-tail.md. Run it with -benchtime=1x.
func BenchmarkLatencyTail(b *testing.B) {
	for _, traffic := range []struct {
		name               string
		bytes, burstLength int
		interval           time.Duration
	}{{"100B", 100, 1, time.Second}, {"600B", 600, 1, time.Second}, {"16KB", 1100, 15, time.Second}, {"steady", 200, 1, 200 * time.Millisecond}} {
		for _, variant := range []struct {
			name string
			tune func(*pion.SettingEngine)
		}{
			{"default", func(*pion.SettingEngine) {}},
			{"timer", func(settings *pion.SettingEngine) { settings.SetSCTPRTOMax(maxRetransmissionTimeout) }},
			{"window", func(settings *pion.SettingEngine) { settings.SetSCTPMinCwnd(minCongestionWindowBytes) }},
			{"shipped", tuneSCTP},
		} {
			b.Run(traffic.name+"/"+variant.name, func(b *testing.B) {
				measureLatency(b, variant.tune, traffic.bytes, traffic.burstLength, traffic.interval)
			})
		}
	}
}

// measureLatency sends one burst per interval on each link, at 80 ms one way and 2% loss.
func measureLatency(b *testing.B, tune func(*pion.SettingEngine), packetBytes, burstLength int, interval time.Duration) {
	const linkCount, duration = 60, 40 * time.Second
	burstCount := int(duration / interval)
	var isImpaired atomic.Bool
	var datagramCount atomic.Int64
	network := startNetwork(b, tune, func(send func()) {
		if !isImpaired.Load() {
			send()
		} else if datagramCount.Add(1); rand.Float64() >= 0.02 {
			time.AfterFunc(80*time.Millisecond, send)
		}
	})
	var pairs [linkCount][2]*endpoint
	for index := range pairs {
		pairs[index][0], pairs[index][1] = connect(b, network, network)
	}
	isImpaired.Store(true)
	origin := time.Now()
	var group sync.WaitGroup
	var latencies [linkCount][]time.Duration
	for index, pair := range pairs {
		group.Go(func() {
			time.Sleep(rand.N(time.Second))
			for range burstCount {
				for range burstLength {
					packet := make([]byte, packetBytes)
					binary.BigEndian.PutUint64(packet, uint64(time.Since(origin)))
					pair[0].Send(packet)
				}
				time.Sleep(interval)
			}
		})
		group.Go(func() {
			for end := time.After(duration + 4*time.Second); ; {
				select {
				case packet := <-pair[1].packets:
					latencies[index] = append(latencies[index], time.Since(origin)-time.Duration(binary.BigEndian.Uint64(packet)))
				case <-end:
					return
				}
			}
		})
	}
	group.Wait()
	sorted := slices.Concat(latencies[:]...)
	slices.Sort(sorted)
	for _, percentile := range []float64{50, 97, 99, 99.9, 100} {
		b.ReportMetric(sorted[int(percentile/100*float64(len(sorted)-1))].Seconds()*1000, fmt.Sprintf("p%v-ms", percentile))
	}
	sentCount := float64(linkCount * burstCount * burstLength)
	b.ReportMetric(100*(1-float64(len(sorted))/sentCount), "lost-%")
	b.ReportMetric(float64(datagramCount.Load())/sentCount, "datagrams/packet")
}
