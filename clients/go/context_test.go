package cutwatch

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

type traceKey struct{}

func traced(id string) context.Context {
	return context.WithValue(context.Background(), traceKey{}, id)
}

func expectRecorded(t *testing.T, describe func(context.Context) string, use func(*Probe), notes ...string) string {
	t.Helper()
	root := t.TempDir()
	probe := must(Config{Run: run, Spool: root, Context: describe}.Open("a"))
	use(probe)
	probe.Close()
	var spooled strings.Builder
	must(0, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			spooled.Write(must(os.ReadFile(path)))
		}
		return err
	}))
	for _, note := range notes {
		if !strings.Contains(spooled.String(), note) {
			t.Errorf("the spool lacks %q", note)
		}
	}
	return spooled.String()
}

func traceOf(ctx context.Context) string { return ctx.Value(traceKey{}).(string) }

func TestEachKindOfChangeHasItsContextBeforeItsNote(t *testing.T) {
	expectRecorded(t, traceOf, func(probe *Probe) {
		probe.Flag("leader").WithContext(traced("rise")).SetWithNote(true, "term 4")
		probe.Flag("leader").WithContext(traced("the fall")).Set(false)
		probe.KeyedFlag("lock").WithContext(traced("hold")).HoldWithNote("k", "taken").ReleaseWithNote("expired")
		probe.KeyedFlag("paid").WithContext(traced("the mark")).MarkInt(7)
		probe.Gauge("term").WithContext(traced("value")).SetWithNote(4, "elected")
		probe.KeyedGauge("feed").WithContext(traced("keyed value")).Set("k", 1)
		probe.KeyedGauge("feed").WithContext(traced("the clearing")).Clear("k")
	}, "rise: term 4", "the fall", "hold: taken", "hold: expired", "the mark", "value: elected", "keyed value", "the clearing")
}

func TestAFlagWithNoContextGivesTheBackground(t *testing.T) {
	describe := func(ctx context.Context) string {
		return map[bool]string{true: "background"}[ctx == context.Background()]
	}
	spooled := expectRecorded(t, describe, func(probe *Probe) {
		leader := probe.Flag("leader")
		leader.WithContext(traced("1")).SetWithNote(true, "elected")
		leader.SetWithNote(false, "deposed")
	}, "elected", "background: deposed")
	if strings.Contains(spooled, ": elected") {
		t.Error("an empty text has a separator")
	}
}

func TestAPanicInTheContextLosesNoChange(t *testing.T) {
	expectRecorded(t, traceOf, func(probe *Probe) {
		probe.Flag("leader").SetWithNote(true, "term 4")
		expectClock(t, probe, 1, false)
	}, "no context: interface conversion", ": term 4")
}
