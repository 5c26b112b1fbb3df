package history

import "cutwatch/internal/format"

// SetValue sets a gauge, which is a flag that is raised with a value. Lowering that clears it.
func (f *Flag) SetValue(key format.Key, value int64, note string) {
	note = format.Storable(note)
	r := f.recorder
	r.mutex.Lock()
	defer r.mutex.Unlock()
	f.count = &r.flags.ofGauges
	before, isListed := f.values[key]
	switch {
	case isListed && before == value:
		return
	case isListed:
		f.values[key] = value
	case key == format.NoKey || f.count.hasRoomFor(key, maxGaugeKeys):
		f.values[key] = value
		f.store(key, 0, plainRaise)
	default:
		f.forgotKeys, r.flags.forgotKeys = true, true
	}
	if r.beginChange() {
		r.out.value(f.number, key, value, note)
		r.commit()
	}
}
