//go:build linux

package spool

import (
	"io"
	"os"
	"path/filepath"
)

// archived is where a shipper puts a main file some time after its process has ended.
func archived(path string) string {
	directory, name := filepath.Split(path)
	return filepath.Join(directory, "ended", name[:2], name)
}

// restore brings a main file back if it is archived, with all its disk space. The caller holds its lock.
func restore(path string) error {
	if !exists(archived(path)) {
		return nil
	}
	return withFile(archived(path), os.O_WRONLY, func(file *os.File) error {
		size, err := file.Seek(0, io.SeekEnd)
		if err != nil {
			return err
		}
		return finishAndMove(file, make([]byte, greater(0, fileBytes-size)), path)
	})
}

// leaveArchive is for a file that has been marked, since no shipper looks there.
func leaveArchive(path string) error {
	if !exists(archived(path)) {
		return nil
	}
	lock, _, err := acquire(path, asSealer)
	if lock == nil {
		return err
	}
	defer lock.close()
	return restore(path)
}
