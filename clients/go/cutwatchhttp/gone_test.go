package cutwatchhttp

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
)

// A notifyingRecorder is a server's response whose client goes when the test says so.
type notifyingRecorder struct {
	*httptest.ResponseRecorder
	gone chan bool
}

func (r notifyingRecorder) CloseNotify() <-chan bool { return r.gone }

func serveNotified(t *testing.T, ctx context.Context, handler func(notifier http.CloseNotifier, leave func())) {
	response := notifyingRecorder{httptest.NewRecorder(), make(chan bool, 1)}
	Handler(start(t, false, true, nil).giver, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		handler(w.(http.CloseNotifier), func() { response.gone <- true })
	})).ServeHTTP(response, httptest.NewRequest("GET", "/", nil).WithContext(ctx))
}

func TestAHandlerThatLooksOnceSeesThatItsClientHasGone(t *testing.T) {
	serveNotified(t, context.Background(), func(notifier http.CloseNotifier, leave func()) {
		leave()
		if len(notifier.CloseNotify()) == 0 {
			t.Error("it was not told")
		}
	})
}

func TestAHandlerThatPollsHasOneChannel(t *testing.T) {
	serveNotified(t, context.Background(), func(notifier http.CloseNotifier, leave func()) {
		first := notifier.CloseNotify()
		if notifier.CloseNotify() != first {
			t.Fatal("it got another")
		}
		leave()
		<-first
	})
}

func TestAnOuterCancellationIsNotTheClientsGoing(t *testing.T) {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	serveNotified(t, ctx, func(notifier http.CloseNotifier, _ func()) {
		if len(notifier.CloseNotify()) != 0 {
			t.Error("it was told")
		}
	})
}
