//go:build linux

package spool

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
)

// An owner is what is known of the process that has a history.
type owner int

const (
	noOwner owner = iota
	livingOwner
	hiddenOwner  // Only the running shipper can see it, and will erase its claim once it has died.
	unknownOwner // Nothing shows whether it lives.
)

// Fields of /proc/PID/stat, counted from the one after the command's name.
const stateField, flagsField, threadsField, startedField, pendingSignalsField = 0, 6, 17, 19, 28

const (
	exitingFlags = 0x404 // The kernel's PF_EXITING and PF_SIGNALED.
	killSignal   = 0x100
)

// In a process's status: that signal has been sent to it as a whole.
var killed = regexp.MustCompile(`\nShdPnd:\s*\w*[13579bdf]\w\w\n`)

// A claim holds even if its application has dropped the locks. It is named by its history's main file.
type claim string

type identity struct {
	procDevice, pid, started string
	hasLastingLocks          bool // They belong to an open file, which it has also mapped.
}

var identityLine = regexp.MustCompile(`^(\d+) (\d+) (\d+)(?: (\d+))?\n$`)

func (c claim) file() string { return string(c) + ".owner" }

func (c claim) socket() string {
	directory, name := filepath.Split(string(c))
	return directory + mainFileName.FindStringSubmatch(name)[2] + ".sock"
}

func (c claim) owner() owner {
	claimant, named := identityIn(c.file())
	switch {
	case !named:
		return noOwner
	case claimant.procDevice == procDevice():
		return claimant.ownerByProc(filepath.Base(string(c)) + ".lock")
	case claimant.hasLastingLocks:
		return noOwner
	case exists(c.socket()):
		return ownerBySocket(c.socket())
	}
	root := filepath.Dir(filepath.Dir(string(c)))
	shipper, _ := identityIn(filepath.Join(root, "shipper.owner"))
	if shipper.procDevice == claimant.procDevice && isLocked(filepath.Join(root, "shipper.lock")) {
		return hiddenOwner
	}
	return unknownOwner
}

// write may fail: a history must go on when the disk is full, and then has only its locks.
func (c claim) write() {
	pid, _ := os.Readlink("/proc/self")
	if status, err := statusOf(pid); err == nil {
		_ = os.WriteFile(c.file(), fmt.Appendln(nil, procDevice(), pid, status[startedField], 1), fileMode)
	}
}

// erase may fail too, since a claim lapses when its process ends.
func (c claim) erase() {
	_ = os.Truncate(c.file(), 0)
	_ = os.Remove(c.socket())
}

func procDevice() string { return strconv.FormatUint(deviceOf("/proc"), 10) }

func identityIn(path string) (_ identity, found bool) {
	line, _ := os.ReadFile(path)
	if numbers := identityLine.FindStringSubmatch(string(line)); numbers != nil {
		return identity{numbers[1], numbers[2], numbers[3], numbers[4] != ""}, true
	}
	return identity{}, false
}

// ownerByProc allows for a process that has outlived its probe, by replacing itself.
func (i identity) ownerByProc(lockName string) owner {
	mappings, err := os.ReadFile("/proc/" + i.pid + "/maps")
	switch process := i.liveness(); {
	case process != livingOwner || !i.hasLastingLocks:
		return process
	case err != nil:
		return unknownOwner
	case len(mappings) > 0 && !strings.Contains(string(mappings), lockName):
		return noOwner
	}
	return livingOwner
}

// mayRunAgain says whether a visible process lives, and is neither killed nor exiting.
func (i identity) mayRunAgain() bool {
	if status, _ := os.ReadFile("/proc/" + i.pid + "/status"); killed.Match(status) || i.liveness() == noOwner {
		return false
	}
	threads, _ := os.ReadDir("/proc/" + i.pid + "/task")
	for _, thread := range threads {
		status, err := statusOf(i.pid + "/task/" + thread.Name())
		if err == nil && !hasAnyBit(status[flagsField], exitingFlags) && !hasAnyBit(status[pendingSignalsField], killSignal) {
			return true
		}
	}
	return false
}

func hasAnyBit(decimal string, bits uint64) bool {
	number, _ := strconv.ParseUint(decimal, 10, 64)
	return number&bits != 0
}

func (i identity) liveness() owner {
	status, err := statusOf(i.pid)
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, syscall.ESRCH) {
		return noOwner
	} else if err != nil {
		return unknownOwner
	}
	threads, _ := strconv.Atoi(status[threadsField])
	hasExited := strings.ContainsAny(status[stateField], "ZX") && threads <= 1
	if status[startedField] != i.started || hasExited {
		return noOwner
	}
	return livingOwner
}

func statusOf(pid string) ([]string, error) {
	line, err := os.ReadFile("/proc/" + pid + "/stat")
	fields := strings.Fields(string(line[strings.LastIndexByte(string(line), ')')+1:]))
	if err == nil && len(fields) <= pendingSignalsField {
		err = errors.New("too few fields")
	}
	return fields, err
}

func ownerBySocket(path string) owner {
	// A socket's address is too short for a deep path.
	err := withFile(filepath.Dir(path), os.O_RDONLY, func(directory *os.File) error {
		caller, err := syscall.Socket(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_NONBLOCK|syscall.SOCK_CLOEXEC, 0)
		if err != nil {
			return err
		}
		defer syscall.Close(caller)
		name := fmt.Sprintf("/proc/self/fd/%d/%s", directory.Fd(), filepath.Base(path))
		return syscall.Connect(caller, &syscall.SockaddrUnix{Name: name})
	})
	switch err {
	case nil, syscall.EAGAIN: // Its backlog is full.
		return livingOwner
	case syscall.ECONNREFUSED, syscall.ENOENT:
		return noOwner
	}
	return unknownOwner
}
