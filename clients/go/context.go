package cutwatch

import (
	"context"
	"fmt"
)

// WithContext returns the same flag, whose changes give ctx to Config.Context. So do its holds' releases.
func (f Flag) WithContext(ctx context.Context) Flag { return Flag{f.named.with(ctx)} }

// WithContext is as for a Flag.
//
//	defer lock.WithContext(ctx).Hold(account).Release()
func (f KeyedFlag) WithContext(ctx context.Context) KeyedFlag { return KeyedFlag{f.named.with(ctx)} }

// WithContext is as for a Flag.
func (g Gauge) WithContext(ctx context.Context) Gauge { return Gauge{g.named.with(ctx)} }

// WithContext is as for a Flag.
func (g KeyedGauge) WithContext(ctx context.Context) KeyedGauge { return KeyedGauge{g.named.with(ctx)} }

func (n namedFlags) with(ctx context.Context) namedFlags {
	n.notes.ctx = ctx
	return n
}

// contextNotes puts the text of a context before notes.
type contextNotes struct {
	describe func(context.Context) string // Nil if the setting is off.
	ctx      context.Context
}

// complete runs the application's code, so call it without the recorder's lock.
func (c contextNotes) complete(note string) string {
	if c.describe == nil {
		return note
	}
	text := c.text()
	if text == "" || note == "" {
		return text + note
	}
	return text + ": " + note
}

func (c contextNotes) text() (text string) {
	defer func() {
		if cause := recover(); cause != nil { // The change itself must not be lost.
			text = fmt.Sprintf("no context: %v", cause)
		}
	}()
	return c.describe(c.ctx)
}
