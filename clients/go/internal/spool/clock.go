//go:build linux

package spool

import "sync/atomic"

const (
	// Far more than fit in a microsecond. A clock that is coarse or frozen must hold up no call.
	maxReadings    = 200
	severalReaders = 0
)

// A sharedClock is read by all probes of a program.
type sharedClock struct {
	latest  atomic.Uint64 // The low half of the latest time that was read, and then who read it.
	readers atomic.Uint32
	micros  func() int64
}

var systemClock = sharedClock{micros: wallMicros}

// forProbe gives one probe's view. Equal times count as an overlap, and a goroutine can act for two
// probes within a microsecond. So a reading that follows another probe's waits for the next one.
func (c *sharedClock) forProbe() func() int64 {
	reader := c.readers.Add(1)
	return func() int64 {
		latest, first := c.latest.Load(), c.micros()
		now := first
		for readings := 1; c.readers.Load() > 1 && readings < maxReadings; readings++ {
			taken := uint32(latest>>32) == uint32(now) && uint32(latest) != reader
			mark := uint64(now)<<32 | uint64(reader)
			if taken {
				mark = uint64(now)<<32 | severalReaders
			}
			// Whoever read a later time than the first did not come before this call.
			if (!taken || now != first) && (mark == latest || c.latest.CompareAndSwap(latest, mark)) {
				break
			}
			latest, now = c.latest.Load(), c.micros()
		}
		return now
	}
}
