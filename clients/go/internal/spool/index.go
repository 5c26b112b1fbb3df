//go:build linux

package spool

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strconv"

	"cutwatch/internal/format"
)

const (
	rowBytes         = 16
	randomIDBits     = 36
	historiesInGroup = 12
)

var mainFileName = regexp.MustCompile(`^([0-9a-f]{16})-([0-9a-f]{12})\.spool$`)

// An index finds the histories of one process's name without listing the run's directory.
type index struct{ runDirectory }

func openIndex(d runDirectory) (index, error) {
	x := index{d}
	if exists(x.countFile()) {
		return x, nil
	}
	entries, err := os.ReadDir(string(d))
	for _, entry := range entries {
		if parts := mainFileName.FindStringSubmatch(entry.Name()); parts != nil && err == nil {
			name, _ := strconv.ParseUint(parts[1], 16, 64)
			id, _ := strconv.ParseUint(parts[2], 16, 64)
			err = x.addRow(name, id)
		}
	}
	if err != nil {
		return x, err
	}
	return x, appendTo(x.countFile(), nil)
}

func (x index) countFile() string         { return x.file("index") }
func (x index) bucket(name uint64) string { return x.file(fmt.Sprintf("index.%02x", name>>56)) }

func (x index) mainFile(name, id uint64) string {
	return x.file(fmt.Sprintf("%016x-%012x.spool", name, id))
}

func (x index) addRow(name, id uint64) error {
	return appendTo(x.bucket(name), binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, name), id))
}

// addNew draws an id. It comes before the history's file, so that a kill cannot leave one unlisted.
func (x index) addNew(name uint64, boot boot) (id uint64, err error) {
	count, err := os.Stat(x.countFile())
	if err != nil {
		return 0, err
	}
	if err := binary.Read(rand.Reader, binary.LittleEndian, &id); err != nil {
		return 0, err
	}
	// Stores keep together the histories whose ids differ only in the random bits.
	group := format.HashName(boot.id+string(x.runDirectory)) + uint64(count.Size())/historiesInGroup
	id = (group<<randomIDBits | id>>(64-randomIDBits)) & format.IDMask
	if err := x.addRow(name, id); err != nil {
		return 0, err
	}
	return id, appendTo(x.countFile(), []byte{0})
}

// histories gives all the ids that were ever added for the name.
func (x index) histories(name uint64) (map[uint64]bool, error) {
	rows, err := os.ReadFile(x.bucket(name))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	ids := map[uint64]bool{}
	for ; len(rows) >= rowBytes; rows = rows[rowBytes:] {
		if binary.LittleEndian.Uint64(rows) == name {
			ids[binary.LittleEndian.Uint64(rows[8:])] = true
		}
	}
	return ids, err
}
