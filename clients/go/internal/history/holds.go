package history

import "cutwatch/internal/format"

// A Hold is a plain value, so that it needs no allocation. The table knows whether it is still held.
type Hold struct {
	flag       *Flag
	key        format.Key
	place      int
	generation uint64
}

type holdTable struct {
	generations []uint64 // Each rises when the hold in its place is released.
	freePlaces  []int
}

// Hold keeps the flag true until the result is released.
func (f *Flag) Hold(key format.Key) Hold {
	r := f.recorder
	r.mutex.Lock()
	defer r.mutex.Unlock()
	before := f.claimsOn(key)
	f.update(key, before, before+oneHold, "")
	place := r.holds.takePlace()
	return Hold{f, key, place, r.holds.generations[place]}
}

// Release does nothing the second time, or for the zero Hold.
func (h Hold) Release() {
	if h.flag == nil {
		return
	}
	r := h.flag.recorder
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.holds.generations[h.place] != h.generation {
		return
	}
	r.holds.generations[h.place]++
	r.holds.freePlaces = append(r.holds.freePlaces, h.place)
	before := h.flag.claimsOn(h.key)
	if before == oneHold && h.flag.forgotKeys && !r.flags.ownedUpToForgetting && !r.closed {
		r.flags.ownedUpToForgetting = true
		r.out.gap(gapUnrecorded) // A forgotten raise may keep this key true.
	}
	h.flag.update(h.key, before, before-oneHold, "")
}

func (t *holdTable) takePlace() (place int) {
	if last := len(t.freePlaces) - 1; last >= 0 {
		place, t.freePlaces = t.freePlaces[last], t.freePlaces[:last]
		return place
	}
	t.generations = append(t.generations, 0)
	return len(t.generations) - 1
}
