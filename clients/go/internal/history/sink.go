// Package history turns a probe's calls into the records of docs/formats.md.
package history

// State is what the next writer of a history must know to go on.
type State struct {
	Time, Position        uint64
	WallMicros            int64
	Peers, Flags          uint64 // How many numbers have been given out.
	InGap, Tainted, Ended bool
}

// A Sink is where a history's bytes go. Calls come one at a time, but for WasStampLost.
type Sink interface {
	// HasRoom says whether so many more bytes fit, and still leave room for a GAP.
	// Only a full disk refuses one who overdraws.
	HasRoom(size int, overdrawing bool) bool
	// HasRecovered says whether there is room enough to end a gap.
	HasRecovered() bool
	Append(record []byte)
	// Commit publishes all that has been appended, and the state after it.
	Commit(*State)
	// MarkTiming says that the wall clock is about to be read for the next record.
	MarkTiming()
	// BeginEnding returns whether the history is marked as lacking a change.
	BeginEnding() bool
	SetUnrecorded(bool)
	// MarkHeardLate has the history's next life begin with a doubt.
	MarkHeardLate()
	// WasStampLost says whether a process of this spool has had to send a message with no stamp.
	WasStampLost() bool
	Close()
}
