package cutwatch

import (
	"encoding/hex"
	"flag"
	"fmt"
	"net"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"cutwatch/internal/format"
	"cutwatch/internal/history"
)

type memorySink struct {
	history.Sink
	full, unrecorded bool
	written          []byte
}

func (s *memorySink) HasRoom(int, bool) bool { return !s.full }
func (s *memorySink) HasRecovered() bool     { return !s.full }
func (s *memorySink) Append(record []byte)   { s.written = append(s.written, record...) }
func (*memorySink) Commit(*history.State)    {}
func (*memorySink) MarkTiming()              {}
func (s *memorySink) BeginEnding() bool      { return s.unrecorded }
func (s *memorySink) SetUnrecorded(now bool) { s.unrecorded = now }
func (*memorySink) WasStampLost() bool       { return false }
func (*memorySink) Close()                   {}

type scripted struct {
	Probe
	sink  memorySink
	keys  format.RunKeys
	wall  int64
	holds [4]Hold
}

// play gives the stamp that the operation makes, or else what it adds to the history.
func (p *scripted) play(name, operation string, arguments []string) string {
	arguments = append(arguments, "")
	switch operation {
	case "stamp":
		return hex.EncodeToString(p.Stamp())
	case "text-stamp":
		return p.StampText()
	case "open":
		p.keys, p.wall = format.KeysOf(arguments[0]), must(strconv.ParseInt(arguments[3], 10, 64))
		id := must(strconv.ParseUint(arguments[2], 16, 64))
		p.recorder = history.NewRecorder(arguments[0], id, &p.sink, history.State{}, func() int64 { return p.wall })
		p.recorder.Open(history.Origin{Process: name, Host: "h"}, false)
	case "wall":
		p.wall = must(strconv.ParseInt(arguments[0], 10, 64))
	case "set":
		if flag, key, keyed := strings.Cut(strings.TrimSuffix(arguments[0], "]"), "["); keyed {
			p.KeyedFlag(flag).SetWithNote(key, arguments[1] == "true", arguments[2])
		} else {
			p.Flag(flag).SetWithNote(arguments[1] == "true", arguments[2])
		}
	case "hold":
		flag, key, _ := strings.Cut(strings.TrimSuffix(arguments[0], "]"), "[")
		p.holds[must(strconv.Atoi(arguments[1]))] = p.KeyedFlag(flag).Hold(key)
	case "release":
		p.holds[must(strconv.Atoi(arguments[0]))].ReleaseWithNote(arguments[1])
	case "mark":
		p.Flag(arguments[0]).Mark()
	case "gauge":
		p.setGauge(arguments[0], arguments[1], arguments[2])
	case "accept":
		p.Accept(must(hex.DecodeString(arguments[0])))
	case "text-accept":
		p.AcceptText(arguments[0])
	case "accept-lost":
		p.AcceptLost()
	case "space-out":
		p.sink.full = true
		p.Accept(p.keys.AppendStamp(nil, 1, 0)) // Only a PEER, which finds no room.
	case "space-back":
		p.sink.full = false
		p.recorder.Resume()
	case "restart":
		p.recorder.Restart(false)
	case "close":
		p.Close()
	default:
		return "an unknown operation"
	}
	written := hex.EncodeToString(p.sink.written)
	p.sink.written = nil
	return written
}

func (p *scripted) setGauge(gauge, value, note string) {
	name, key, keyed := strings.Cut(strings.TrimSuffix(gauge, "]"), "[")
	var parts []any
	for _, part := range strings.Split(key, "|") {
		parts = append(parts, part)
	}
	switch {
	case value == "null" && keyed:
		p.KeyedGauge(name).Clear(KeyOf(parts...))
	case value == "null":
		p.Gauge(name).Clear()
	case keyed:
		p.KeyedGauge(name).SetWithNote(KeyOf(parts...), must(strconv.ParseInt(value, 10, 64)), note)
	default:
		p.Gauge(name).SetWithNote(must(strconv.ParseInt(value, 10, 64)), note)
	}
}

// TestMain plays one process's script instead of the tests, if the Java probe's SameBytesTest gives it one.
func TestMain(tests *testing.M) {
	script := flag.String("script", "", "a file of operations to play")
	if flag.Parse(); *script == "" {
		os.Exit(tests.Run())
	}
	var process scripted
	for _, line := range strings.Split(string(must(os.ReadFile(*script))), "\n") {
		words := strings.Fields(line)
		fmt.Println(process.play(words[0], words[1], words[2:]))
	}
}

func TestBytesAreTheSamePartAsTheirString(t *testing.T) {
	if key := KeyOf([]byte("a,\xff"), 17); key != "a%2C\xff,17" {
		t.Errorf("the key is %q", key)
	}
}

func TestBytesOfANamedTypeOrAnArrayAreTheSamePartToo(t *testing.T) {
	type rowKey []byte
	if key := KeyOf(rowKey("row"), [2]byte{'i', 'd'}, nil); key != "row,id,<nil>" {
		t.Errorf("the key is %q", key)
	}
}

func TestBytesThatHaveATextOfTheirOwnKeepIt(t *testing.T) {
	if key := KeyOf(net.IP{10, 0, 0, 7}); key != "10.0.0.7" {
		t.Errorf("the key is %q", key)
	}
}

func TestManyGaugeKeysCostAFlagNothing(t *testing.T) {
	var p scripted
	p.play("a", "open", strings.Fields("demo direct 1 0"))
	for key := int64(0); key < 60_000; key++ {
		p.KeyedGauge("offset").SetInt(key, 1)
	}
	p.play("a", "set", strings.Fields("lock[1] true"))
	if raise := p.play("a", "hold", strings.Fields("lock[2] 0")); raise != "2b0004" {
		t.Errorf("the hold wrote %s", raise)
	}
}

func TestEveryVectorOfADirectProbeGivesItsBytes(t *testing.T) {
	page, played := string(must(os.ReadFile("../../docs/formats.md"))), 0
	for _, script := range regexp.MustCompile("(?s)```vectors\n(.*?)\n```").FindAllStringSubmatch(page, -1) {
		processes := map[string]*scripted{}
		for _, line := range strings.Split(script[1], "\n") {
			operation, want, _ := strings.Cut(line, "=")
			words, got := strings.Fields(operation), ""
			if words[1] == "open" && words[3] == "direct" {
				processes[words[0]] = &scripted{}
			}
			if words[0] == "hash" {
				seed := must(strconv.ParseUint(words[1], 10, 64))
				got = fmt.Sprintf("%016x", format.Hash(seed, []byte(strings.Join(words[2:], ""))))
			} else if process := processes[words[0]]; process != nil {
				got = process.play(words[0], words[1], words[2:])
			} else {
				continue
			}
			if played++; got != strings.TrimSpace(want) {
				t.Errorf("%s\ngave %s", line, got)
			}
		}
	}
	if played < 45 {
		t.Errorf("found only %d vectors", played)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
