//go:build linux

package spool

import (
	"os"
	"path/filepath"
	"syscall"
)

const (
	xfsMagic     = 0x58465342
	unshareRange = 0x40 // FALLOC_FL_UNSHARE_RANGE
	reserveBytes = 1 << 20
)

// On XFS a plain copy shares a file's blocks, and a store to a mapped page then needs a new one. So
// a blockReserve keeps room in a file with no name, which no copy can share. When the disk is nearly
// full it spends that on blocks of the main file's own.
type blockReserve struct {
	mainFile string
	isNeeded bool
	room     *os.File
}

func newBlockReserve(mainFile string) *blockReserve {
	var disk syscall.Statfs_t
	r := &blockReserve{mainFile: mainFile, isNeeded: syscall.Statfs(mainFile, &disk) == nil && disk.Type == xfsMagic}
	r.tend()
	return r
}

func (r *blockReserve) tend() {
	switch {
	case r.room != nil && isNearlyFull(r.mainFile):
		r.free()
		_ = withFile(r.mainFile, os.O_WRONLY, func(file *os.File) error {
			return syscall.Fallocate(int(file.Fd()), unshareRange, 0, fileBytes)
		})
	case r.room == nil && r.isNeeded && !hasLessFree(r.mainFile, 2*leastFreeBytes):
		r.renew()
	}
}

func (r *blockReserve) renew() {
	if r.room, _ = os.CreateTemp(filepath.Dir(r.mainFile), "*.draft"); r.room == nil {
		return
	}
	if os.Remove(r.room.Name()) != nil || syscall.Fallocate(int(r.room.Fd()), 0, 0, reserveBytes) != nil {
		r.free()
	}
}

func (r *blockReserve) free() {
	if r.room != nil {
		_ = r.room.Truncate(0) // After a close alone, the system would free it some time later.
		r.room.Close()
		r.room = nil
	}
}
