// Package cutwatchhttp stamps the requests and responses of net/http. Its peers may use it or
// Cutwatch's HTTP adapter for Java. With no run configured, it steps aside.
//
//	client := &http.Client{Transport: cutwatchhttp.Transport(probe, nil)}
//	http.ListenAndServe(address, cutwatchhttp.Handler(probe, mux))
package cutwatchhttp

import (
	"io"
	"net/http"
	"strings"

	"cutwatch"
)

const (
	stampHeader = "Cutwatch-Stamp"
	// Tells a Java peer where on the board the body's stamps are.
	bodyHeader        = "Cutwatch-Body"
	covered, noSeries = "covered", "0"
	// A Java client that follows redirects names the server for which it took the stamp.
	targetHeader = "Cutwatch-Target"
)

func putStamp(probe *cutwatch.Probe, header http.Header, coversBody bool) {
	stamp, body := probe.StampText(), covered
	if !coversBody {
		stamp, body = stamp+cutwatch.PartialMark, noSeries
	}
	header.Set(stampHeader, stamp)
	header.Set(bodyHeader, body)
}

// An incoming is a request or a response whose headers have been accepted.
type incoming struct {
	probe            *cutwatch.Probe
	stamped, partial bool
}

func accept(probe *cutwatch.Probe, header http.Header) incoming {
	text := header.Get(stampHeader)
	stamp := strings.TrimSuffix(text, cutwatch.PartialMark)
	probe.AcceptText(stamp)
	return incoming{probe, text != "", stamp != text}
}

func (m incoming) pieceArrived() {
	if m.partial {
		m.probe.AcceptLost()
	}
}

// brokeOff says that the peer has closed the connection. An outsider's doing so is only counted.
func (m incoming) brokeOff() {
	if m.stamped {
		m.probe.AcceptLost()
	} else {
		m.probe.Accept(nil)
	}
}

func (m incoming) accepting(body io.ReadCloser) io.ReadCloser {
	if body == nil || body == http.NoBody {
		return body
	}
	return &acceptingBody{body, m}
}

type acceptingBody struct {
	io.ReadCloser
	message incoming
}

func (b *acceptingBody) Read(into []byte) (int, error) {
	count, err := b.ReadCloser.Read(into)
	if err != nil && err != io.EOF {
		b.message.brokeOff()
	} else {
		b.message.pieceArrived()
	}
	return count, err
}
