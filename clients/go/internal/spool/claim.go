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
const stateField, threadsField, startedField, stackField = 0, 17, 19, 25

// A claim holds even if its application has dropped the locks. It is named by its history's main file.
type claim string

// An identity has a stack only if its probe has locks of the open file.
type identity struct{ procDevice, pid, started, stack string }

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
		return claimant.ownerByProc()
	case claimant.stack != "":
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
		_ = os.WriteFile(c.file(), fmt.Appendln(nil, procDevice(), pid, status[startedField], status[stackField]), fileMode)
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
		return identity{numbers[1], numbers[2], numbers[3], numbers[4]}, true
	}
	return identity{}, false
}

func (i identity) ownerByProc() owner {
	status, err := statusOf(i.pid)
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, syscall.ESRCH) {
		return noOwner
	} else if err != nil {
		return unknownOwner
	}
	threads, _ := strconv.Atoi(status[threadsField])
	hasExited := strings.ContainsAny(status[stateField], "ZX") && threads <= 1
	wasReplaced := i.stack != "" && status[stackField] != "0" && status[stackField] != i.stack
	if status[startedField] != i.started || hasExited || wasReplaced {
		return noOwner
	}
	return livingOwner
}

func statusOf(pid string) ([]string, error) {
	line, err := os.ReadFile("/proc/" + pid + "/stat")
	fields := strings.Fields(string(line[strings.LastIndexByte(string(line), ')')+1:]))
	if err == nil && len(fields) <= stackField {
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
