//go:build linux

package spool

import (
	"math/bits"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"

	"cutwatch/internal/history"
)

const (
	gapBytes = 16
	// Ordinary records leave room for a GAP, and for the few that end or restart a history.
	reservedBytes = 256
)

// A sink is a history's files as their writer sees them. Its header is in use even after the close.
type sink struct {
	image
	path       string
	lock       *writerLock
	limitBytes int64

	end         int64  // The length, with what is not yet committed.
	restOfBlock []byte // Where the next bytes go.
	// The bytes that were overdrawn. True keys that exceed the limit would else cause gap after gap.
	allowance int64

	lostStampMark marker
	watchesDisk   bool
	diskStalls    atomic.Bool
	chores        chan struct{}

	spilling sync.Mutex
	spare    []byte
	closed   bool
}

func openSink(path string, lock *writerLock, limitBytes int64) (*sink, error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	mapping, err := syscall.Mmap(int(file.Fd()), 0, fileBytes, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		return nil, &os.PathError{Op: "mmap", Path: path, Err: err}
	}
	s := &sink{
		image:         mapping,
		path:          path,
		lock:          lock,
		limitBytes:    limitBytes,
		end:           image(mapping).length(),
		lostStampMark: newMarker(filepath.Join(filepath.Dir(path), "lost-stamp")),
		watchesDisk:   attributes(file)&noCopyOnWrite != 0,
		chores:        make(chan struct{}, 1),
	}
	if within := s.end % blockBytes; within > 0 {
		s.restOfBlock = s.block(s.end / blockBytes)[within:]
	}
	return s, nil
}

func (s *sink) unmap() { _ = syscall.Munmap(s.image) }

func (s *sink) HasRoom(size int, overdrawing bool) bool {
	end, reserved := s.end+int64(size), int64(reservedBytes)
	if overdrawing {
		s.allowance, reserved = s.allowance+int64(size), gapBytes
	} else if end-s.load(releasedAt)-s.allowance > s.limitBytes || s.diskStalls.Load() {
		return false
	}
	if !s.fitsSlots(end + reserved) {
		s.spill() // The housekeeper is behind, and this is better than a gap.
	}
	return s.fitsSlots(end + reserved)
}

func (s *sink) fitsSlots(end int64) bool { return end <= (s.firstKeptBlock()+slots)*blockBytes }

// HasRecovered waits for half the space, or a struggling shipper would cause a stream of short gaps.
func (s *sink) HasRecovered() bool {
	s.allowance = 0
	return s.end-s.load(releasedAt) <= s.limitBytes/2 && s.fitsSlots(s.end+slots/2*blockBytes) && !s.diskStalls.Load()
}

func (s *sink) Append(record []byte) {
	for len(record) > 0 {
		if len(s.restOfBlock) == 0 {
			s.startBlock()
		}
		count := copy(s.restOfBlock, record)
		s.restOfBlock, record, s.end = s.restOfBlock[count:], record[count:], s.end+int64(count)
	}
}

// startBlock takes the lowest free slot, so a probe whose shipper keeps up goes round a few pages.
func (s *sink) startBlock() {
	block, taken := s.end/blockBytes, uint32(0)
	for kept := s.firstKeptBlock(); kept < block; kept++ {
		taken |= 1 << *s.slotOf(kept)
	}
	*s.slotOf(block) = byte(bits.TrailingZeros32(^taken))
	s.restOfBlock = s.block(block)
	if s.isCrowded() {
		select {
		case s.chores <- struct{}{}:
		default:
		}
	}
}

func (s *sink) isCrowded() bool { return !s.fitsSlots(s.length() + slots/2*blockBytes) }

func (s *sink) Commit(state *history.State) { s.commit(s.end, state) }
func (s *sink) MarkTiming()                 { s.store(timingAt, s.end+1) }
func (s *sink) MarkHeardLate()              { s.store(heardLateAt, 1) }
func (s *sink) WasStampLost() bool          { return s.lostStampMark.exists() }

func (s *sink) BeginEnding() bool {
	s.store(endingAt, 1)
	return s.isSet(unrecordedAt)
}

func (s *sink) SetUnrecorded(unrecorded bool) {
	s.store(unrecordedAt, bitIf(unrecorded, 1))
	if s.closed {
		if err := leaveArchive(s.path); err != nil {
			warn("cannot record that a flag changed after its probe closed: %v", err)
		}
	}
}

// Close waits for a spill, so that none goes on under a successor.
func (s *sink) Close() {
	s.spilling.Lock()
	defer s.spilling.Unlock()
	s.closed = true
	close(s.chores)
	s.lock.close()
}
