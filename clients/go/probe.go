// Package cutwatch is the probe for Go. It keeps a process's flags and stamps its messages, so that
// Cutwatch can tell whether states of different processes could have coexisted.
//
//	probe, err := cutwatch.Open("replica-a")
//	leader := probe.Flag("leader")
//
//	leader.Set(true)
//	send(probe.Stamp(), payload) // every outgoing message
//	probe.Accept(message.Stamp)  // every incoming one, before acting on it
//
// Every method is safe for concurrent use. None waits for the debugger or uses the network.
package cutwatch

import (
	"encoding/base64"
	"strings"

	"cutwatch/internal/format"
	"cutwatch/internal/history"
)

const (
	// StampHeader is the name under which adapters put a stamp in a header.
	StampHeader = "cutwatch-stamp"
	// MaxStampBytes is the most that AppendStamp adds. A stamp can be shorter, so send its length too.
	MaxStampBytes = format.StampBytes
	// PartialMark ends the text of a stamp if more of its message leaves later, as a streamed body does.
	// A receiver that calls AcceptLost after each later piece may cut it off.
	PartialMark = "~"

	stampTextBytes = 22
)

// A Probe is one process's connection to Cutwatch. The zero Probe does nothing.
type Probe struct {
	enabled  bool
	recorder *history.Recorder // Nil also if the run had finished.
	notes    contextNotes
}

// Enabled reports whether a run is configured. If not, stamps are empty.
func (p *Probe) Enabled() bool { return p.enabled }

// Stamp returns the stamp for an outgoing message. It may be accepted late, twice, by many or never.
func (p *Probe) Stamp() []byte { return p.AppendStamp(make([]byte, 0, MaxStampBytes)) }

// AppendStamp appends the stamp to a message. Unlike Stamp, it allocates nothing if that has room.
func (p *Probe) AppendStamp(message []byte) []byte {
	switch {
	case p.recorder != nil:
		return p.recorder.AppendStamp(message)
	case p.enabled:
		return append(message, format.Unreadable)
	}
	return message
}

// StampText returns the stamp as URL-safe text, for a header or a text column.
func (p *Probe) StampText() string { return string(p.AppendStampText(make([]byte, 0, stampTextBytes))) }

// AppendStampText appends that text to a message.
func (p *Probe) AppendStampText(message []byte) []byte {
	var text [stampTextBytes]byte
	stamp := p.AppendStamp(make([]byte, 0, MaxStampBytes))
	base64.RawURLEncoding.Encode(text[:], stamp)
	return append(message, text[:base64.RawURLEncoding.EncodedLen(len(stamp))]...)
}

// Accept takes in an incoming message's stamp. An empty one, or a sound one of another run, counts
// as a message with no stamp. A damaged one is a doubt.
func (p *Probe) Accept(stamp []byte) {
	if p.recorder != nil {
		p.recorder.Accept(stamp, false)
	}
}

// AcceptText is Accept for the text form. Once a text has ended in PartialMark, a doubt precedes
// each of the probe's changes and stamps.
func (p *Probe) AcceptText(text string) {
	if p.recorder == nil {
		return
	}
	unmarked := strings.TrimSuffix(text, PartialMark)
	stamp := make([]byte, stampTextBytes)
	if len(unmarked) > len(stamp) {
		stamp = make([]byte, len(unmarked))
	}
	size, err := base64.RawURLEncoding.Decode(stamp, []byte(strings.TrimRight(unmarked, "=")))
	if err != nil || size == 0 && unmarked != "" {
		stamp[0], size = format.Unreadable, 1
	}
	p.recorder.Accept(stamp[:size], unmarked != text)
}

// AcceptLost records a doubt: a signal has arrived from a process of the run, and its stamp is
// missing. A match that the stamp could have ruled out becomes a gap.
func (p *Probe) AcceptLost() {
	if p.recorder != nil {
		p.recorder.AcceptLost()
	}
}

// Close ends the history, and never fails. Call it after the last change and the last receive,
// since later ones are gaps. A process that exits without it loses nothing.
func (p *Probe) Close() error {
	if p.recorder != nil {
		p.recorder.Close()
	}
	return nil
}
