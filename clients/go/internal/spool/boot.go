//go:build linux

package spool

import (
	"fmt"
	"math"
	"os"
	"runtime"
	"strings"
	"syscall"
	"time"
	"unsafe"

	"cutwatch/internal/format"
)

const (
	bootIDFile      = "/proc/sys/kernel/random/boot_id"
	sameStartMillis = 1000
	clockReadings   = 8
	monotonicClock  = 1
)

// A boot is what tells this one of the host from earlier ones.
type boot struct {
	id           string
	isContainers bool // A container has mounted an id of its own over the kernel's.
	startMicros  int64
}

func thisBoot() (boot, error) {
	id, err := os.ReadFile(bootIDFile)
	return boot{strings.TrimSpace(string(id)), deviceOf(bootIDFile) != deviceOf("/proc"), startMicros()}, err
}

func (b boot) hasWritten(m image) bool {
	if m.hasText(bootIDAt, b.id) || uint64(m.load(seenInBootAt)) == format.HashName(b.id) {
		return true
	}
	apart := m.load(bootedAt) - b.startMicros/1000
	return (b.isContainers || m.isSet(containersBootAt)) && greater(apart, -apart) <= sameStartMillis
}

func (b boot) provenance(root string) ([]int64, error) {
	var directory syscall.Stat_t
	err := syscall.Stat(root, &directory)
	host := format.HashName(fmt.Sprintf("%d %d", directory.Dev, directory.Ino))
	return []int64{int64(format.HashName(b.id)), int64(host), b.startMicros}, err
}

func deviceOf(path string) uint64 {
	var status syscall.Stat_t
	_ = syscall.Stat(path, &status)
	return uint64(status.Dev)
}

// startMicros is the wall clock less the monotonic one. A thread may be descheduled between the
// two, so the quickest reading counts.
func startMicros() (micros int64) {
	quickest := int64(math.MaxInt64)
	for i := 0; i < clockReadings; i++ {
		before, wall, after := monotonicNanos(), time.Now().UnixNano(), monotonicNanos()
		if after-before < quickest {
			quickest, micros = after-before, (wall-before)/1000
		}
	}
	return micros
}

func monotonicNanos() int64 {
	var now syscall.Timespec
	_, _, _ = syscall.RawSyscall(syscall.SYS_CLOCK_GETTIME, monotonicClock, uintptr(unsafe.Pointer(&now)), 0)
	return now.Nano()
}

func wallMicros() int64 {
	// This reads one clock where time.Now reads two. On other processors it is a system call.
	if now := new(syscall.Timeval); runtime.GOARCH == "amd64" && syscall.Gettimeofday(now) == nil {
		return now.Nano() / 1000
	}
	return time.Now().UnixMicro()
}
