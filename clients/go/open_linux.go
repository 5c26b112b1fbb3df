package cutwatch

import (
	"cutwatch/internal/history"
	"cutwatch/internal/spool"
)

func (c Config) openRecorder(process string) (*history.Recorder, error) {
	return spool.Open(c.Spool, c.Run, process, c.SpoolLimit)
}
