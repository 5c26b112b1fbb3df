package cutwatch

import (
	"fmt"
	"strings"
)

var partEscapes = strings.NewReplacer(",", "%2C", "%2C", "%252C", "%25", "%2525")

// KeyOf makes a key with parts, which commas divide. A comma within a part becomes %2C.
// A []byte is the same part as a string of its bytes.
// It allocates, as making any string does, so keep a key that is used again.
func KeyOf(parts ...any) string {
	texts := make([]string, len(parts))
	for i, part := range parts {
		if bytes, isBytes := part.([]byte); isBytes {
			part = string(bytes)
		}
		texts[i] = partEscapes.Replace(fmt.Sprint(part))
	}
	return strings.Join(texts, ",")
}
