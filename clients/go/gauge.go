package cutwatch

import (
	"cutwatch/internal/format"
	"cutwatch/internal/history"
)

// A Gauge is a named whole number of the process, which has no value until it is set.
// Copies are the same gauge.
type Gauge struct{ named namedFlags }

// A KeyedGauge is a family of gauges such as checkpoint[orders], with keys as in a KeyedFlag.
type KeyedGauge struct{ named namedFlags }

// A history has a gauge as a flag whose name ends in this.
const gaugeSuffix = " (gauge)"

// Gauge declares a gauge. It has nothing to do with a flag of the same name.
func (p *Probe) Gauge(name string) Gauge { return Gauge{p.declare(name, gaugeSuffix, history.Plain)} }

// KeyedGauge declares a family of gauges, one for each key.
func (p *Probe) KeyedGauge(name string) KeyedGauge {
	return KeyedGauge{p.declare(name, gaugeSuffix, history.Keyed)}
}

// Set changes the value. A repeat does nothing.
func (g Gauge) Set(value int64) { g.SetWithNote(value, "") }

// SetWithNote is Set with a note, which shows in explanations.
func (g Gauge) SetWithNote(value int64, note string) { g.named.setValue(format.NoKey, value, note) }

// Clear leaves the gauge with no value, so that no comparison with it holds.
func (g Gauge) Clear() { g.named.set(format.NoKey, false, "") }

// Set changes one key's value. A repeat does nothing.
func (g KeyedGauge) Set(key string, value int64) { g.SetWithNote(key, value, "") }

// SetInt is Set for a key that is a number.
func (g KeyedGauge) SetInt(key, value int64) { g.named.setValue(format.NumberKey(key), value, "") }

// SetWithNote is Set with a note, which shows in explanations.
func (g KeyedGauge) SetWithNote(key string, value int64, note string) {
	g.named.setValue(format.TextKey(key), value, note)
}

// Clear leaves one key with no value, and frees the memory that it took.
func (g KeyedGauge) Clear(key string) { g.named.set(format.TextKey(key), false, "") }

// ClearInt is Clear for a key that is a number.
func (g KeyedGauge) ClearInt(key int64) { g.named.set(format.NumberKey(key), false, "") }

func (n namedFlags) setValue(key format.Key, value int64, note string) {
	if n.flag != nil {
		n.flag.SetValue(key, value, n.notes.complete(note))
	}
}
