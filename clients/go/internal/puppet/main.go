// Puppet is the process named a in the Java tests that hold this probe's spools to the shipper's reader.
//
// It runs each argument as a command, and then each line of its input, which it answers with its stamp.
package main

import (
	"bufio"
	"fmt"
	"io"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"cutwatch"
	"cutwatch/internal/format"
)

var (
	probe  = must(cutwatch.Open("a"))
	busy   = probe.Flag("busy")
	racers sync.WaitGroup
)

func main() {
	for _, command := range os.Args[1:] {
		run(strings.Fields(command))
	}
	for input := bufio.NewScanner(os.Stdin); input.Scan(); fmt.Println(probe.StampText()) {
		run(strings.Fields(input.Text()))
	}
}

func run(words []string) {
	number := func(index int) int { return must(strconv.Atoi(words[index])) }
	switch words[0] {
	case "toggle":
		for change := 0; change < number(1); change++ {
			busy.Set(change%2 == 0)
		}
	case "raise":
		probe.KeyedFlag("k").Set(must(strconv.Unquote(`"`+words[1]+`"`)), true)
	case "raise-many":
		for key := 0; key < number(1); key++ {
			probe.KeyedFlag("k").Set(fmt.Sprintf("%0*d", number(2), key), true)
		}
	case "hold-and-release":
		probe.KeyedFlag("k").Hold(words[1]).Release()
	case "race":
		race(number(1), number(2))
	case "await-racers":
		racers.Wait()
	case "accept":
		probe.AcceptText(strings.Join(words[1:], ""))
	case "close":
		probe.Close()
	case "normalise":
		texts := strings.Split(string(must(os.ReadFile(words[1]))), " ")
		for i, text := range texts {
			texts[i] = format.Storable(text)
		}
		must(0, os.WriteFile(words[1], []byte(strings.Join(texts, " ")), 0))
	case "read-spool":
		must(0, filepath.WalkDir(os.Getenv("CUTWATCH_SPOOL"), func(path string, _ fs.DirEntry, err error) error {
			_, _ = os.ReadFile(path)
			return err
		}))
	case "ready":
		fmt.Println("ready")
		must(io.ReadAll(os.Stdin))
	default:
		log.Fatal("unknown command ", words)
	}
}

func race(goroutines, rounds int) {
	peer, lock := must(cutwatch.Open("b")), probe.KeyedFlag("lock")
	racers.Add(goroutines)
	for racer := 0; racer < goroutines; racer++ {
		go func(key string) {
			defer racers.Done()
			for round := 0; round < rounds; round++ {
				hold := lock.Hold(key)
				peer.Accept(probe.Stamp())
				probe.Accept(peer.Stamp())
				hold.Release()
			}
		}(fmt.Sprint("racer-", racer))
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
