// Package nfc puts text in the normal form C of Unicode 13, in which all probes store names and keys.
package nfc

import "unicode/utf8"

// Hangul syllables are composed by arithmetic, from a lead, a vowel and perhaps a trail.
const (
	firstSyllable, firstLead, firstVowel, noTrail = 0xac00, 0x1100, 0x1161, 0x11a7
	leads, vowels, trails                         = 19, 21, 28
)

// Append adds the characters of the normal form to an empty slice. A byte that is not UTF-8 becomes
// a lone surrogate, as in Python's file names, so that different texts stay different.
func Append(empty []rune, text string) []rune {
	loading.Do(load)
	runes := empty
	for len(text) > 0 {
		code, size := utf8.DecodeRuneInString(text)
		if code == utf8.RuneError && size == 1 {
			code = 0xdc00 + rune(text[0])
		}
		runes, text = decompose(runes, code), text[size:]
	}
	return compose(runes)
}

// IsPlain is a quick test that only valid text in normal form passes, and most such text does.
func IsPlain(text string) bool {
	const firstMark = 0x300
	for _, code := range text {
		if code >= firstMark {
			loading.Do(load)
			if characters[code].unstable || isVowel(code) || isTrail(code) || code == utf8.RuneError {
				return false
			}
		}
	}
	return true
}

// decompose has no recursion, which would move the caller's buffer to the heap.
func decompose(runes []rune, code rune) []rune {
	for pending := append(make([]rune, 0, 8), code); len(pending) > 0; {
		code, pending = pending[len(pending)-1], pending[:len(pending)-1]
		known := characters[code]
		for i := len(known.parts) - 1; i >= 0; i-- {
			pending = append(pending, known.parts[i])
		}
		if known.parts == nil {
			runes = append(runes, code)
			for i := len(runes) - 1; known.class != 0 && i > 0 && characters[runes[i-1]].class > known.class; i-- {
				runes[i-1], runes[i] = runes[i], runes[i-1]
			}
		}
	}
	return runes
}

func compose(runes []rune) []rune {
	composed, starter, lastClass := runes[:0], -1, uint8(0)
	for _, code := range runes {
		class := characters[code].class
		if starter >= 0 && (starter == len(composed)-1 || lastClass < class) {
			if both := composite(composed[starter], code); both != 0 {
				composed[starter] = both
				continue
			}
		}
		if class == 0 {
			starter = len(composed)
		}
		composed, lastClass = append(composed, code), class
	}
	return composed
}

func composite(first, second rune) rune {
	lead, syllable := first-firstLead, first-firstSyllable
	switch {
	case 0 <= lead && lead < leads && isVowel(second):
		return firstSyllable + (lead*vowels+second-firstVowel)*trails
	case 0 <= syllable && syllable < leads*vowels*trails && syllable%trails == 0 && isTrail(second):
		return first + second - noTrail
	}
	return composites[[2]rune{first, second}]
}

func isVowel(code rune) bool { return firstVowel <= code && code < firstVowel+vowels }
func isTrail(code rune) bool { return noTrail < code && code < noTrail+trails }
