package cutwatch

import (
	"sort"
	"sync"
	"testing"
	"time"

	"cutwatch/internal/format"
)

type call struct {
	name string
	make func(turn int)
}

func commonCalls(t testing.TB) []call {
	const peers = 600
	probe, keys, clock := open(t, t.TempDir(), "a"), format.KeysOf(run), format.Clock(0)
	flag, keyed, buffer := probe.Flag("flag"), probe.KeyedFlag("keyed"), make([]byte, 0, 64)
	acceptNews := func(turn int) {
		clock += 2
		probe.Accept(keys.AppendStamp(buffer, uint64(turn%peers), clock))
	}
	for peer := 0; peer < peers; peer++ {
		acceptNews(peer)
	}
	text, ctx := probe.StampText(), traced("4bf92f35")
	gauge, gauges := probe.Gauge("gauge"), probe.KeyedGauge("gauges")
	return []call{
		{"AppendStamp", func(int) { probe.AppendStamp(buffer) }},
		{"AppendStampText", func(int) { probe.AppendStampText(buffer) }},
		{"StampAndAcceptNews", acceptNews},
		{"AcceptOldText", func(int) { probe.AcceptText(text) }},
		{"AcceptNothing", func(int) { probe.Accept(nil) }},
		{"Set", func(turn int) { flag.Set(turn%2 == 0) }},
		{"SetInt", func(turn int) { keyed.SetInt(int64(turn/2), turn%2 == 0) }},
		{"SetWithNote", func(turn int) { keyed.SetWithNote("account-17", turn%2 == 0, "term 4") }},
		{"SetWithCombiningMarks", func(turn int) { keyed.Set("हिन्दी", turn%2 == 0) }},
		{"SetGauge", func(turn int) { gauge.Set(int64(turn) << 40) }},
		{"SetKeyedGauge", func(turn int) { gauges.Set("orders", int64(turn)) }},
		{"SetAndClearGauge", func(turn int) { gauges.SetInt(int64(turn), 1); gauges.ClearInt(int64(turn)) }},
		{"HoldAndRelease", func(int) { keyed.Hold("account-18").Release() }},
		{"HoldWithUnusedContext", func(int) { keyed.WithContext(ctx).Hold("account-18").Release() }},
		{"MarkUnderAHold", func(turn int) { defer keyed.HoldInt(int64(turn)).Release(); keyed.MarkInt(int64(turn)) }},
	}
}

func BenchmarkCall(b *testing.B) {
	for _, call := range commonCalls(b) {
		b.Run(call.name, func(b *testing.B) {
			b.ReportAllocs()
			for turn := 0; turn < b.N; turn++ {
				call.make(turn)
			}
		})
	}
}

// BenchmarkCrowd has 64 goroutines do nothing but change one probe's flags.
func BenchmarkCrowd(b *testing.B) {
	const goroutines = 64
	lock, took := open(b, b.TempDir(), "a").KeyedFlag("lock"), make([]time.Duration, b.N)
	var all sync.WaitGroup
	all.Add(goroutines)
	b.ResetTimer()
	for key := 0; key < goroutines; key++ {
		go func(key int64, took []time.Duration) {
			defer all.Done()
			for turn := range took {
				start := time.Now()
				lock.SetInt(key, turn%2 == 0)
				took[turn] = time.Since(start)
			}
		}(int64(key), took[key*b.N/goroutines:(key+1)*b.N/goroutines])
	}
	all.Wait()
	b.StopTimer()
	sort.Slice(took, func(i, j int) bool { return took[i] < took[j] })
	b.ReportMetric(float64(took[b.N*99/100]), "p99-ns")
	b.ReportMetric(float64(took[b.N*999/1000]), "p99.9-ns")
}
