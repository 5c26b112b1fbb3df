// Package format has the hash, the text and the stamps of docs/formats.md.
package format

import "encoding/binary"

// Hash serves for checks and file names. It catches accidents, not forgery.
func Hash(seed uint64, data []byte) uint64 {
	hash := seed + uint64(len(data))
	for ; len(data) >= 8; data = data[8:] {
		hash = mix(hash ^ binary.LittleEndian.Uint64(data))
	}
	for i, last := range data {
		hash ^= uint64(last) << (8 * i)
	}
	return mix(hash)
}

// HashName gives the number that stands for a name in the spool.
func HashName(name string) uint64 { return Hash(0, []byte(name)) }

func mix(x uint64) uint64 {
	x = (x ^ x>>33) * 0xff51afd7ed558ccd
	x = (x ^ x>>33) * 0xc4ceb9fe1a85ec53
	return x ^ x>>33
}
