package history

import "cutwatch/internal/format"

// A program may raise keys and never lower them, so only this much is remembered. Holds always are.
const (
	maxTrueKeys     = 1 << 15
	maxGaugeKeys    = 50_000
	maxTrueKeyBytes = 1 << 20
)

type keyCount struct{ keys, bytes int }

type flagTable struct {
	byName            map[string]*Flag
	inOrder           []*Flag
	ofFlags, ofGauges keyCount
	forgotKeys        bool
	// The history says that keys were forgotten, or will at the end of its present gap.
	ownedUpToForgetting bool
	changedAfterClose   bool
}

// A Flag is all the flags of one name: that with no key, and one for each key.
type Flag struct {
	recorder    *Recorder
	name        string
	number      uint64
	count       *keyCount
	shapes      Shape // In which it was declared.
	written     Shape // Those of them that the history has.
	keyless     claims
	byKey       map[format.Key]claims
	values      map[format.Key]int64 // Of a gauge.
	holdNumbers map[format.Key]holdNumbers
	forgotKeys  bool
}

// claims are what keeps a flag true: a bit for a plain raise, and above it a count of holds.
type claims uint64

const plainRaise, oneHold claims = 1, 2

// A Shape says whether a name is declared with keys. Shapes are bits.
type Shape uint64

// The arguments of a flag's record.
const Plain, Keyed Shape = 1, 2

// Flag declares a storable name, or finds it again.
func (r *Recorder) Flag(name string, shape Shape) *Flag {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	flag := r.flags.byName[name]
	if flag == nil {
		flag = &Flag{recorder: r, name: name, number: none, byKey: map[format.Key]claims{}, values: map[format.Key]int64{}}
		flag.holdNumbers, flag.count = map[format.Key]holdNumbers{}, &r.flags.ofFlags
		r.flags.byName[name], r.flags.inOrder = flag, append(r.flags.inOrder, flag)
	}
	flag.shapes |= shape
	flag.declare()
	return flag
}

func (f *Flag) declare() {
	r := f.recorder
	for shape := Plain; shape <= Keyed; shape++ {
		if f.shapes&^f.written&shape == 0 || r.closed {
			continue
		}
		if number := r.out.flag(f.name, shape); number != none {
			f.written |= shape
			if f.number == none {
				f.number = number
			}
		}
		r.commit()
	}
}

// Set makes or withdraws the plain raise.
func (f *Flag) Set(key format.Key, value bool, note string) {
	note = format.Storable(note)
	r := f.recorder
	r.mutex.Lock()
	defer r.mutex.Unlock()
	before := f.claimsOn(key)
	isUnlistedKey := before == 0 && key != format.NoKey
	switch {
	case isUnlistedKey && value && !f.count.hasRoomFor(key, maxTrueKeys):
		f.forgotKeys, r.flags.forgotKeys = true, true
		f.record(key, true, note)
	case isUnlistedKey && !value && f.forgotKeys:
		f.record(key, false, note)
	case value && before&plainRaise == 0:
		f.beginHold(key, before, plainRaise, note)
	case !value && before&plainRaise != 0:
		f.endHold(key, before, plainRaise, f.holdNumbers[key].ofPlainRaise, note)
	}
}

func (c *keyCount) hasRoomFor(key format.Key, maxKeys int) bool {
	return c.keys < maxKeys && c.bytes+key.TextBytes() <= maxTrueKeyBytes
}

func (f *Flag) claimsOn(key format.Key) claims {
	if key == format.NoKey {
		return f.keyless
	}
	return f.byKey[key]
}

func (f *Flag) store(key format.Key, before, after claims) (changed bool) {
	if after == 0 && len(f.values) > 0 {
		delete(f.values, key)
	}
	switch {
	case key == format.NoKey:
		f.keyless = after
	case after == 0:
		delete(f.byKey, key)
	default:
		f.byKey[key] = after
	}
	rise := int(bitIf(after != 0, 1)) - int(bitIf(before != 0, 1))
	f.count.keys += rise
	f.count.bytes += rise * key.TextBytes()
	return rise != 0
}

func (f *Flag) record(key format.Key, value bool, note string) {
	if r := f.recorder; r.beginChange() {
		r.out.change(f.number, key, value, note)
		r.commit()
	}
}

// beginChange says whether a change can still be recorded.
func (r *Recorder) beginChange() bool {
	if !r.closed {
		r.doubtUnseen()
	} else if !r.flags.changedAfterClose {
		r.flags.changedAfterClose = true
		r.clock.Store(none)
		r.out.sink.SetUnrecorded(true)
	}
	return !r.closed
}

func (r *Recorder) raiseTrueFlags() {
	for _, flag := range r.flags.inOrder {
		raise := func(key format.Key) {
			if value, isGauge := flag.values[key]; isGauge {
				r.out.value(flag.number, key, value, "")
			} else {
				r.out.change(flag.number, key, true, "")
			}
			r.commit() // They may not all fit in the slots, and only what is committed can leave those.
		}
		if flag.keyless != 0 {
			raise(format.NoKey)
		}
		for key := range flag.byKey {
			raise(key)
		}
	}
	r.stateHoldsAgain()
	r.out.event(typeResume, bitIf(r.flags.forgotKeys, resumeKeysMissing))
}
