//go:build linux

package spool

import "testing"

func TestProbesThatTakeTurnsNeverShareAMicrosecond(t *testing.T) {
	var readings, last int64
	clock := sharedClock{micros: func() int64 { readings++; return 1_800_000_000_000_000 + readings/20 }}
	probes := []func() int64{clock.forProbe(), clock.forProbe(), clock.forProbe()}
	for turn := 0; turn < 100; turn++ {
		now := probes[turn%3]()
		if now <= last {
			t.Fatalf("turn %d read %d after %d", turn, now, last)
		}
		last = now
	}
}

func TestAFrozenClockHoldsUpNoCall(t *testing.T) {
	clock := sharedClock{micros: func() int64 { return 7 }}
	first, second := clock.forProbe(), clock.forProbe()
	if first() != 7 || second() != 7 {
		t.Fatal("a probe made up a time")
	}
}

func TestAnOpenedProbeReadsTheSharedClock(t *testing.T) {
	before := systemClock.readers.Load()
	probe, err := Open(t.TempDir(), "run", "a", 1<<20)
	if err != nil {
		t.Fatal(err)
	}
	defer probe.Close()
	if systemClock.readers.Load() == before {
		t.Fatal("it has a clock of its own")
	}
}
