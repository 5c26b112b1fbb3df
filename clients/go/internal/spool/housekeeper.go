//go:build linux

package spool

import (
	"time"

	"cutwatch/internal/history"
)

const tendingPeriod = 100 * time.Millisecond

// keepHouse does the work that callers should not wait for, until the sink closes.
func keepHouse(s *sink, recorder *history.Recorder, reserve *blockReserve, process string) {
	defer reserve.free()
	ticker := time.NewTicker(tendingPeriod)
	defer ticker.Stop()
	for warned := false; ; {
		select {
		case _, isOpen := <-s.chores:
			if !isOpen {
				return
			}
		case <-ticker.C:
			s.lock.retakePlain()
			reserve.tend()
			s.diskStalls.Store(s.watchesDisk && isNearlyFull(s.path))
		}
		if s.isCrowded() {
			s.spill()
		}
		if s.state().InGap && recorder.Resume() && !warned {
			warned = true
			go warn("the spool of %s is full, so its history has a gap", process) // A pipe can block.
		}
	}
}
