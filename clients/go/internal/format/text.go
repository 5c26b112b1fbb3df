package format

import (
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"cutwatch/internal/nfc"
)

// MaxTextBytes bounds every name, note and part of a key in a history, and MaxKeyBytes a whole key.
const MaxTextBytes, MaxKeyBytes = 1024, 4000

const (
	digestBytes  = 17
	maxKeyDigits = 18
	numberLimit  = 1e18

	maxWatchedParts = 16
)

// Storable gives the text in NFC. If that is too long or not UTF-8, it is cut and ends in a digest.
func Storable(text string) string {
	if len(text) <= MaxTextBytes && nfc.IsPlain(text) {
		return text
	}
	return normalised(text)
}

func normalised(text string) string {
	runes := nfc.Append(make([]rune, 0, MaxTextBytes), text)
	encoded := make([]byte, 0, MaxTextBytes)
	for _, code := range runes {
		if utf16.IsSurrogate(code) {
			code = '?'
		}
		encoded = utf8.AppendRune(encoded, code)
	}
	switch {
	case len(encoded) > MaxTextBytes || !utf8.ValidString(text):
		return fmt.Sprintf("%s~%016x", string(cut(encoded, MaxTextBytes-digestBytes)), digest(runes))
	case string(encoded) == text:
		return text
	}
	return string(encoded)
}

func cut(text []byte, end int) []byte {
	if len(text) <= end {
		return text
	}
	for !utf8.RuneStart(text[end]) {
		end--
	}
	return text[:end]
}

func digest(runes []rune) (sum uint64) {
	for _, unit := range runes {
		if unit > 0xffff {
			high, low := utf16.EncodeRune(unit)
			sum, unit = mix(sum+1+uint64(high)), low
		}
		sum = mix(sum + 1 + uint64(unit))
	}
	return sum
}

// A Key is a flag's key as a history has it. Keys are equal if their stored texts are.
type Key struct {
	head uint64 // Twice the number, or twice the text's length plus 1.
	text string

	hidesParts bool
}

// NoKey stands in for the key of a flag that has none.
var NoKey = Key{head: 1<<64 - 1}

// NumberKey gives the same key as the number's decimal text does.
func NumberKey(number int64) Key {
	if number < 0 || number >= numberLimit {
		return TextKey(strconv.FormatInt(number, 10))
	}
	return Key{head: 2 * uint64(number)}
}

// TextKey gives the key for any text.
func TextKey(text string) Key {
	if number, ok := decimal(text); ok {
		return Key{head: 2 * number}
	}
	stored, hidesParts := storableParts(text), false
	if len(stored) > MaxKeyBytes {
		stored, hidesParts = strings.ReplaceAll(Storable(text), ",", ";"), strings.Count(text, ",") < maxWatchedParts
	}
	return Key{2*uint64(len(stored)) + 1, stored, hidesParts}
}

// storableParts takes each part by itself, so that equal parts stay equal whatever stands beside them.
func storableParts(key string) string {
	if len(key) <= MaxTextBytes && nfc.IsPlain(key) {
		return key
	} else if !strings.Contains(key, ",") {
		return normalised(key)
	}
	parts := strings.Split(key, ",")
	for i, part := range parts {
		parts[i] = Storable(part)
	}
	return strings.Join(parts, ",")
}

// HidesParts says that the parts did not fit and are stored as one, though a watch could have taken them apart.
func (k Key) HidesParts() bool { return k.hidesParts }

// decimal stands in for strconv, which allocates its errors.
func decimal(text string) (number uint64, ok bool) {
	if text == "" || len(text) > maxKeyDigits || text[0] == '0' && len(text) > 1 {
		return 0, false
	}
	for _, digit := range []byte(text) {
		if digit < '0' || digit > '9' {
			return 0, false
		}
		number = 10*number + uint64(digit-'0')
	}
	return number, true
}

// TextBytes is what it costs to remember the key, beyond a fixed size.
func (k Key) TextBytes() int { return len(k.text) }

// AppendKey adds a record's key field, if it has one.
func AppendKey(record []byte, key Key) []byte {
	if key == NoKey {
		return record
	}
	return append(binary.AppendUvarint(record, key.head), key.text...)
}

// AppendText adds a text field.
func AppendText(record []byte, storable string) []byte {
	return append(binary.AppendUvarint(record, uint64(len(storable))), storable...)
}

// AppendID adds a history's id, or any other number of six bytes.
func AppendID(record []byte, id uint64) []byte {
	return binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint32(record, uint32(id)), uint16(id>>32))
}
