package history

import (
	"sync"
	"sync/atomic"

	"cutwatch/internal/format"
)

// Room for the records that start a history again: a SKIP, a TAINT and a RESTART.
const restartBytes = 40

// A Recorder puts the calls of all goroutines in one order. It commits each record before a stamp
// can show its effect.
type Recorder struct {
	id   uint64
	keys format.RunKeys
	// What stamps show, or none once a call has come too late to be recorded.
	clock atomic.Uint64
	// The rest of a partial stamp's message may come at any time.
	hearsUnseen atomic.Bool

	mutex          sync.Mutex
	closed, unborn bool
	peers          map[uint64]*peer
	flags          flagTable
	holds          holdTable
	out            writer
}

// NewRecorder goes on from a state. Next, open, restart or seal its history.
func NewRecorder(run string, id uint64, sink Sink, state State, wallMicros func() int64) *Recorder {
	r := &Recorder{
		id:    id,
		keys:  format.KeysOf(run),
		peers: map[uint64]*peer{},
		flags: flagTable{byName: map[string]*Flag{}},
		out:   writer{State: state, sink: sink, wallMicros: wallMicros},
	}
	r.publishClock()
	return r
}

// Open starts a history. An unborn process has no interval until NoteBirth.
func (r *Recorder) Open(origin Origin, unborn bool) {
	r.ifOpen(func() {
		r.unborn = unborn
		r.out.open(r.id, origin, unborn)
	})
}

// Restart starts a new life, or returns false if the disk has no room for that.
func (r *Recorder) Restart(unborn bool) (done bool) {
	r.ifOpen(func() {
		if done = r.out.sink.HasRoom(restartBytes, true); done {
			r.unborn, r.out.overdrawing = unborn, true
			r.out.skip()
			r.out.event(typeRestart, bitIf(unborn, restartUnborn))
		}
	})
	return done
}

// NoteBirth says that the process has accepted all that it inherits.
func (r *Recorder) NoteBirth() {
	r.ifOpen(func() {
		if r.unborn {
			r.unborn = false
			r.out.event(typeResume, 0)
		}
	})
}

// Resume ends a gap if room has returned, and says whether the history is still in one.
func (r *Recorder) Resume() (inGap bool) {
	r.ifOpen(func() {
		if r.out.InGap && r.out.sink.HasRecovered() && r.leaveGap() {
			r.out.overdrawing = true
			r.raiseTrueFlags()
		}
		inGap = r.out.InGap
	})
	return inGap
}

// Close ends the history.
func (r *Recorder) Close() {
	r.end(func() uint64 { return markClosed })
}

// Seal ends the history of a dead process. The wall clock must say when that was last seen alive.
func (r *Recorder) Seal(deadByMicros int64) {
	r.end(func() uint64 {
		return markSealed + 4*uint64(atLeastZero(deadByMicros-r.out.WallMicros-r.out.elapsed()))
	})
}

func (r *Recorder) end(mark func() uint64) {
	r.ifOpen(func() {
		r.out.overdrawing = true
		r.doubtUnseen()
		lacksAChange := r.out.sink.BeginEnding()
		if lacksAChange {
			r.out.gap(gapAtEnd)
		}
		r.leaveGap()
		r.out.markEnded(mark())
		r.commit() // Only once, since a shipper takes growth before a seal for a sign of life.
		if lacksAChange {
			r.out.sink.SetUnrecorded(false)
		}
		r.closed = true
		r.out.sink.Close()
	})
}

func (r *Recorder) leaveGap() (left bool) {
	r.out.skip()
	for _, flag := range r.flags.inOrder {
		flag.declare()
	}
	return !r.out.InGap
}

func (r *Recorder) ifOpen(record func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.closed {
		record()
		r.out.overdrawing = false
		r.commit()
	}
}

func (r *Recorder) commit() {
	if !r.closed { // Or the spool may be a successor's.
		r.out.sink.Commit(&r.out.State)
		r.publishClock()
	}
}

func (r *Recorder) publishClock() {
	r.clock.Store(2*r.out.Time + bitIf(r.out.Tainted, 1))
}
