package history

import (
	"encoding/binary"

	"cutwatch/internal/format"
)

type recordType uint64

const (
	typeOpen recordType = iota
	typePeer
	typeFlag
	typeRaise
	typeLower
	typeRaiseKey
	typeLowerKey
	typeNote
	typeDamage
	typeTaint
	typeGap
	typeSkip
	typeResume
	typeRestart
	typeMark
	typeUnstamped
)

// An extended type, less 16, is the argument of a head with typeOpen.
const extendedValue = 2

const version = 4

// The records' arguments.
const (
	openDirect, openUnborn, openProvenance = 1, 4, 8
	damageUnreadable, damageMissing        = 0, 1
	gapNoSpace, gapUnrecorded, gapAtEnd    = 0, 1, 3
	resumeKeysMissing                      = 1
	restartUnborn                          = 1
	markClosed, markSealed                 = 1, 2
)

// none is the number of a peer or flag whose record fell in a gap, and the time of what has not happened.
const none = 1<<64 - 1

// An Origin is what a history's OPEN says besides its id.
type Origin struct {
	Process, Host string
	Provenance    []int64
}

// A writer encodes records, and keeps the numbers that a reader will derive. With no room it writes
// a GAP, and then only counts.
type writer struct {
	State
	sink        Sink
	wallMicros  func() int64
	buffer      [format.MaxTextBytes + format.MaxKeyBytes + 128]byte
	overdrawing bool

	unwrittenUnstamped uint64
	// The time of the first doubt that the present gap dropped. It is 0 if a predecessor began the gap.
	firstDroppedDoubt uint64
}

func appendHead(record []byte, kind recordType, argument uint64) []byte {
	return binary.AppendUvarint(record, argument*32+uint64(kind)*2+1)
}

func bitIf(condition bool, bit uint64) uint64 {
	if condition {
		return bit
	}
	return 0
}

func (w *writer) head(kind recordType, argument uint64) []byte {
	return appendHead(w.buffer[:0], kind, argument)
}

func (w *writer) open(id uint64, origin Origin, unborn bool) {
	w.WallMicros = w.wallMicros()
	record := w.head(typeOpen, openDirect|bitIf(unborn, openUnborn)|bitIf(origin.Provenance != nil, openProvenance))
	record = format.AppendID(append(record, version), id)
	record = format.AppendText(format.AppendText(record, origin.Process), origin.Host)
	record = binary.AppendVarint(record, w.WallMicros)
	for _, number := range origin.Provenance {
		record = binary.AppendVarint(record, number)
	}
	w.sink.Append(record)
}

func (w *writer) peer(id uint64) uint64 {
	return w.number(format.AppendID(w.head(typePeer, 0), id), &w.Peers)
}

func (w *writer) flag(name string, shape Shape) uint64 {
	return w.number(format.AppendText(w.head(typeFlag, uint64(shape)), name), &w.Flags)
}

func (w *writer) number(record []byte, given *uint64) uint64 {
	if !w.append(record) {
		return none
	}
	*given++
	return *given - 1
}

func (w *writer) heard(peer, sentAt uint64) (written bool) {
	written = w.append(binary.AppendVarint(binary.AppendUvarint(w.buffer[:0], 2*peer), int64(sentAt-w.Time)))
	if sentAt > w.Time {
		w.Time = sentAt
	}
	w.Time++
	return written
}

func (w *writer) change(flag uint64, key format.Key, value bool, note string) {
	w.endChange(w.note(note), flag, key, value)
}

func (w *writer) value(flag uint64, key format.Key, value int64, note string) {
	w.endChange(binary.AppendVarint(appendHead(w.note(note), typeOpen, extendedValue), value), flag, key, true)
}

func (w *writer) note(note string) []byte {
	if note == "" {
		return w.buffer[:0]
	}
	return format.AppendText(w.head(typeNote, 0), note)
}

func (w *writer) endChange(record []byte, flag uint64, key format.Key, value bool) {
	kind := typeLower
	if value {
		kind = typeRaise
	}
	if key != format.NoKey {
		kind += typeRaiseKey - typeRaise
	}
	if key.HidesParts() {
		w.sink.SetUnrecorded(true)
	}
	w.appendTimed(appendHead(record, kind, flag), key)
	w.tick()
}

func (w *writer) event(kind recordType, argument uint64) {
	w.appendTimed(w.head(kind, argument), format.NoKey)
	w.tick()
}

func (w *writer) doubt(cause uint64) {
	w.event(typeDamage, cause)
	w.Tainted = true
	if w.InGap && w.firstDroppedDoubt == none {
		w.firstDroppedDoubt = w.Time
	}
}

func (w *writer) taint() {
	w.append(w.head(typeTaint, 0))
	w.Tainted = true
}

func (w *writer) unstamped(count uint64) {
	w.unwrittenUnstamped += count
	if w.unwrittenUnstamped > 0 && w.append(w.head(typeUnstamped, w.unwrittenUnstamped)) {
		w.unwrittenUnstamped = 0
	}
}

func (w *writer) markEnded(argument uint64) {
	w.Ended = w.appendTimed(w.head(typeMark, argument), format.NoKey)
}

func (w *writer) gap(cause uint64) {
	if !w.InGap {
		elapsed := w.elapsed()
		w.sink.Append(binary.AppendUvarint(w.head(typeGap, cause), uint64(elapsed)))
		w.WallMicros += elapsed
		w.InGap, w.firstDroppedDoubt = true, none
		w.tick()
	}
}

// skip ends a gap, if there is one and there is room.
func (w *writer) skip() {
	if !w.InGap {
		return
	}
	soundBefore := w.firstDroppedDoubt
	if soundBefore == none {
		soundBefore = w.Time + 1
	}
	record := w.head(typeSkip, bitIf(w.Tainted, soundBefore))
	record = binary.AppendUvarint(binary.AppendUvarint(record, w.Time), w.Position)
	if w.Tainted {
		record = appendHead(record, typeTaint, 0)
	}
	if w.sink.HasRoom(len(record), w.overdrawing) {
		w.sink.Append(record)
		w.InGap = false
		w.unstamped(0)
	}
}

func (w *writer) tick() {
	w.Ended = false
	w.Time++
	w.Position++
}

func (w *writer) appendTimed(record []byte, key format.Key) (written bool) {
	elapsed := w.elapsed()
	if written = w.append(format.AppendKey(binary.AppendUvarint(record, uint64(elapsed)), key)); written {
		w.WallMicros += elapsed
	}
	return written
}

func (w *writer) elapsed() int64 {
	w.sink.MarkTiming()
	return atLeastZero(w.wallMicros() - w.WallMicros)
}

func atLeastZero(micros int64) int64 {
	if micros < 0 {
		return 0
	}
	return micros
}

func (w *writer) append(record []byte) (written bool) {
	if !w.InGap && w.sink.HasRoom(len(record), w.overdrawing) {
		w.sink.Append(record)
		return true
	}
	w.gap(gapNoSpace)
	return false
}
