package cutwatch

import (
	"regexp"
	"runtime"
	"sync/atomic"
	"testing"

	"cutwatch/internal/history"
)

// Among the stacks of all goroutines, one that is parked inside a flag's change.
var parkedChange = regexp.MustCompile(`\[(semacquire|sync\.Mutex\.Lock).*\n(.+\n)*.*history\.\(\*Flag\)\.Set`)

// Expected to fail: each change takes the probe's lock, so it waits for a holder that is descheduled.
func TestAStalledGoroutineStillHoldsUpTheChangesOfOthers(t *testing.T) {
	var stallsNext, returned atomic.Bool
	stalled, resumed := make(chan struct{}), make(chan struct{})
	defer close(resumed)
	probe := Probe{recorder: history.NewRecorder("run", 1, &memorySink{}, history.State{}, func() int64 {
		if stallsNext.Swap(false) {
			close(stalled)
			<-resumed
		}
		return 0
	})}
	first, second := probe.Flag("first"), probe.Flag("second")
	stallsNext.Store(true)
	go first.Set(true)
	<-stalled

	go func() {
		second.Set(true)
		returned.Store(true)
	}()

	for stacks := make([]byte, 1<<20); !parkedChange.Match(stacks[:runtime.Stack(stacks, true)]); runtime.Gosched() {
		if returned.Load() {
			t.Fatal("the change did not wait, so this bug is mended")
		}
	}
}
