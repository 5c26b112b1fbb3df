//go:build linux

package spool

import (
	"errors"
	"os"
	"runtime"

	"cutwatch/internal/format"
	"cutwatch/internal/history"
)

const maxTries = 20

// Why a history is passed over. After the second, the process may follow all that it had heard.
var (
	errLives      = errors.New("its process lives")
	errOutOfReach = errors.New("its process may have died, but it cannot be continued")
)

var unreadableStamp = []byte{format.Unreadable}

// Open continues the history of the process's dead predecessor if there is one, and else starts
// one. It gives no recorder if the run has finished.
func Open(root, run, process string, limitBytes int64) (*history.Recorder, error) {
	if (image{0: 1, headerBytes - 1: 0}).load(0) != 1 {
		return nil, errors.New("the Go probe needs a little-endian machine")
	}
	for try := 1; ; try++ {
		o := opener{run: run, limitBytes: limitBytes}
		opened, err := o.open(root, process)
		switch {
		case err == nil:
			runtime.SetFinalizer(opened.sink, (*sink).unmap)
			go keepHouse(opened.sink, opened.recorder, newBlockReserve(opened.sink.path), process)
			return opened.recorder, nil
		case err == errFinished:
			warn("run %s has finished, so nothing is recorded", run)
			return nil, nil
		case try == maxTries || !errors.Is(err, os.ErrNotExist) && !errors.Is(err, os.ErrExist):
			return nil, err
		}
		// The directory went meanwhile, as that of a deleted run does.
	}
}

type opener struct {
	run        string
	limitBytes int64
	index      index
	boot       boot
	origin     history.Origin
}

type life struct {
	recorder *history.Recorder
	sink     *sink
}

func (o *opener) open(root, process string) (life, error) {
	if err := o.survey(root, process); err != nil {
		return life{}, err
	}
	earlier, err := o.predecessors()
	if err != nil {
		return life{}, err
	}
	var inherited [][]byte
	for i, candidate := range earlier {
		if candidate.isSet(forkedAt) {
			continue
		}
		doubles := doublesOf(i, earlier, o.boot)
		switch continued, err := o.restart(candidate, len(inherited)+len(doubles) > 0, asProbe); err {
		case nil:
			for _, double := range doubles {
				if stamp := o.end(double.predecessor); stamp != nil && double.isUnsure {
					inherited = append(inherited, unreadableStamp)
				} else if stamp != nil {
					inherited = append(inherited, stamp)
				}
			}
			return continued.bornAfter(inherited), nil
		case errOutOfReach:
			inherited = append(inherited, unreadableStamp)
		case errLives:
		default:
			return life{}, err
		}
	}
	created, err := o.create(len(inherited) > 0)
	if err != nil {
		return life{}, err
	}
	return created.bornAfter(inherited), nil
}

func (o *opener) survey(root, process string) error {
	directory, err := openRunDirectory(root, o.run)
	if err != nil {
		return err
	}
	if err = directory.checkUnfinished(); err != nil {
		return err
	}
	if o.index, err = openIndex(directory); err != nil {
		return err
	}
	if o.boot, err = thisBoot(); err != nil {
		return err
	}
	host, _ := os.Hostname()
	provenance, err := o.boot.provenance(directory.root())
	o.origin = history.Origin{Process: process, Host: format.Storable(host), Provenance: provenance}
	return err
}

func (l life) bornAfter(inherited [][]byte) life {
	for _, stamp := range inherited {
		l.recorder.Accept(stamp, false)
	}
	l.recorder.NoteBirth()
	l.sink.store(unbornAfterAt, 0)
	return l
}

func (o *opener) create(unborn bool) (life, error) {
	name := format.HashName(o.origin.Process)
	id, err := o.index.addNew(name, o.boot)
	if err != nil {
		return life{}, err
	}
	path := o.index.mainFile(name, id)
	lock, _, err := acquire(path, asProbe)
	if err != nil {
		return life{}, err
	} else if lock == nil {
		return life{}, errors.New("cannot lock " + path)
	}
	return o.beginLife(path, lock, unborn, func(path string) error {
		return writeDurably(path, newImage(id, o.origin.Process, o.boot))
	})
}

