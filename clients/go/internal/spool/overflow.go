//go:build linux

package spool

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"strconv"
)

const (
	blocksInAFile = 128
	checksumBytes = 8
)

// spill copies the full blocks that are not released to overflow files. If the disk refuses, the
// slots fill up and the history gets a gap.
func (s *sink) spill() {
	for end := s.length() / blockBytes; s.spillOneBefore(end); {
	}
}

func (s *sink) spillOneBefore(end int64) (done bool) {
	s.spilling.Lock()
	defer s.spilling.Unlock()
	block := s.firstKeptBlock()
	if s.closed || block >= end {
		return false
	}
	place := binary.LittleEndian.AppendUint64(append(s.spare[:0], s.image[idAt:][:8]...), uint64(block))
	checked := append(place, s.block(block)...)
	if block < s.firstKeptBlock() { // It has been released, so its slot may have been used again.
		return true
	}
	s.spare = binary.LittleEndian.AppendUint64(checked, 1<<32|uint64(crc32.ChecksumIEEE(checked)))
	if s.writeBlock(block, s.spare[len(place):][:s.spilledSize(block)]) != nil {
		return false
	}
	s.store(spilledAt, (block+1)*blockBytes)
	return true
}

func (s *sink) writeBlock(block int64, content []byte) error {
	name, before := s.path+"."+strconv.FormatInt(block/blocksInAFile, 10), block%blocksInAFile
	return withFile(name, os.O_WRONLY|os.O_CREATE, func(file *os.File) error {
		size, err := file.Seek(0, io.SeekEnd)
		if err != nil {
			return err
		}
		if size < before*s.spilledSize(block-1) && s.load(releasedAt) < block*blockBytes {
			return errors.New("the backlog has been truncated, and nothing behind a hole can be shipped")
		}
		_, err = file.WriteAt(content, before*s.spilledSize(block))
		return err
	})
}

func (s *sink) spilledSize(block int64) int64 {
	if s.half(versionAt) < firstVersionWithChecksums || block < s.load(firstCheckedAt) {
		return blockBytes
	}
	return blockBytes + checksumBytes
}
