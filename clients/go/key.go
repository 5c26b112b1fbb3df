package cutwatch

import (
	"fmt"
	"reflect"
	"strings"
)

var partEscapes = strings.NewReplacer(",", "%2C", "%2C", "%252C", "%25", "%2525")

// KeyOf makes a key with parts, which commas divide. A comma within a part becomes %2C.
// A slice or array of bytes is the same part as a string of them, unless its type prints itself.
// It allocates, as making any string does, so keep a key that is used again.
func KeyOf(parts ...any) string {
	texts := make([]string, len(parts))
	for i, part := range parts {
		texts[i] = partEscapes.Replace(textOf(part))
	}
	return strings.Join(texts, ",")
}

func textOf(part any) string {
	switch part.(type) {
	case fmt.Formatter, fmt.Stringer, error:
		return fmt.Sprint(part)
	}
	value := reflect.ValueOf(part)
	isSequence := value.Kind() == reflect.Slice || value.Kind() == reflect.Array
	if isSequence && value.Type().Elem() == reflect.TypeOf(byte(0)) {
		return fmt.Sprintf("%s", part)
	}
	return fmt.Sprint(part)
}
