//go:build linux

package spool

import (
	"errors"
	"io"
	"os"
	"sort"

	"cutwatch/internal/format"
)

// A predecessor is a history that a process may continue, with its header as it was found.
type predecessor struct {
	image
	path string
}

// predecessors come last alive first, since the newest may be a second copy that came and went.
func (o *opener) predecessors() (found []predecessor, err error) {
	name := format.HashName(o.origin.Process)
	ids, err := o.index.histories(name)
	for id := range ids {
		path := o.index.mainFile(name, id)
		header, err := readHeader(path)
		if err != nil {
			return nil, err
		}
		if header != nil && o.canContinue(header) {
			found = append(found, predecessor{header, path})
		}
	}
	sort.Slice(found, func(i, j int) bool {
		a, b := found[i].lastAliveMicros(), found[j].lastAliveMicros()
		return a > b || a == b && found[i].path > found[j].path
	})
	return found, err
}

func (o *opener) canContinue(m image) bool {
	return string(m[:len(magic)]) == magic && 1 <= m.half(versionAt) && m.half(versionAt) <= version &&
		m.half(kindAt) == directKind && m.hasText(processAt, o.origin.Process) && o.boot.hasWritten(m)
}

// readHeader gives nil if the file is missing or cut short. It tries the archive second, so that a
// file on its way there is found in one place or the other.
func readHeader(path string) (image, error) {
	if header, err := readHeaderAt(path, fileBytes); header != nil || err != nil {
		return header, err
	}
	return readHeaderAt(archived(path), headerBytes)
}

func readHeaderAt(path string, leastSize int64) (header image, err error) {
	err = withFile(path, os.O_RDONLY, func(file *os.File) error {
		size, err := file.Seek(0, io.SeekEnd)
		if size >= leastSize {
			header = make(image, headerBytes)
			_, err = file.ReadAt(header, 0)
		}
		return err
	})
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	return header, err
}

type double struct {
	predecessor
	// Nothing shows that it outlived the continued one. To hear it could then hide a race.
	isUnsure bool
}

// A running shipper finds a death well within this.
const watchedMicros = 1e6

// doublesOf gives the others that may have been the process: each that may have outlived it, as a
// daemon does, and the newest copy, which may have replaced it.
func doublesOf(taken int, all []predecessor, now boot) (doubles []double) {
	// If the clock has been set back, even after a step forward, its times may be later than those of
	// namesakes that outlived it.
	isAhead := 1000*all[taken].load(bootedAt)-now.startMicros > watchedMicros ||
		all[taken].lastAliveMicros()-wallMicros() > watchedMicros
	created := func(i int) int64 { return all[i].load(createdAt) - bitIf(isAhead, all[i].load(bootedAt)) }
	newest := taken
	for i := taken + 1; i < len(all); i++ {
		if !all[i].isSet(forkedAt) && created(i) > created(newest) {
			newest = i
		}
	}
	for i, other := range all {
		isUntried := i > taken || other.isSet(forkedAt)
		if isUntried && (i == newest || isAhead || other.deadByMicros() > all[taken].lastAliveMicros()) {
			seen := other.lastAliveMicros()
			isUnsure := i != newest && seen <= all[taken].lastAliveMicros() && (isAhead || other.deadByMicros()-seen > watchedMicros)
			doubles = append(doubles, double{other, isUnsure})
		}
	}
	return doubles
}

// giveUp is for one whose lock could not be had, and says whether its process may have died. No
// RESTART then ends its open intervals, so a gap must.
func (p predecessor) giveUp(owner owner) (mayHaveDied bool) {
	if owner != unknownOwner {
		return false
	}
	if now, _ := readHeader(p.path); now != nil && now.lastAliveMicros() > p.lastAliveMicros() {
		return false
	}
	if s, err := openSink(p.path, nil, 0); err == nil {
		defer s.unmap()
		s.SetUnrecorded(true)
	}
	return true
}
