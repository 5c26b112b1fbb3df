package history

import "cutwatch/internal/format"

// Beyond this many, peers are forgotten, and get new numbers as they are heard again.
const maxPeers = 1 << 14

type peer struct{ number, latestRecorded uint64 }

// AppendStamp takes no lock, unless a doubt must come first.
func (r *Recorder) AppendStamp(message []byte) []byte {
	if r.hearsUnseen.Load() {
		r.ifOpen(r.doubtUnseen)
	}
	clock := r.clock.Load()
	if clock == none {
		return append(message, format.Unreadable)
	}
	return r.keys.AppendStamp(message, r.id, format.Clock(clock))
}

// Accept records a receive.
func (r *Recorder) Accept(stamp []byte, partial bool) {
	sender, clock, soundness := r.keys.ReadStamp(stamp)
	if soundness == format.OfAnotherRun || len(stamp) == 0 && !partial && !r.out.sink.WasStampLost() {
		r.ifOpen(func() { r.out.unstamped(1) })
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.canHear() {
		return
	}
	if partial {
		r.out.sink.MarkHeardLate() // A kill may come between the rest and the next call.
		r.hearsUnseen.Store(true)
	}
	if soundness == format.Damaged || sender == r.id && clock.Time() > r.out.Time {
		r.out.doubt(damageUnreadable)
		r.commit()
	} else if r.hear(sender, clock) {
		r.commit()
	}
}

// AcceptLost records a doubt.
func (r *Recorder) AcceptLost() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.canHear() {
		r.out.doubt(damageMissing)
		r.commit()
	}
}

func (r *Recorder) hear(sender uint64, clock format.Clock) (isNews bool) {
	if isNews = clock.Tainted() && !r.out.Tainted; isNews {
		r.out.taint()
	}
	if sender == r.id {
		return isNews
	}
	from := r.peers[sender]
	if from == nil {
		from, isNews = r.meet(sender), true
	}
	if clock.Time() <= from.latestRecorded {
		return isNews
	}
	if r.out.heard(from.number, clock.Time()) {
		from.latestRecorded = clock.Time()
	}
	return true
}

// metInAGap never changes, since nothing is recorded of it.
var metInAGap peer

func (r *Recorder) meet(id uint64) *peer {
	number := r.out.peer(id)
	if number == none {
		return &metInAGap
	}
	if len(r.peers) == maxPeers {
		r.peers = map[uint64]*peer{}
	}
	r.peers[id] = &peer{number: number}
	return r.peers[id]
}

func (r *Recorder) doubtUnseen() {
	if r.hearsUnseen.Load() {
		r.out.doubt(damageMissing)
	}
}

func (r *Recorder) canHear() bool {
	if r.closed {
		r.clock.Store(none)
		r.out.sink.MarkHeardLate()
	}
	return !r.closed
}
