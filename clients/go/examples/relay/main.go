// Relay locks the account that a request's path names, and then passes the request on to the next
// service, which locks it too. With -broken it passes it on before it has let go.
//
// It prints its own address, and serves until its input ends.
package main

import (
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"path"

	"cutwatch"
	"cutwatch/cutwatchhttp"
)

func main() {
	next := flag.String("next", "", "the next service's address")
	broken := flag.Bool("broken", false, "keep the lock for too long")
	flag.Parse()

	probe, err := cutwatch.Open("go")
	if err != nil {
		log.Fatal(err)
	}
	lock := probe.KeyedFlag("lock")
	client := &http.Client{Transport: cutwatchhttp.Transport(probe, nil)}

	relay := func(w http.ResponseWriter, r *http.Request) {
		account := path.Base(r.URL.Path)
		hold := lock.Hold(account)
		defer hold.Release()
		if !*broken {
			hold.Release()
		}
		response, err := client.Get(*next + r.URL.Path)
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadGateway)
			return
		}
		defer response.Body.Close()
		defer lock.Hold(account).Release()
		_, _ = io.Copy(w, response.Body)
	}

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		log.Fatal(err)
	}
	go func() { log.Fatal(http.Serve(listener, cutwatchhttp.Handler(probe, http.HandlerFunc(relay)))) }()
	fmt.Printf("http://%s\n", listener.Addr())
	_, _ = io.Copy(io.Discard, os.Stdin)
}
