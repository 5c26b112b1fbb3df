package nfc

import (
	_ "embed"
	"strconv"
	"strings"
	"sync"
)

// Each entry is a character, a sign and numbers, all in hex. After ^ comes its combining class,
// after = the pair that composes to it, and after > a decomposition that is never composed again.
//
//go:generate env PYTHONPATH=../../../python python3 generate.py
//go:embed unicode13.txt
var unicode13 string

type character struct {
	parts []rune
	class uint8
	// It may be replaced, reordered, or composed with what precedes it.
	unstable bool
}

var (
	loading    sync.Once
	characters = map[rune]character{}
	composites = map[[2]rune]rune{}
)

func load() {
	for _, entry := range strings.Fields(unicode13) {
		sign := strings.IndexAny(entry, "^=>")
		code, values := numbers(entry[:sign])[0], numbers(entry[sign+1:])
		known := characters[code]
		switch entry[sign] {
		case '^':
			known.class, known.unstable = uint8(values[0]), true
		case '>':
			known.parts, known.unstable = values, true
		case '=':
			known.parts = values
			composites[[2]rune{values[0], values[1]}] = code
			second := characters[values[1]]
			second.unstable = true
			characters[values[1]] = second
		}
		characters[code] = known
	}
}

func numbers(text string) (all []rune) {
	for _, digits := range strings.Split(text, "+") {
		number, _ := strconv.ParseInt(digits, 16, 32)
		all = append(all, rune(number))
	}
	return all
}
