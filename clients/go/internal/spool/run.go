//go:build linux

package spool

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"cutwatch/internal/format"
)

const writable = 2 // W_OK

var errFinished = errors.New("the run has finished")

// A runDirectory is an absolute path.
type runDirectory string

func openRunDirectory(root, run string) (runDirectory, error) {
	if err := os.MkdirAll(root, directoryMode); err != nil {
		return "", err
	}
	root, err := filepath.EvalSymlinks(root)
	if err == nil {
		root, err = filepath.Abs(root)
	}
	if err != nil {
		return "", err
	}
	d := runDirectory(filepath.Join(root, fmt.Sprintf("%016x.run", format.HashName(run))))
	name, err := os.ReadFile(d.file("name"))
	if errors.Is(err, os.ErrNotExist) {
		return d, d.create(run)
	} else if err == nil && string(name) != run {
		err = fmt.Errorf("%s belongs to another run", d)
	}
	return d, err
}

func (d runDirectory) create(run string) error {
	if err := os.MkdirAll(string(d), directoryMode); err != nil {
		return err
	}
	if err := syncPath(d.root()); err != nil {
		return err
	}
	return writeDurably(d.file("name"), []byte(run))
}

func (d runDirectory) root() string            { return filepath.Dir(string(d)) }
func (d runDirectory) file(name string) string { return filepath.Join(string(d), name) }

func (d runDirectory) checkUnfinished() error {
	if !exists(d.file("finished")) {
		return nil
	}
	// The mark may be that of an earlier run of this name, and the new one must then get a gap.
	err := appendTo(d.file("turned-away"), nil)
	if err == nil {
		err = syncPath(string(d))
	}
	if err != nil {
		warn("cannot note that a probe came too late: %v", err)
	}
	// A shipper removes the mark before it looks for that note, so one sees what the other did.
	if exists(d.file("finished")) {
		return errFinished
	}
	return nil
}

// markLife lets a shipper that asks for it tell that an unlisted history has been deleted.
func (d runDirectory) markLife(s *sink) error {
	marks := filepath.Join(d.root(), "unshipped")
	if syscall.Access(marks, writable) != nil {
		return nil
	}
	ofRun := filepath.Join(marks, strings.TrimSuffix(filepath.Base(string(d)), ".run"))
	mark := func(start int64) string {
		return fmt.Sprintf("%s/%s.%d", ofRun, strings.TrimSuffix(filepath.Base(s.path), ".spool"), start)
	}
	if err := os.Mkdir(ofRun, directoryMode); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	if err := appendTo(mark(s.end), nil); err != nil {
		return err
	}
	if earlier := s.load(lifeStartAt); earlier != s.end {
		_ = os.Remove(mark(earlier)) // A shipper may have renamed it.
	}
	s.store(lifeStartAt, s.end)
	return nil
}
