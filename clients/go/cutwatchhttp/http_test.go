package cutwatchhttp

import (
	"context"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"strings"
	"testing"
	"time"

	"cutwatch"
	"cutwatch/internal/format"
)

var longPage = strings.Repeat("x", 100_000)

// In an exchange the server holds a token, and its handler lets go.
type exchange struct {
	giver, taker *cutwatch.Probe
	token        cutwatch.Hold
	url          string
	client       *http.Client
}

type handler func(*exchange, http.ResponseWriter, *http.Request)

func start(t *testing.T, http2, stamped bool, serve handler) *exchange {
	e := &exchange{giver: &cutwatch.Probe{}, taker: &cutwatch.Probe{}}
	if config := (cutwatch.Config{Run: "run", Spool: t.TempDir()}); stamped {
		e.giver, e.taker = must(config.Open("giver")), must(config.Open("taker"))
	}
	e.token = e.giver.Flag("token").Hold()
	server := httptest.NewUnstartedServer(
		Handler(e.giver, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { serve(e, w, r) })))
	server.EnableHTTP2, server.Config.ErrorLog = http2, log.New(io.Discard, "", 0)
	server.StartTLS()
	t.Cleanup(func() { server.Close(); e.giver.Close(); e.taker.Close() })
	e.url, e.client = server.URL, &http.Client{Transport: Transport(e.taker, server.Client().Transport)}
	return e
}

func inBothProtocols(t *testing.T, name string, test func(t *testing.T, http2 bool)) {
	t.Run(name+" in HTTP 1", func(t *testing.T) { test(t, false) })
	t.Run(name+" in HTTP 2", func(t *testing.T) { test(t, true) })
}

// get gives all that the client sees.
func (e *exchange) get() string {
	response, err := e.client.Get(e.url)
	if err != nil {
		return "failure"
	}
	defer response.Body.Close()
	for _, name := range []string{"Date", stampHeader, bodyHeader} {
		response.Header.Del(name)
	}
	dump, err := httputil.DumpResponse(response, true)
	return fmt.Sprint(string(dump), response.Trailer, err != nil)
}

func clockOf(probe *cutwatch.Probe) format.Clock {
	_, clock, _ := format.KeysOf("run").ReadStamp(probe.Stamp())
	return clock
}

var ordinaryAnswers = map[string]http.HandlerFunc{
	"nothing":       func(http.ResponseWriter, *http.Request) {},
	"a page":        func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "<ht"); fmt.Fprint(w, "ml>") },
	"a full buffer": func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, longPage[:serverBufferBytes]) },
	"an error":      http.NotFound,
	"early hints":   func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(103); w.WriteHeader(201) },
	"two statuses":  func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(202); w.WriteHeader(500) },
	"late headers and trailers": func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Trailer", "Sum")
		fmt.Fprint(w, "page")
		w.Header().Set("Sum", "7")
		w.Header().Set("Too-Late", "yes")
	},
}

var answersThatLeaveEarly = map[string]http.HandlerFunc{
	"a long page": func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "<html>"); fmt.Fprint(w, longPage) },
	"a flush":     func(w http.ResponseWriter, _ *http.Request) { w.(http.Flusher).Flush(); fmt.Fprint(w, "page") },
	"a panic":     func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "page"); panic("oops") },
	"a refused write": func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusNoContent)
		if _, err := fmt.Fprint(w, "page"); err != http.ErrBodyNotAllowed {
			panic(err)
		}
	},
}

func releasingAfter(answer http.HandlerFunc) handler {
	return func(e *exchange, w http.ResponseWriter, r *http.Request) {
		defer e.token.Release()
		answer(w, r)
	}
}

func TestADeferredReleaseIsHeardOrDoubtedAndNoAnswerChanges(t *testing.T) {
	for doubted, answers := range map[bool]map[string]http.HandlerFunc{false: ordinaryAnswers, true: answersThatLeaveEarly} {
		for name, answer := range answers {
			inBothProtocols(t, name, func(t *testing.T, http2 bool) {
				e := start(t, http2, true, releasingAfter(answer))
				if got, want := e.get(), start(t, http2, false, releasingAfter(answer)).get(); got != want {
					t.Errorf("the client saw\n%.500s\nand without the adapter\n%.500s", got, want)
				}
				if clock := clockOf(e.taker); clock.Tainted() != doubted || !doubted && clock.Time() != 3 {
					t.Errorf("the client has time %d and taint %t", clock.Time(), clock.Tainted())
				}
			})
		}
	}
}

