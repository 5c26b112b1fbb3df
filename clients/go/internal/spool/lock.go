//go:build linux

package spool

import (
	"os"
	"sync"
	"syscall"
	"time"
)

const (
	turnByte, aliveByte, plainByte = 0, 1, 2
	// F_OFD_SETLK. Such a lock belongs to the open file, so reading the spool does not drop it.
	setOpenFileLock = 37
	patience        = 5 * time.Second
)

// A role says whether a writer shows its history as alive.
type role bool

const asSealer, asProbe role = false, true

// A writerLock gives a history one writer at a time.
type writerLock struct {
	claim   claim
	claimed bool
	mutex   sync.Mutex
	file    *os.File // Nil once closed.
}

// acquire waits for a sealer. If it gets no lock, it says what is known of the history's owner.
func acquire(mainFile string, as role) (*writerLock, owner, error) {
	for {
		file, err := os.OpenFile(mainFile+".lock", os.O_RDWR|os.O_CREATE, fileMode)
		if err != nil {
			return nil, unknownOwner, err
		}
		lock := &writerLock{claim: claim(mainFile), file: file}
		owner := lock.take(as)
		// A shipper that archives the spool removes this file, whose locks then stop nobody.
		var status syscall.Stat_t
		wasRemoved := syscall.Fstat(int(file.Fd()), &status) == nil && status.Nlink == 0
		if owner == noOwner && !wasRemoved {
			lock.claim.erase()
			if lock.claimed = as == asProbe; lock.claimed {
				lock.claim.write()
			}
			return lock, noOwner, nil
		}
		lock.close()
		if !wasRemoved {
			return nil, owner, nil
		}
	}
}

func (l *writerLock) take(as role) owner {
	for start := time.Now(); time.Since(start) < patience; time.Sleep(time.Millisecond) {
		switch {
		case l.try(turnByte, syscall.F_WRLCK):
			owner := l.claim.owner()
			if owner == livingOwner || owner == unknownOwner {
				return owner
			}
			if owner == noOwner && (as == asSealer || l.retakePlain() && l.try(aliveByte, syscall.F_WRLCK)) {
				return owner
			}
			l.try(turnByte, syscall.F_UNLCK)
		case l.try(aliveByte, syscall.F_RDLCK):
			l.try(aliveByte, syscall.F_UNLCK)
		default:
			return livingOwner
		}
	}
	return unknownOwner
}

// retakePlain takes the lock that goes early in an exit, for a shipper in another container.
// The application drops it if it reads its own spool.
func (l *writerLock) retakePlain() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.file != nil && setLock(l.file, syscall.F_SETLK, plainByte, syscall.F_WRLCK) == nil
}

func (l *writerLock) close() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.file == nil {
		return
	}
	if l.claimed {
		l.claim.erase()
	}
	l.try(aliveByte, syscall.F_UNLCK) // A child that is just being started shares the open file.
	l.try(turnByte, syscall.F_UNLCK)
	l.file.Close()
	l.file = nil
}

func (l *writerLock) try(index int64, kind int16) bool {
	return setLock(l.file, setOpenFileLock, index, kind) == nil
}

func setLock(file *os.File, command int, index int64, kind int16) error {
	return syscall.FcntlFlock(file.Fd(), command, &syscall.Flock_t{Type: kind, Start: index, Len: 1})
}

func isLocked(path string) bool {
	return syscall.EAGAIN == withFile(path, os.O_RDONLY, func(file *os.File) error {
		return setLock(file, setOpenFileLock, 0, syscall.F_RDLCK)
	})
}
