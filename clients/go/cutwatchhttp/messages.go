// Package cutwatchhttp stamps the requests and responses of net/http. Its peers may use it or
// Cutwatch's HTTP adapter for Java. With no run configured, it steps aside.
//
//	client := &http.Client{Transport: cutwatchhttp.Transport(probe, nil)}
//	http.ListenAndServe(address, cutwatchhttp.Handler(probe, mux))
package cutwatchhttp

import (
	"net/http"
	"strings"

	"cutwatch"
)

const (
	stampHeader = "Cutwatch-Stamp"
	// Tells a Java peer where on the board the body's stamps are.
	bodyHeader        = "Cutwatch-Body"
	covered, noSeries = "covered", "0"
	stampTailLength   = 8
	// A Java client that may repeat a stamp names the server for which it took it.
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

func acceptRequest(probe *cutwatch.Probe, header http.Header) incoming {
	// A Java client repeats a stamp after a redirect or a challenge, without what that has told it.
	if header.Get(targetHeader) != "" {
		probe.AcceptLost()
	}
	message := accept(probe, header)
	// OpenTelemetry may have replaced the stamp, and its mark knows nothing of the body.
	if body := header.Get(bodyHeader); body != "" {
		message.partial = body != covered
	}
	return message
}

func acceptResponse(probe *cutwatch.Probe, header http.Header) incoming {
	message := accept(probe, header)
	// A servlet's flushed page is covered if it arrives with the length and the stamp that it was given.
	if stamp := header.Get(stampHeader); message.partial && len(stamp) >= stampTailLength {
		condition := ";" + header.Get("Content-Length") + ";" + stamp[len(stamp)-stampTailLength:]
		message.partial = !strings.HasSuffix(header.Get(bodyHeader), condition)
	}
	return message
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
