package cutwatchhttp

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"mime/multipart"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"cutwatch"
)

const chunkedPost = "POST / HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\n"

// A trial is played over plain TCP, with and without a run.
type trial struct {
	request string
	handler http.HandlerFunc
	// The limit of an http.MaxBytesHandler outside the adapter, if any.
	outerLimit int64
	// The client waits for these first bytes of the body.
	want string
}

func (c trial) check(t *testing.T) {
	t.Helper()
	if got, want := c.play(t, start(t, false, true, nil).giver), c.play(t, &cutwatch.Probe{}); got != want {
		t.Errorf("the client saw\n%s\nand without the adapter\n%s", got, want)
	}
}

func (c trial) play(t *testing.T, probe *cutwatch.Probe) string {
	handler := Handler(probe, c.handler)
	if c.outerLimit > 0 {
		handler = http.MaxBytesHandler(handler, c.outerLimit)
	}
	server := httptest.NewServer(handler)
	defer server.Close()
	connection := must(net.Dial("tcp", server.Listener.Addr().String()))
	defer connection.Close()
	_ = connection.SetDeadline(time.Now().Add(30 * time.Second))
	must(io.WriteString(connection, c.request))
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	if err != nil {
		t.Fatal(err)
	}
	body := make([]byte, len(c.want))
	if _, err := io.ReadFull(response.Body, body); err != nil || string(body) != c.want {
		t.Errorf("the body began with %.100q, and the error is %v", body, err)
	}
	return fmt.Sprint(response.Status, response.Close, response.ContentLength, response.Header["Content-Type"])
}

func TestACopyThatPausesHasSentItsFirstBytes(t *testing.T) {
	for length, sent := range map[string]int{"": sniffedBytes, "100000": 1000} {
		trial{request: "GET / HTTP/1.1\r\nHost: x\r\n\r\n", want: longPage[:sent], handler: func(w http.ResponseWriter, r *http.Request) {
			if length != "" {
				w.Header().Set("Content-Length", length)
			}
			source, sink := io.Pipe()
			go func() { fmt.Fprint(sink, longPage[:1000]); <-r.Context().Done(); sink.Close() }()
			_, _ = io.Copy(w, source)
		}}.check(t)
	}
}

func TestACopyIsFramedAsWithNoRun(t *testing.T) {
	for _, size := range []int{0, sniffedBytes - 1, sniffedBytes, 1000, len(longPage)} {
		trial{request: "GET / HTTP/1.1\r\nHost: x\r\n\r\n", want: fmt.Sprint(longPage[:size], size), handler: func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprint(w, must(io.CopyN(w, strings.NewReader(longPage), int64(size))))
		}}.check(t)
	}
}

func TestAnOpenUploadOverItsLimitIsRefusedAtOnce(t *testing.T) {
	for _, status := range []int{http.StatusRequestEntityTooLarge, http.StatusBadRequest} {
		trial{request: chunkedPost + "100\r\n" + longPage[:256] + "\r\n", want: "http: request body too large", handler: func(w http.ResponseWriter, r *http.Request) {
			_, err := io.ReadAll(http.MaxBytesReader(w, r.Body, 100))
			http.Error(w, err.Error(), status)
		}}.check(t)
	}
}

func TestTheUsualReadersShowThatALimitWasPassed(t *testing.T) {
	for _, read := range []func(io.Reader){
		func(body io.Reader) { _, _ = io.Copy(io.Discard, body) },
		func(body io.Reader) { _, _ = io.Copy(&strings.Builder{}, body) },
		func(body io.Reader) { _, _ = io.Copy(&bytes.Buffer{}, body) },
		func(body io.Reader) { _ = json.NewDecoder(body).Decode(new(any)) },
		func(body io.Reader) { _, _ = multipart.NewReader(body, "b").NextPart() },
		func(body io.Reader) { bufio.NewScanner(body).Scan() },
	} {
		trial{request: chunkedPost + "100\r\n" + strings.Repeat(" ", 256) + "\r\n", handler: func(w http.ResponseWriter, r *http.Request) {
			read(http.MaxBytesReader(w, r.Body, 100))
			w.WriteHeader(http.StatusBadRequest)
		}}.check(t)
	}
}

