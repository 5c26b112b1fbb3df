package cutwatch

// GoProbeTest, in Java, holds this probe's spools to the shipper's reader.

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"cutwatch/internal/format"
)

const run = "../a run"

func open(t testing.TB, root, process string) *Probe {
	probe := must(Config{Run: run, Spool: root}.Open(process))
	t.Cleanup(func() { probe.Close() })
	return probe
}

func expectClock(t *testing.T, probe *Probe, time uint64, tainted bool) {
	t.Helper()
	_, clock, soundness := format.KeysOf(run).ReadStamp(probe.Stamp())
	if soundness != format.Sound || clock.Time() != time || clock.Tainted() != tainted {
		t.Errorf("stamp %x has time %d and taint %t, not %d and %t", probe.Stamp(), clock.Time(), clock.Tainted(), time, tainted)
	}
}

func expectStamp(t *testing.T, probe *Probe, want string) {
	t.Helper()
	if got := probe.StampText(); got != want {
		t.Errorf("the stamp is %q, not %q", got, want)
	}
}

func TestWithNoRunItDoesNothing(t *testing.T) {
	t.Setenv("CUTWATCH_RUN", "")
	probe := must(Open("a"))
	probe.Flag("x").Set(true)
	probe.KeyedFlag("y").Hold("k").Release()
	probe.AcceptText("damaged")
	probe.AcceptLost()
	expectStamp(t, probe, "")
}

func TestABadSettingIsNamed(t *testing.T) {
	for _, c := range []struct{ variable, value, process, want string }{
		{"CUTWATCH_STAMPS", "vector", "a", "only direct stamps"},
		{"CUTWATCH_SPOOL_LIMIT", "lots", "a", `not "lots"`},
		{"CUTWATCH_SPOOL_LIMIT", "99999999999G", "a", "CUTWATCH_SPOOL_LIMIT"},
		{"CUTWATCH_SPOOL_LIMIT", "15 KiB", "a", "not 15360"},
		{"CUTWATCH_RUN", "\xff", "a", "a run's name"},
		{"CUTWATCH_RUN", "r", "", "a process's name"},
		{"CUTWATCH_RUN", "r", strings.Repeat("a", 1025), "a process's name"},
		{"CUTWATCH_SPOOL", "go.mod/spool", "a", "go.mod: not a directory"},
	} {
		t.Run(c.want, func(t *testing.T) {
			t.Setenv("CUTWATCH_RUN", "r")
			t.Setenv("CUTWATCH_SPOOL", t.TempDir())
			t.Setenv(c.variable, c.value)
			if _, err := Open(c.process); err == nil || !strings.Contains(err.Error(), c.want) {
				t.Errorf("the error is %v", err)
			}
		})
	}
}

func TestAProbeThatOpensAfterTheFinishIsTurnedAway(t *testing.T) {
	root := t.TempDir()
	open(t, root, "a")
	directory := must(filepath.Glob(root + "/*.run"))[0]
	must(0, os.WriteFile(directory+"/finished", nil, 0o600))
	expectStamp(t, open(t, root, "b"), "_w")
	must(os.Stat(directory + "/turned-away"))
}

func TestTheMarkOfARestartReplacesThatOfTheLifeBefore(t *testing.T) {
	root := t.TempDir()
	must(0, os.Mkdir(root+"/unshipped", 0o700))
	for life := 0; life < 3; life++ {
		open(t, root, "a").Close()
		if marks := must(filepath.Glob(root + "/unshipped/*/*")); len(marks) != 1 || strings.HasSuffix(marks[0], ".0") != (life == 0) {
			t.Errorf("life %d left %v", life, marks)
		}
	}
}

func TestEachHoldBeginsAndEndsOnce(t *testing.T) {
	probe := open(t, t.TempDir(), "a")
	lock := probe.KeyedFlag("lock")
	first, second := lock.Hold("17"), lock.HoldInt(17)
	first.Release()
	third := lock.Hold("17")
	first.Release()
	second.Release()
	lock.Set("17", false)
	expectClock(t, probe, 5, false)
	third.Release()
	expectClock(t, probe, 6, false)

	lock.SetInt(17, true)
	lock.Hold("17").Release()
	expectClock(t, probe, 9, false)
	lock.Set("17", false)
	expectClock(t, probe, 10, false)
}

func TestNamesAndKeysAreComparedInNFC(t *testing.T) {
	probe := open(t, t.TempDir(), "a")
	probe.KeyedFlag("cl\u00e9").Set("\ud55c", true)
	probe.KeyedFlag("cle\u0301").Set("\u1112\u1161\u11ab", false)
	expectClock(t, probe, 2, false)
}

func TestEveryFlippedBitAndEveryOtherTextIsADoubt(t *testing.T) {
	root := t.TempDir()
	sender, probe := open(t, root, "a"), open(t, root, "b")
	for bit := 0; bit < 8*MaxStampBytes; bit++ {
		stamp := sender.Stamp()
		stamp[bit/8] ^= 1 << (bit % 8)
		probe.Accept(stamp)
	}
	for _, text := range []string{"!", "=", sender.StampText()[1:], strings.Repeat(sender.StampText(), 100)} {
		probe.AcceptText(text)
	}
	expectClock(t, probe, 8*MaxStampBytes+4, true)
}

func TestAfterAPartialStampADoubtPrecedesEachChangeAndStamp(t *testing.T) {
	root := t.TempDir()
	probe, stranger := open(t, root, "b"), must(Config{Run: "another", Spool: root}.Open("a"))
	defer stranger.Close()
	probe.AcceptText(stranger.StampText() + PartialMark)
	expectClock(t, probe, 0, false)

	probe.AcceptText(open(t, root, "a").StampText() + PartialMark)
	expectClock(t, probe, 1, true)
	probe.Flag("x").Set(true)
	expectClock(t, probe, 4, true)
	probe.Close()
	expectClock(t, open(t, root, "b"), 5+3, true) // RESTART, DAMAGE and RESUME.
}

func TestACallAfterTheCloseLosesTheClock(t *testing.T) {
	for _, late := range []func(*Probe){func(p *Probe) { p.Flag("x").Set(true) }, func(p *Probe) { p.Accept(p.Stamp()) }} {
		probe := open(t, t.TempDir(), "a")
		probe.Close()
		probe.Flag("x").Set(false)
		expectClock(t, probe, 0, false)
		late(probe)
		expectStamp(t, probe, "_w")
	}
}

// The changes overflow the slots, so the race detector also sees the spills.
func TestManyGoroutinesLoseNoChange(t *testing.T) {
	const goroutines, rounds = 64, 1000
	probe := open(t, t.TempDir(), "a")
	defer probe.Flag("shared").Hold().Release()
	var all sync.WaitGroup
	all.Add(goroutines)
	for key := int64(0); key < goroutines; key++ {
		go func(key int64) {
			defer all.Done()
			for round := 0; round < rounds; round++ {
				probe.KeyedFlag("own").HoldInt(key).Release()
				probe.Flag("shared").Hold().Release()
				probe.Accept(probe.Stamp())
			}
		}(key)
	}
	all.Wait()
	expectClock(t, probe, 1+4*goroutines*rounds, false)
}

func TestNoCallAllocates(t *testing.T) {
	for _, call := range commonCalls(t) {
		turn := 0
		if count := testing.AllocsPerRun(500, func() { call.make(turn); call.make(turn + 1); turn += 2 }); count != 0 {
			t.Errorf("%s allocates %v times in two calls", call.name, count)
		}
	}
}
