//go:build linux

package spool

import (
	"os"
	"syscall"
	"unsafe"
)

// On Btrfs a store to a mapped page needs a new block, and on a full disk it raises SIGBUS. An
// attribute of the file turns that off. Such a store then still takes milliseconds, as the kernel
// first looks for room, so a history has a gap while the disk is nearly full.
const (
	getAttributes  = 0x80006601 | unsafe.Sizeof(0)<<16
	setAttributes  = 0x40006602 | unsafe.Sizeof(0)<<16
	noCopyOnWrite  = 0x800000
	leastFreeBytes = 8 << 20
)

func attributes(file *os.File) (bits int) {
	_, _, _ = syscall.Syscall(syscall.SYS_IOCTL, file.Fd(), getAttributes, uintptr(unsafe.Pointer(&bits)))
	return bits
}

// turnOffCopyOnWrite needs an empty file. Other file systems refuse.
func turnOffCopyOnWrite(file *os.File) {
	bits := attributes(file) | noCopyOnWrite
	_, _, _ = syscall.Syscall(syscall.SYS_IOCTL, file.Fd(), setAttributes, uintptr(unsafe.Pointer(&bits)))
}

func isNearlyFull(path string) bool { return hasLessFree(path, leastFreeBytes) }

func hasLessFree(path string, bytes uint64) bool {
	var disk syscall.Statfs_t
	return syscall.Statfs(path, &disk) == nil && disk.Bavail*uint64(disk.Frsize) < bytes
}