func (o *opener) restart(dead predecessor, unborn bool, as role) (life, error) {
	lock, owner, err := acquire(dead.path, asSealer)
	if lock != nil {
		if err := o.seal(dead, lock); err != nil {
			return life{}, err
		}
		lock, owner, err = acquire(dead.path, as)
	}
	switch {
	case err != nil:
		return life{}, err
	case lock != nil && !exists(dead.path) && !exists(archived(dead.path)):
		lock.close() // Its shipper has just discarded it, so it is passed over.
	case lock != nil:
		return o.beginLife(dead.path, lock, unborn, restore)
	case dead.giveUp(owner):
		return life{}, errOutOfReach
	}
	return life{}, errLives
}

// seal comes first, or a shipper would take a successor's lock for a sign that the dead one lives.
func (o *opener) seal(dead predecessor, lock *writerLock) error {
	defer lock.close()
	s, err := openSink(dead.path, lock, o.limitBytes)
	if errors.Is(err, os.ErrNotExist) { // One that is archived has ended.
		return nil
	} else if err != nil {
		return err
	}
	defer s.unmap()
	if s.end > 0 && !s.state().Ended {
		s.store(foundDeadAt, wallMicros())
		o.recorder(s.image, s, func() int64 { return s.load(lastSeenAt) }).Seal(s.load(foundDeadAt))
	}
	return nil
}

// beginLife gives up the lock if it fails.
func (o *opener) beginLife(path string, lock *writerLock, unborn bool, provide func(string) error) (_ life, err error) {
	defer func() {
		if err != nil {
			lock.close()
		}
	}()
	if err = o.index.checkUnfinished(); err == nil {
		err = provide(path)
	}
	if err == nil { // The shipper marks the finish before it looks, so it sees this probe or is seen by it.
		err = o.index.checkUnfinished()
	}
	if err != nil {
		return life{}, err
	}
	s, err := openSink(path, lock, o.limitBytes)
	if err != nil {
		return life{}, err
	}
	begun := life{o.recorder(s.image, s, systemClock.forProbe()), s}
	if err = o.writeFirstRecords(begun, unborn); err != nil {
		s.unmap()
	}
	return begun, err
}

func (o *opener) writeFirstRecords(l life, unborn bool) error {
	s := l.sink
	s.markOpened(unborn)
	// A disk that refuses new files must not cost the records of a restart, which need none.
	if err := o.index.markLife(s); err != nil && s.end == 0 {
		return err
	}
	if s.end == 0 {
		l.recorder.Open(o.origin, unborn)
		return nil
	}
	heardLate := s.isSet(heardLateAt)
	if !l.recorder.Restart(unborn || heardLate) {
		warn("not continuing %s: the disk is full, or its backlog is damaged", s.path)
		s.SetUnrecorded(true) // No RESTART ends its open intervals, so a gap must.
		return errOutOfReach
	}
	if heardLate {
		l.recorder.Accept(unreadableStamp, false)
		s.store(heardLateAt, 0)
	}
	return syncPath(s.path) // Or a power loss could bring back a header that says "ended".
}

// end gives a double's last stamp, unless it lives. It holds it as a sealer does, so that a sibling waits.
func (o *opener) end(double predecessor) []byte {
	if stamp := o.stampIfEnded(double); stamp != nil {
		return stamp
	}
	ended, err := o.restart(double, true, asSealer)
	if err == errLives {
		return nil
	} else if err != nil {
		return unreadableStamp
	}
	defer ended.sink.unmap()
	ended.sink.store(endedAsDoubleAt, int64(ended.sink.state().Time))
	stamp := ended.recorder.AppendStamp(nil)
	ended.recorder.Close()
	if o.index.checkUnfinished() != nil { // The shipper may have listed it without that last event.
		return unreadableStamp
	}
	return stamp
}

// stampIfEnded is for one that an earlier restart has ended. With no lock, it must look twice.
func (o *opener) stampIfEnded(double predecessor) []byte {
	first, _ := readHeader(double.path)
	second, _ := readHeader(double.path)
	if first == nil || second == nil || !first.isEndedAsDouble() || first.state() != second.state() {
		return nil
	}
	return o.recorder(first, nil, nil).AppendStamp(nil)
}

func (o *opener) recorder(m image, s history.Sink, wallMicros func() int64) *history.Recorder {
	return history.NewRecorder(o.run, uint64(m.load(idAt)), s, m.state(), wallMicros)
}
