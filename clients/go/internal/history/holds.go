package history

import "cutwatch/internal/format"

// A Hold is a plain value, so that it needs no allocation. The table knows whether it is still held.
type Hold struct {
	recorder   *Recorder
	place      int
	generation uint64
}

type holdTable struct {
	places     []openHold
	freePlaces []int
}

type openHold struct {
	flag       *Flag // nil in a free place.
	key        format.Key
	number     int64
	generation uint64 // It rises when the hold in this place is released.
}

// holdNumbers are those of a true flag. All are zero until it has a second hold.
type holdNumbers struct {
	latest, ofPlainRaise int64
	firstHasEnded        bool
}

// Hold keeps the flag true until the result is released.
func (f *Flag) Hold(key format.Key, note string) Hold {
	note = format.Storable(note)
	r := f.recorder
	r.mutex.Lock()
	defer r.mutex.Unlock()
	before := f.claimsOn(key)
	if before == 0 && f.forgotKeys && !r.flags.ownedUpToForgetting && !r.closed {
		r.flags.ownedUpToForgetting = true
		r.out.gap(gapUnrecorded) // A forgotten raise would hide the hold, and end with it.
	}
	place := r.holds.takePlace()
	hold := &r.holds.places[place]
	hold.flag, hold.key, hold.number = f, key, f.beginHold(key, before, oneHold, note)
	return Hold{r, place, hold.generation}
}

// Release does nothing the second time, or for the zero Hold.
func (h Hold) Release(note string) {
	r := h.recorder
	if r == nil {
		return
	}
	note = format.Storable(note)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if hold := r.holds.places[h.place]; hold.generation == h.generation {
		r.holds.places[h.place] = openHold{generation: h.generation + 1}
		r.holds.freePlaces = append(r.holds.freePlaces, h.place)
		hold.flag.endHold(hold.key, hold.flag.claimsOn(hold.key), oneHold, hold.number, note)
	}
}

func (f *Flag) beginHold(key format.Key, before, added claims, note string) (number int64) {
	if f.store(key, before, before+added) {
		f.record(key, true, note)
		return 0
	}
	numbers := f.holdNumbers[key]
	numbers.latest++
	if added == plainRaise {
		numbers.ofPlainRaise = numbers.latest
	}
	f.holdNumbers[key] = numbers
	f.recordValue(key, numbers.latest, note)
	return numbers.latest
}

func (f *Flag) endHold(key format.Key, before, removed claims, number int64, note string) {
	if f.store(key, before, before-removed) {
		delete(f.holdNumbers, key)
		f.record(key, false, note)
		return
	}
	if numbers := f.holdNumbers[key]; number == 0 {
		numbers.firstHasEnded = true
		f.holdNumbers[key] = numbers
	}
	f.recordValue(key, -number, note)
}

func (f *Flag) recordValue(key format.Key, value int64, note string) {
	if r := f.recorder; r.beginChange() {
		r.out.value(f.number, key, value, note)
		r.commit()
	}
}

// stateHoldsAgain follows the raises at the end of a gap, each of which has begun a hold 0.
func (r *Recorder) stateHoldsAgain() {
	for _, hold := range r.holds.places {
		if hold.number > 0 {
			r.out.value(hold.flag.number, hold.key, hold.number, "")
			r.commit()
		}
	}
	for _, flag := range r.flags.inOrder {
		for key, numbers := range flag.holdNumbers {
			if numbers.ofPlainRaise > 0 && flag.claimsOn(key)&plainRaise != 0 {
				r.out.value(flag.number, key, numbers.ofPlainRaise, "")
			}
			if numbers.firstHasEnded {
				r.out.value(flag.number, key, 0, "")
			}
			r.commit()
		}
	}
}

func (t *holdTable) takePlace() (place int) {
	if last := len(t.freePlaces) - 1; last >= 0 {
		place, t.freePlaces = t.freePlaces[last], t.freePlaces[:last]
		return place
	}
	t.places = append(t.places, openHold{})
	return len(t.places) - 1
}
