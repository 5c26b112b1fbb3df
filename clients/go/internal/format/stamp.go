package format

import "encoding/binary"

const (
	// StampBytes is the size of a direct stamp.
	StampBytes = 16
	// Unreadable is the one byte that is sent when the true stamp cannot be.
	Unreadable = 0xff
	// IDMask has the bits of a history's id.
	IDMask = 1<<48 - 1
)

const (
	checkBytes    = 4
	tagged        = 1 << 47
	taggedSeed    = 3
	sizeShift     = 45
	sizes         = 4
	vectorWithKey = 5
	vectorTainted = 0x80
)

// A Clock is twice a Lamport time, plus 1 if its process is tainted.
type Clock uint64

func (c Clock) Time() uint64  { return uint64(c >> 1) }
func (c Clock) Tainted() bool { return c&1 != 0 }

// Soundness is what a receiver makes of a stamp's bytes.
type Soundness int

const (
	Sound Soundness = iota
	OfAnotherRun
	Damaged
)

// RunKeys tell one run's stamps from another's.
type RunKeys struct{ vector, direct uint64 }

// KeysOf takes the run's name in NFC.
func KeysOf(run string) RunKeys { return RunKeys{Hash(1, []byte(run)), Hash(2, []byte(run))} }

// AppendStamp fills the bits that the clock does not need with the run's tag.
func (k RunKeys) AppendStamp(message []byte, sender uint64, clock Clock) []byte {
	field := uint64(clock)
	for size := uint64(0); size < sizes; size++ {
		if field <= clockMask(size) {
			field |= tagged | size<<sizeShift | k.direct&tagMask(size)
			break
		}
	}
	start := len(message)
	message = binary.LittleEndian.AppendUint64(message, sender|field<<48)
	message = binary.LittleEndian.AppendUint32(message, uint32(field>>16))
	return binary.LittleEndian.AppendUint32(message, check(k.seed(field), message[start:]))
}

// ReadStamp gives a sender and a clock only for a sound stamp.
func (k RunKeys) ReadStamp(stamp []byte) (sender uint64, clock Clock, _ Soundness) {
	if len(stamp) != StampBytes {
		return 0, 0, k.judgeVector(stamp)
	}
	sender, field := binary.LittleEndian.Uint64(stamp)&IDMask, binary.LittleEndian.Uint64(stamp[4:])>>16
	switch size := field >> sizeShift % sizes; {
	case !passesCheck(k.seed(field), stamp):
		return 0, 0, Damaged
	case field < tagged:
		return sender, Clock(field), Sound
	case (field^k.direct)&tagMask(size) != 0:
		return 0, 0, OfAnotherRun
	default:
		return sender, Clock(field & clockMask(size)), Sound
	}
}

func (k RunKeys) judgeVector(stamp []byte) Soundness {
	if len(stamp) >= 1+8+checkBytes && stamp[0]&^vectorTainted == vectorWithKey {
		if key := binary.LittleEndian.Uint64(stamp[1:]); key != k.vector && passesCheck(key, stamp) {
			return OfAnotherRun
		}
	}
	return Damaged
}

func (k RunKeys) seed(field uint64) uint64 {
	if field < tagged {
		return k.direct
	}
	return taggedSeed
}

func clockMask(size uint64) uint64 { return 1<<(13+8*size) - 1 }
func tagMask(size uint64) uint64   { return 1<<sizeShift - 1 - clockMask(size) }

func check(seed uint64, body []byte) uint32 { return uint32(Hash(seed, body) >> 32) }

func passesCheck(seed uint64, stamp []byte) bool {
	end := len(stamp) - checkBytes
	return binary.LittleEndian.Uint32(stamp[end:]) == check(seed, stamp[:end])
}
