//go:build linux

// Package spool writes the files from which a host's shipper takes a history. See docs/formats.md.
package spool

import (
	"encoding/binary"
	"sync/atomic"
	"time"
	"unsafe"

	"cutwatch/internal/history"
)

const (
	magic                     = "cutspool"
	version                   = 4
	firstVersionWithChecksums = 3
	directKind                = 1

	headerBytes = 4096
	blockBytes  = 8192
	slots       = 32
	fileBytes   = headerBytes + slots*blockBytes
)

// The offsets of the header's fields.
const (
	versionAt, kindAt, idAt, createdAt             = 8, 12, 16, 24
	archivableAt, unrecordedAt, endingAt, forkedAt = 32, 40, 48, 56
	commitAt, spilledAt, timingAt, heardLateAt     = 64, 72, 80, 88
	unbornAfterAt, endedAsDoubleAt, firstCheckedAt = 96, 104, 112
	foundDeadAt, statesAt, releasedAt, lastSeenAt  = 120, 128, 192, 200
	seenInBootAt, bootedAt, containersBootAt       = 208, 216, 224
	lifeStartAt, slotTableAt, bootIDAt, processAt  = 232, 256, 512, 1024
)

const (
	stateBytes                     = 32
	inGapBit, taintedBit, endedBit = 1, 2, 4
)

// An image is a main file's mapping, or a copy of its header.
type image []byte

func newImage(id uint64, process string, boot boot) image {
	m := make(image, fileBytes)
	copy(m, magic)
	m[versionAt], m[kindAt] = version, directKind
	m.store(idAt, int64(id))
	m.store(createdAt, time.Now().UnixMilli())
	m.store(bootedAt, boot.startMicros/1000)
	m.store(containersBootAt, bitIf(boot.isContainers, 1))
	m.putText(bootIDAt, boot.id)
	m.putText(processAt, process)
	return m
}

func bitIf(condition bool, bit int64) int64 {
	if condition {
		return bit
	}
	return 0
}

func (m image) word(at int) *int64        { return (*int64)(unsafe.Pointer(&m[at])) }
func (m image) load(at int) int64         { return atomic.LoadInt64(m.word(at)) }
func (m image) store(at int, value int64) { atomic.StoreInt64(m.word(at), value) }
func (m image) isSet(at int) bool         { return m.load(at) != 0 }
func (m image) half(at int) uint32        { return binary.LittleEndian.Uint32(m[at:]) }
func (m image) length() int64             { return m.load(commitAt) >> 1 }

func (m image) putText(at int, text string) {
	binary.LittleEndian.PutUint32(m[at:], uint32(copy(m[at+4:], text)))
}

func (m image) hasText(at int, text string) bool {
	return m.half(at) == uint32(len(text)) && string(m[at+4:][:len(text)]) == text
}

func stateAt(commit int64) int { return statesAt + stateBytes*int(commit&1) }

func (m image) state() history.State {
	at := stateAt(m.load(commitAt))
	counts := uint64(m.load(at + 24))
	return history.State{
		Time:       uint64(m.load(at)),
		Position:   uint64(m.load(at + 8)),
		WallMicros: m.load(at + 16),
		Peers:      counts >> 32,
		Flags:      uint64(uint32(counts) >> 3),
		InGap:      counts&inGapBit != 0,
		Tainted:    counts&taintedBit != 0,
		Ended:      counts&endedBit != 0,
	}
}

func (m image) commit(length int64, s *history.State) {
	commit := 2*length | ^m.load(commitAt)&1
	bits := bitIf(s.Ended, endedBit) | bitIf(s.Tainted, taintedBit) | bitIf(s.InGap, inGapBit)
	spare := (*[4]int64)(unsafe.Pointer(m.word(stateAt(commit))))
	spare[0], spare[1], spare[2], spare[3] = int64(s.Time), int64(s.Position), s.WallMicros, int64(s.Peers<<32|s.Flags<<3)|bits
	m.store(commitAt, commit)
}

// lastAliveMicros leaves out a life that was never born, so the next restart inherits what that was to.
func (m image) lastAliveMicros() int64 {
	if m.isSet(unbornAfterAt) {
		return m.load(unbornAfterAt) - 1
	}
	return greater(m.state().WallMicros, m.load(lastSeenAt))
}

// deadByMicros is the latest that its process can have lived. It may have done so unseen until a sealer came.
func (m image) deadByMicros() int64 {
	if m.length() > 0 && !m.state().Ended {
		return greater(m.lastAliveMicros(), wallMicros())
	}
	return greater(m.lastAliveMicros(), m.load(foundDeadAt))
}

// isEndedAsDouble says whether nothing has happened to the history since a namesake ended it.
func (m image) isEndedAsDouble() bool {
	state := m.state()
	return state.Ended && state.Time > 0 && int64(state.Time) == m.load(endedAsDoubleAt) &&
		!m.isSet(unrecordedAt) && !m.isSet(heardLateAt)
}

func (m image) firstKeptBlock() int64 {
	return greater(m.load(releasedAt), m.load(spilledAt)) / blockBytes
}

func (m image) slotOf(block int64) *byte { return &m[slotTableAt+block%slots] }

func (m image) block(block int64) []byte {
	return m[headerBytes+int(*m.slotOf(block)%slots)*blockBytes:][:blockBytes]
}

func greater(a, b int64) int64 {
	if a > b {
		return a
	}
	return b
}

// markOpened comes before a life's first record.
func (m image) markOpened(unborn bool) {
	if m.half(versionAt) < firstVersionWithChecksums {
		m.store(firstCheckedAt, m.load(spilledAt)/blockBytes)
	}
	m[versionAt] = version
	m.store(archivableAt, 1)
	m.store(endingAt, 0)
	if unborn {
		m.store(unbornAfterAt, m.lastAliveMicros()+1)
	}
}