func TestReadingOnlyTheHeadOfALimitedUploadKeepsItsConnection(t *testing.T) {
	request := "POST / HTTP/1.1\r\nHost: x\r\nContent-Length: 100\r\n\r\n" + longPage[:100]
	for _, status := range []int{http.StatusOK, http.StatusBadRequest} {
		for _, read := range []func(io.Reader){
			func(body io.Reader) { must(io.ReadFull(body, make([]byte, 16, 64))) },
			func(body io.Reader) { must(io.ReadAll(io.LimitReader(body, 16))) },
		} {
			trial{request: request, handler: func(w http.ResponseWriter, r *http.Request) {
				read(http.MaxBytesReader(w, r.Body, 1<<20))
				w.WriteHeader(status)
			}}.check(t)
		}
	}
}

// Expected to fail: nothing shows the adapter this limit, so the connection is not closed.
func TestALimitOnADecodedBodyIsStillMissedUnlessTheStatusIs413(t *testing.T) {
	for status, missed := range map[int]bool{http.StatusRequestEntityTooLarge: false, http.StatusBadRequest: true} {
		c := trial{request: chunkedPost + "2000\r\n" + strings.Repeat("0", 0x2000) + "\r\n0\r\n\r\n", handler: func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.ReadAll(http.MaxBytesReader(w, io.NopCloser(hex.NewDecoder(r.Body)), 100))
			w.WriteHeader(status)
		}}
		if got, want := c.play(t, start(t, false, true, nil).giver), c.play(t, &cutwatch.Probe{}); (got != want) != missed {
			t.Errorf("the client saw\n%s\nand without the adapter\n%s", got, want)
		}
	}
}

func TestAnUploadWithinItsLimitKeepsItsConnectionAndItsUndeclaredTrailer(t *testing.T) {
	trial{request: chunkedPost + "1\r\nx\r\n0\r\nSum: 7\r\n\r\n", want: "sum 7", handler: func(w http.ResponseWriter, r *http.Request) {
		must(io.ReadAll(http.MaxBytesReader(w, r.Body, 1)))
		fmt.Fprint(w, "sum ", r.Trailer.Get("Sum"))
	}}.check(t)
}

func TestAnOuterLimitReplacesThatOfParseForm(t *testing.T) {
	form := "a=" + strings.Repeat("x", 10<<20)
	request := fmt.Sprint("POST / HTTP/1.1\r\nHost: x\r\nContent-Type: application/x-www-form-urlencoded\r\nContent-Length: ", len(form), "\r\n\r\n", form)
	trial{request: request, outerLimit: 50 << 20, want: "<nil>", handler: func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, r.ParseForm())
	}}.check(t)
}

func TestAResponseCanPushOnlyInHTTP2(t *testing.T) {
	inBothProtocols(t, "a handler", func(t *testing.T, http2 bool) {
		e := start(t, http2, true, func(_ *exchange, w http.ResponseWriter, _ *http.Request) {
			_, pushes := w.(http.Pusher)
			fmt.Fprint(w, "pushes ", pushes)
		})
		if got := e.get(); !strings.Contains(got, fmt.Sprint("pushes ", http2)) {
			t.Error(got)
		}
	})
}

// A labellingWriter is an outer middleware's, which sends the headers only when its handler has returned.
type labellingWriter struct{ http.ResponseWriter }

func (w labellingWriter) WriteHeader(int) { w.Header().Set("Label", "outer") }

func TestAHeaderThatAnOuterMiddlewareAddsIsKept(t *testing.T) {
	response := httptest.NewRecorder()
	Handler(start(t, false, true, nil).giver, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusOK)
		w.Header().Set(http.TrailerPrefix+"Sum", "7")
	})).ServeHTTP(labellingWriter{response}, httptest.NewRequest("GET", "/", nil))
	if header := response.Header(); header.Get("Label") != "outer" || header.Get(http.TrailerPrefix+"Sum") != "7" {
		t.Error(header)
	}
}

func TestAResponseShowsTheCallersRequest(t *testing.T) {
	inBothProtocols(t, "a GET", func(t *testing.T, http2 bool) {
		e := start(t, http2, true, func(*exchange, http.ResponseWriter, *http.Request) {})
		request := must(http.NewRequest(http.MethodGet, e.url, nil))
		response := must(e.client.Do(request))
		defer response.Body.Close()
		if response.Request != request {
			t.Errorf("its request is a copy with the headers %v", response.Request.Header)
		}
	})
}
