//go:build linux

package spool

import (
	"fmt"
	"syscall"
)

// warn goes round os.Stderr, and so round the log, since the runtime ends a program once a write
// to that finds a broken pipe.
func warn(format string, arguments ...any) {
	_, _ = syscall.Write(syscall.Stderr, fmt.Appendln(nil, "cutwatch:", fmt.Sprintf(format, arguments...)))
}
