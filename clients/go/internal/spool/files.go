//go:build linux

package spool

import (
	"os"
	"path/filepath"
	"syscall"
	"unsafe"
)

const fileMode, directoryMode = 0o600, 0o700

func withFile(path string, flags int, use func(*os.File) error) error {
	file, err := os.OpenFile(path, flags, fileMode)
	if err != nil {
		return err
	}
	if err := use(file); err != nil {
		file.Close()
		return err
	}
	return file.Close()
}

// appendTo creates the file if it is missing.
func appendTo(path string, content []byte) error {
	return withFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, func(file *os.File) error {
		_, err := file.Write(content)
		return err
	})
}

func syncPath(path string) error { return withFile(path, os.O_RDONLY, (*os.File).Sync) }

// writeDurably makes a file appear whole or not at all.
func writeDurably(path string, content []byte) error {
	draft, err := os.CreateTemp(filepath.Dir(path), "*.draft")
	if err != nil {
		return err
	}
	defer os.Remove(draft.Name())
	defer draft.Close()
	turnOffCopyOnWrite(draft)
	return finishAndMove(draft, content, path)
}

func finishAndMove(file *os.File, rest []byte, path string) error {
	if _, err := file.Write(rest); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return syncPath(filepath.Dir(path))
}

// A marker is a file that says something by being there. Looking for it allocates nothing.
type marker []byte

func newMarker(absolutePath string) marker { return append(marker(absolutePath), 0) }

func (m marker) exists() bool {
	_, _, failure := syscall.Syscall(syscall.SYS_FACCESSAT, 0, uintptr(unsafe.Pointer(&m[0])), syscall.F_OK)
	return failure == 0
}

func exists(absolutePath string) bool { return newMarker(absolutePath).exists() }
