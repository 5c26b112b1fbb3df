//go:build !linux

package cutwatch

import (
	"errors"

	"cutwatch/internal/history"
)

// A program still builds elsewhere, and works while no run is configured.
func (Config) openRecorder(string) (*history.Recorder, error) {
	return nil, errors.New("the Go probe records only on Linux")
}
