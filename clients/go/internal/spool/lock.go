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
	mapping []byte // Of the file, if there is a claim. It shows that no exec has replaced the probe.
	mutex   sync.Mutex
	file    *os.File // Nil once closed.
}

// acquire waits for a sealer or an exit. If it gets no lock, it says what is known of the history's owner.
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
			if as == asProbe {
				lock.makeClaim()
			}
			return lock, noOwner, nil
		}
		lock.close()
		if !wasRemoved {
			return nil, owner, nil
		}
	}
}

// makeClaim maps the file through another descriptor, since the system may free a mapping well
// after an exit, and the locks with it. Closing that one drops the plain lock.
func (l *writerLock) makeClaim() {
	err := withFile(l.file.Name(), os.O_RDONLY, func(file *os.File) (err error) {
		l.mapping, err = syscall.Mmap(int(file.Fd()), 0, 1, syscall.PROT_NONE, syscall.MAP_SHARED)
		return err
	})
	l.retakePlain()
	if err == nil {
		l.claim.write()
	}
}

func (l *writerLock) take(as role) owner {
	for start := time.Now(); time.Since(start) < patience; time.Sleep(time.Millisecond) {
		// Asked first, since an exit that has ended by then has also freed the locks.
		switch leaving := l.mayBeLeaving(); {
		case l.try(turnByte, syscall.F_WRLCK):
			owner := l.claim.owner()
			if owner == livingOwner && !leaving || owner == unknownOwner {
				return owner
			}
			if owner == noOwner && (as == asSealer || l.retakePlain() && l.try(aliveByte, syscall.F_WRLCK)) {
				return owner
			}
			l.try(turnByte, syscall.F_UNLCK)
		case !leaving && l.isHeld(aliveByte):
			return livingOwner
		}
	}
	return unknownOwner
}

// mayBeLeaving says whether the claim's owner has ended or may be about to, whatever it still holds.
func (l *writerLock) mayBeLeaving() bool {
	switch claimant, named := identityIn(l.claim.file()); {
	case !named:
		return false
	case claimant.procDevice == procDevice():
		return !claimant.mayRunAgain()
	case claimant.hasLastingLocks:
		return !l.isHeld(plainByte)
	}
	return !l.isHeld(aliveByte)
}

func (l *writerLock) isHeld(index int64) bool {
	return !(l.try(index, syscall.F_RDLCK) && l.try(index, syscall.F_UNLCK))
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
	if l.mapping != nil {
		l.claim.erase()
		_ = syscall.Munmap(l.mapping)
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