func TestEachPieceOfAStreamedResponseIsADoubtButNothingLaterIs(t *testing.T) {
	e := start(t, false, true, releasingAfter(answersThatLeaveEarly["a flush"]))
	response := must(e.client.Get(e.url))
	defer response.Body.Close()
	atTheHeaders := clockOf(e.taker)
	must(io.ReadAll(response.Body))
	if atTheEnd := clockOf(e.taker); atTheEnd <= atTheHeaders || clockOf(e.taker) != atTheEnd {
		t.Errorf("the clock went from %d to %d and %d", atTheHeaders, atTheEnd, clockOf(e.taker))
	}
}

func TestARequestIsADoubtOnlyIfItsBodyIsStreamed(t *testing.T) {
	for streamed, body := range map[bool]io.Reader{false: strings.NewReader("form"), true: io.MultiReader(strings.NewReader("form"))} {
		e := start(t, false, true, func(_ *exchange, _ http.ResponseWriter, r *http.Request) { must(io.ReadAll(r.Body)) })
		e.taker.Flag("asking").Set(true)
		must(e.client.Post(e.url, "text/plain", body)).Body.Close()
		if clock := clockOf(e.giver); clock.Tainted() != streamed || clock.Time() < 2 {
			t.Errorf("streamed is %t, and the server has time %d and taint %t", streamed, clock.Time(), clock.Tainted())
		}
	}
}

func TestARedirectIsHeardBeforeItIsFollowed(t *testing.T) {
	e := start(t, false, true, func(e *exchange, w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/" {
			e.token.Release()
			http.Redirect(w, r, "/next", http.StatusFound)
		} else {
			fmt.Fprint(w, "time ", clockOf(e.taker).Time(), r.Header.Get(stampHeader) == e.taker.StampText())
		}
	})
	if got := e.get(); !strings.Contains(got, "time 3 true") {
		t.Error(got)
	}
}

func TestARequestThatAJavaClientMayHaveRepeatedIsADoubt(t *testing.T) {
	for target, doubted := range map[string]bool{"": false, "example.com": true, "elsewhere": true} {
		probe, request := start(t, false, true, nil).giver, httptest.NewRequest("GET", "http://example.com/", nil)
		request.Header.Set(targetHeader, target)
		Handler(probe, http.NotFoundHandler()).ServeHTTP(httptest.NewRecorder(), request)
		if clockOf(probe).Tainted() != doubted {
			t.Errorf("%s: the taint should be %t", target, doubted)
		}
	}
}

func TestAServletsFlushedPageIsNoDoubtIfItKeptItsLengthAndItsStamp(t *testing.T) {
	for _, changed := range []string{"nothing", "length", "stamp"} {
		e := start(t, false, true, nil)
		servlet := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			stamp := e.giver.StampText() + cutwatch.PartialMark
			w.Header().Set(bodyHeader, "1f;5;"+stamp[len(stamp)-8:])
			if changed == "stamp" {
				e.token.Release()
				stamp = e.giver.StampText() + cutwatch.PartialMark
			}
			w.Header().Set(stampHeader, stamp)
			fmt.Fprint(w, "hello")
			if changed == "length" {
				w.(http.Flusher).Flush()
			}
		}))
		e.url = servlet.URL
		if got := e.get(); clockOf(e.taker).Tainted() != (changed != "nothing") {
			t.Errorf("the taint is wrong with %s changed:\n%s", changed, got)
		}
		servlet.Close()
	}
}

func TestACancellationIsADoubtOnlyAtTheServer(t *testing.T) {
	inBothProtocols(t, "a derived context", func(t *testing.T, http2 bool) {
		ctx, cancel := context.WithCancel(context.Background())
		learnt := make(chan format.Clock)
		e := start(t, http2, true, func(e *exchange, _ http.ResponseWriter, r *http.Request) {
			derived, stop := context.WithCancel(r.Context())
			defer stop()
			cancel()
			<-derived.Done()
			learnt <- clockOf(e.giver)
		})
		_, err := e.client.Do(must(http.NewRequestWithContext(ctx, "GET", e.url, nil)))
		if server := <-learnt; err == nil || !server.Tainted() || clockOf(e.taker).Tainted() {
			t.Errorf("error %v, server's clock %d, client's %d", err, server, clockOf(e.taker))
		}
	})
}

func TestAWaitForTheEndOfAStreamedRequestIsADoubt(t *testing.T) {
	for name, wait := range map[string]http.HandlerFunc{
		"a read":  func(_ http.ResponseWriter, r *http.Request) { must(io.ReadAll(r.Body)) },
		"a close": func(_ http.ResponseWriter, r *http.Request) { r.Body.Close() },
		"a flush": func(w http.ResponseWriter, _ *http.Request) { w.(http.Flusher).Flush() },
	} {
		for _, mark := range []string{cutwatch.PartialMark, ""} { // OpenTelemetry may replace the stamp.
			e, request := start(t, false, true, nil), httptest.NewRequest("POST", "/", strings.NewReader("form"))
			request.Header.Set(stampHeader, e.taker.StampText()+mark)
			request.Header.Set(bodyHeader, noSeries)
			Handler(e.giver, wait).ServeHTTP(httptest.NewRecorder(), request)
			if !clockOf(e.giver).Tainted() {
				t.Errorf("%s with the mark %q left no doubt", name, mark)
			}
		}
	}
}

