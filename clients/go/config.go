package cutwatch

import (
	"context"
	"fmt"
	"os"
	"os/user"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"cutwatch/internal/format"
	"cutwatch/internal/nfc"
)

const (
	defaultSpoolLimit = 1 << 30
	leastSpoolLimit   = 16 << 10
)

// A Config has a probe's settings. Each that is zero comes from its environment variable, if it has one.
type Config struct {
	Run        string // CUTWATCH_RUN: the run's name. With none, the probe does nothing.
	Spool      string // CUTWATCH_SPOOL: the directory that this host's shipper reads.
	SpoolLimit int64  // CUTWATCH_SPOOL_LIMIT: the most unshipped bytes.

	// Context gives text to put before each change's note, such as a trace id. It runs on the caller's
	// goroutine, with the context from WithContext or else context.Background(). It must not use the probe.
	Context func(context.Context) string
}

// Open opens a probe with the environment's settings, which `cutwatch run` makes.
func Open(process string) (*Probe, error) { return Config{}.Open(process) }

// Open opens a probe. It fails for a bad name or setting, or if the spool cannot be created.
func (c Config) Open(process string) (_ *Probe, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("cutwatch: %w", err)
		}
	}()
	if c.Run == "" {
		c.Run = os.Getenv("CUTWATCH_RUN")
	}
	if c.Run == "" {
		return &Probe{}, nil
	}
	if err = c.complete(); err != nil {
		return nil, err
	}
	if process, err = checkedName("process", process); err != nil {
		return nil, err
	}
	recorder, err := c.openRecorder(process)
	if err != nil {
		return nil, err
	}
	return &Probe{enabled: true, recorder: recorder, notes: contextNotes{c.Context, context.Background()}}, nil
}

func (c *Config) complete() (err error) {
	if kind := os.Getenv("CUTWATCH_STAMPS"); kind != "" && !strings.EqualFold(kind, "direct") {
		return fmt.Errorf("the Go probe has only direct stamps, and CUTWATCH_STAMPS is %q", kind)
	}
	if c.Run, err = checkedName("run", c.Run); err != nil {
		return err
	}
	if c.SpoolLimit == 0 {
		if c.SpoolLimit, err = limitFromEnvironment(); err != nil {
			return err
		}
	}
	if c.SpoolLimit < leastSpoolLimit {
		return fmt.Errorf("the spool limit must be at least %d bytes, not %d", leastSpoolLimit, c.SpoolLimit)
	}
	if c.Spool == "" {
		c.Spool, err = spoolFromEnvironment()
	}
	return err
}

func limitFromEnvironment() (int64, error) {
	text := os.Getenv("CUTWATCH_SPOOL_LIMIT")
	if text == "" {
		return defaultSpoolLimit, nil
	}
	if size := regexp.MustCompile(`^(\d+)(?: ?([kmg])(?:i?b)?)?$`).FindStringSubmatch(strings.ToLower(text)); size != nil {
		shift := map[string]int{"k": 10, "m": 20, "g": 30}[size[2]]
		if count, err := strconv.ParseInt(size[1], 10, 64-shift); err == nil {
			return count << shift, nil
		}
	}
	return 0, fmt.Errorf("CUTWATCH_SPOOL_LIMIT is a size such as 65536, 64M or 2G, not %q", text)
}

func spoolFromEnvironment() (string, error) {
	if root := os.Getenv("CUTWATCH_SPOOL"); root != "" {
		return root, nil
	}
	home := os.Getenv("HOME")
	if home == "" {
		current, err := user.Current()
		if err != nil {
			return "", fmt.Errorf("neither CUTWATCH_SPOOL nor HOME is set: %w", err)
		}
		home = current.HomeDir
	}
	return filepath.Join(home, ".cutwatch", "spool"), nil
}

func checkedName(what, name string) (string, error) {
	normal := string(nfc.Append(nil, name))
	if name == "" || format.Storable(name) != normal {
		return "", fmt.Errorf("a %s's name must be 1 to %d bytes of valid Unicode", what, format.MaxTextBytes)
	}
	return normal, nil
}
