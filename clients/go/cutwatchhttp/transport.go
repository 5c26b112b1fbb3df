package cutwatchhttp

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"

	"cutwatch"
)

// Transport stamps each request that base sends, and accepts each response, redirects included.
// A nil base is http.DefaultTransport.
func Transport(probe *cutwatch.Probe, base http.RoundTripper) http.RoundTripper {
	if base == nil {
		base = http.DefaultTransport
	}
	if !probe.Enabled() {
		return base
	}
	return &transport{probe: probe, base: base}
}

type transport struct {
	probe           *cutwatch.Probe
	base            http.RoundTripper
	stampingServers sync.Map
}

func (t *transport) RoundTrip(request *http.Request) (*http.Response, error) {
	stamped := t.stamped(request)
	response, err := t.base.RoundTrip(stamped)
	if err != nil {
		if isTheServersDoing(err) {
			t.probe.AcceptLost()
		}
		return response, err
	}
	if response.Request == stamped {
		response.Request = request
	}
	message := acceptResponse(t.probe, response.Header)
	message.pieceArrived() // A server may send the headers long after it has fixed them.
	_, hasStampedBefore := t.stampingServers.Load(request.URL.Host)
	if message.stamped && !hasStampedBefore {
		t.stampingServers.Store(request.URL.Host, nil)
	} else if !message.stamped && (hasStampedBefore || response.StatusCode == http.StatusInternalServerError) {
		t.probe.AcceptLost() // Something has answered past the server's adapter.
	}
	isTheConnection := response.StatusCode == http.StatusSwitchingProtocols
	if !isTheConnection && response.Body != nil && response.Body != http.NoBody {
		response.Body = &responseBody{response.Body, message}
	}
	return response, nil
}

// A refused or closed connection is the server's doing. A timeout or a cancellation is not.
func isTheServersDoing(err error) bool {
	// Client.Timeout also closes Request.Cancel, whose errors net/http does not export.
	wasCancelled := errors.Is(err, context.Canceled) || strings.Contains(err.Error(), "net/http: request canceled")
	return !wasCancelled && !os.IsTimeout(err)
}

type responseBody struct {
	io.ReadCloser
	message incoming
}

func (b *responseBody) Read(into []byte) (int, error) {
	count, err := b.ReadCloser.Read(into)
	if err != nil && err != io.EOF && isTheServersDoing(err) {
		b.message.brokeOff()
	} else {
		b.message.pieceArrived()
	}
	return count, err
}

// stamped makes no deep copy, since the caller may fill in the trailers later.
func (t *transport) stamped(request *http.Request) *http.Request {
	copied := *request
	if copied.Header = request.Header.Clone(); copied.Header == nil {
		copied.Header = http.Header{}
	}
	copied.Header.Del(targetHeader)
	isSettled := request.Body == nil || request.Body == http.NoBody || request.GetBody != nil
	putStamp(t.probe, copied.Header, isSettled)
	return &copied
}

// CloseIdleConnections is what http.Client's method of that name looks for.
func (t *transport) CloseIdleConnections() {
	(&http.Client{Transport: t.base}).CloseIdleConnections()
}