// Client.Timeout closes Request.Cancel, in a race with the context's deadline.
func TestAClientThatGivesUpHasNoDoubt(t *testing.T) {
	for name, inTheBody := range map[string]bool{"before the headers": false, "in the body": true} {
		inBothProtocols(t, name, func(t *testing.T, http2 bool) {
			cancel, gaveUp := make(chan struct{}), make(chan struct{})
			defer close(gaveUp)
			e := start(t, http2, true, func(e *exchange, w http.ResponseWriter, _ *http.Request) {
				if inTheBody { // As a Java server's large body is covered.
					server := w.(interface{ Unwrap() http.ResponseWriter }).Unwrap()
					putStamp(e.giver, server.Header(), true)
					server.(http.Flusher).Flush()
				} else {
					close(cancel)
				}
				<-gaveUp
			})
			request := must(http.NewRequest("GET", e.url, nil))
			//lint:ignore SA1019 http.Client sets it
			request.Cancel = cancel
			response, err := e.client.Do(request)
			if inTheBody {
				defer response.Body.Close()
				close(cancel)
				_, err = io.ReadAll(response.Body)
			}
			if err == nil || clockOf(e.taker).Tainted() {
				t.Errorf("error %v, clock %d", err, clockOf(e.taker))
			}
		})
	}
}

func TestTheFirstLookAtAContextShowsItsCancellation(t *testing.T) {
	probe := start(t, false, true, nil).giver
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	request := httptest.NewRequest("GET", "/", nil).WithContext(ctx)
	request.Header.Set(stampHeader, probe.StampText())
	Handler(probe, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		select {
		case <-r.Context().Done():
			if !clockOf(probe).Tainted() {
				t.Error("there is no doubt")
			}
		default:
			t.Error("the context is not done")
		}
	})).ServeHTTP(httptest.NewRecorder(), request)
}

// A hangUp cancels its request before its read returns, as the server does.
type hangUp context.CancelFunc

func (cancel hangUp) Read([]byte) (int, error) {
	cancel()
	return 0, io.ErrUnexpectedEOF
}

func TestADerivedContextIsCancelledBeforeAFailedReadReturns(t *testing.T) {
	handler := Handler(start(t, false, true, nil).giver, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		derived, stop := context.WithTimeout(r.Context(), time.Hour)
		defer stop()
		if _, _ = io.ReadAll(r.Body); derived.Err() != context.Canceled {
			t.Fatal("the derived context's error is", derived.Err())
		}
	}))
	for i := 0; i < 100; i++ {
		ctx, cancel := context.WithCancel(context.Background())
		handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest("POST", "/", hangUp(cancel)).WithContext(ctx))
	}
}

func TestAnOuterDeadlineIsNoCancellation(t *testing.T) {
	probe := start(t, false, true, nil).giver
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Millisecond)
	defer cancel()
	request := httptest.NewRequest("GET", "/", nil).WithContext(ctx)
	request.Header.Set(stampHeader, probe.StampText())
	Handler(probe, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		derived, stop := context.WithCancel(r.Context())
		defer stop()
		if <-derived.Done(); derived.Err() != context.DeadlineExceeded || clockOf(probe).Tainted() {
			t.Errorf("error %v, clock %d", derived.Err(), clockOf(probe))
		}
	})).ServeHTTP(httptest.NewRecorder(), request)
}

func TestTheEndOfARequestIsNoCancellation(t *testing.T) {
	ended := make(chan (<-chan struct{}), 1)
	e := start(t, false, true, func(_ *exchange, _ http.ResponseWriter, r *http.Request) { ended <- r.Context().Done() })
	e.get()
	if <-<-ended; clockOf(e.giver).Tainted() {
		t.Error("the server has a doubt")
	}
}

func TestAnAnswerWithNoStampIsADoubtOnceItsServerHasSentOne(t *testing.T) {
	e := start(t, false, true, func(_ *exchange, w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/" {
			connection, _, _ := w.(http.Hijacker).Hijack()
			defer connection.Close()
			fmt.Fprint(connection, "HTTP/1.0 200 OK\r\n\r\n")
		}
	})
	for _, doubted := range []bool{false, true} {
		if got := e.get(); got == "failure" || clockOf(e.taker).Tainted() != doubted {
			t.Errorf("after %s the taint should be %t", got, doubted)
		}
		must(e.client.Get(e.url + "/stamped")).Body.Close()
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
