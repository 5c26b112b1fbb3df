package cutwatch

import (
	"cutwatch/internal/format"
	"cutwatch/internal/history"
)

// A Flag is a named boolean of the process. It is true while it is set to true or has any hold.
// Copies are the same flag.
type Flag struct{ named namedFlags }

// A KeyedFlag is a family of flags such as lock[17]. The number 17 is the key "17", which is not "017".
type KeyedFlag struct{ named namedFlags }

// A Hold is one goroutine's or task's claim on a flag. Copies are the same hold.
type Hold struct {
	held  history.Hold
	notes contextNotes
}

// Flag declares a flag, false at first. Declaring a name again gives the same flag.
func (p *Probe) Flag(name string) Flag { return Flag{p.declare(name, "", history.Plain)} }

// KeyedFlag declares a family of flags, one for each key.
func (p *Probe) KeyedFlag(name string) KeyedFlag {
	return KeyedFlag{p.declare(name, "", history.Keyed)}
}

// Set changes the flag. A repeat does nothing, and false ends no hold.
func (f Flag) Set(value bool) { f.SetWithNote(value, "") }

// SetWithNote is Set with a note, which shows in explanations.
func (f Flag) SetWithNote(value bool, note string) { f.named.set(format.NoKey, value, note) }

// Hold keeps the flag true until the result is released.
func (f Flag) Hold() Hold { return f.HoldWithNote("") }

// HoldWithNote is Hold with a note, which shows in explanations.
func (f Flag) HoldWithNote(note string) Hold { return f.named.hold(format.NoKey, note) }

// Mark makes a hold that ends at once, so that TWICE counts every call.
func (f Flag) Mark() { f.Hold().Release() }

// Set changes one key's flag. A repeat does nothing, and false ends no hold.
func (f KeyedFlag) Set(key string, value bool) { f.SetWithNote(key, value, "") }

// SetInt is Set for a key that is a number.
func (f KeyedFlag) SetInt(key int64, value bool) { f.named.set(format.NumberKey(key), value, "") }

// SetWithNote is Set with a note, which shows in explanations.
func (f KeyedFlag) SetWithNote(key string, value bool, note string) {
	f.named.set(format.TextKey(key), value, note)
}

// Hold keeps one key's flag true until the result is released.
//
//	defer lock.Hold(account).Release()
func (f KeyedFlag) Hold(key string) Hold { return f.HoldWithNote(key, "") }

// HoldInt is Hold for a key that is a number.
func (f KeyedFlag) HoldInt(key int64) Hold { return f.named.hold(format.NumberKey(key), "") }

// HoldWithNote is Hold with a note, which shows in explanations.
func (f KeyedFlag) HoldWithNote(key, note string) Hold {
	return f.named.hold(format.TextKey(key), note)
}

// Mark makes a hold that ends at once, so that TWICE counts every call.
func (f KeyedFlag) Mark(key string) { f.Hold(key).Release() }

// MarkInt is Mark for a key that is a number.
func (f KeyedFlag) MarkInt(key int64) { f.HoldInt(key).Release() }

// Release ends the hold, from any goroutine. It does nothing the second time, or for the zero Hold.
func (h Hold) Release() { h.ReleaseWithNote("") }

// ReleaseWithNote is Release with a note, which shows in explanations.
func (h Hold) ReleaseWithNote(note string) { h.held.Release(h.notes.complete(note)) }

// namedFlags has no flag if its probe records nothing.
type namedFlags struct {
	flag  *history.Flag
	notes contextNotes
}

func (p *Probe) declare(name, suffix string, shape history.Shape) namedFlags {
	if p.recorder == nil {
		return namedFlags{}
	}
	return namedFlags{p.recorder.Flag(format.Storable(name)+suffix, shape), p.notes}
}

func (n namedFlags) set(key format.Key, value bool, note string) {
	if n.flag != nil {
		n.flag.Set(key, value, n.notes.complete(note))
	}
}

func (n namedFlags) hold(key format.Key, note string) Hold {
	if n.flag == nil {
		return Hold{}
	}
	return Hold{n.flag.Hold(key, n.notes.complete(note)), n.notes}
}
