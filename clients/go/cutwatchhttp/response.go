package cutwatchhttp

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/http"
	"reflect"
	"strconv"
)

// The server itself sends nothing of a response, unless told to, until its body is larger than this.
const serverBufferBytes = 2048

// Its ReadFrom flushes as soon as it has copied this much, except over TLS.
const sniffedBytes = 512

// A heldResponse keeps what the server would, so that its stamp can be taken as late as possible.
// The server fixes the headers at WriteHeader, before a deferred Release has run.
type heldResponse struct {
	inner   http.ResponseWriter
	request incoming
	body    *requestBody
	overTLS bool
	ctx     *doubtingContext
	closing closeRelay

	status   int
	asSent   http.Header
	kept     []byte
	released bool
}

func (r *heldResponse) forHandler() http.ResponseWriter {
	hijacker, hijacks := find[http.Hijacker](r.inner)
	pusher, pushes := r.inner.(http.Pusher)
	switch {
	case hijacks && pushes:
		return struct {
			hijackableResponse
			http.Pusher
		}{hijackableResponse{r, hijacker}, pusher}
	case hijacks:
		return hijackableResponse{r, hijacker}
	case pushes:
		return struct {
			*heldResponse
			http.Pusher
		}{r, pusher}
	default:
		return r
	}
}

func (r *heldResponse) Header() http.Header { return r.inner.Header() }

// Unwrap is for http.ResponseController.
func (r *heldResponse) Unwrap() http.ResponseWriter { return r.inner }

func (r *heldResponse) WriteHeader(status int) {
	switch {
	case r.released:
		r.inner.WriteHeader(status)
	case r.status == 0 && (status < http.StatusOK || status > 999): // It leaves, or is refused, at once.
		putStamp(r.request.probe, r.Header(), true)
		r.released = status == http.StatusSwitchingProtocols
		r.inner.WriteHeader(status)
	default:
		r.fixHeaders(status)
	}
}

func (r *heldResponse) fixHeaders(status int) {
	if r.status == 0 && !r.released {
		r.status, r.asSent = status, r.Header().Clone()
	}
}

func (r *heldResponse) Write(piece []byte) (int, error) {
	r.fixHeaders(http.StatusOK)
	if !r.released && r.serverWouldKeep(len(r.kept)+len(piece)) {
		r.kept = append(r.kept, piece...)
		return len(piece), nil
	}
	r.release(false)
	count, err := r.inner.Write(piece)
	return count, r.afterSending(err)
}

// WriteString is for callers that take it for granted.
func (r *heldResponse) WriteString(piece string) (int, error) { return r.Write([]byte(piece)) }

// ReadFrom is what io.Copy looks for.
func (r *heldResponse) ReadFrom(source io.Reader) (int64, error) {
	server, ok := r.inner.(io.ReaderFrom)
	if !ok || r.overTLS {
		return io.Copy(struct{ io.Writer }{r}, source)
	}
	var copied int64
	if !r.released {
		var first bytes.Buffer
		_, readErr := first.ReadFrom(io.LimitReader(source, sniffedBytes))
		if readErr != nil || first.Len() < sniffedBytes {
			count, err := first.WriteTo(r)
			if err == nil {
				err = readErr
			}
			return count, err
		}
		r.fixHeaders(http.StatusOK)
		r.release(false)
		var err error
		if copied, err = server.ReadFrom(&first); r.afterSending(err) != nil {
			return copied, err
		}
	}
	count, err := server.ReadFrom(source)
	return copied + count, r.afterSending(err)
}

func (r *heldResponse) serverWouldKeep(size int) bool {
	if r.status == http.StatusNoContent || r.status == http.StatusNotModified {
		return size == 0
	}
	declared, err := strconv.Atoi(r.asSent.Get("Content-Length"))
	return size <= serverBufferBytes && (err != nil || size <= declared)
}

func (r *heldResponse) Flush() { _ = r.FlushError() }

// FlushError is for http.ResponseController.
func (r *heldResponse) FlushError() error {
	flusher, ok := find[http.Flusher](r.inner)
	if !ok {
		return http.ErrNotSupported
	}
	r.fixHeaders(http.StatusOK)
	r.release(false)
	if reporting, ok := flusher.(interface{ FlushError() error }); ok {
		return r.afterSending(reporting.FlushError())
	}
	flusher.Flush()
	return r.afterSending(nil)
}

// CloseNotify is for frameworks that take it for granted.
func (r *heldResponse) CloseNotify() <-chan bool { return r.closing.channel(r.inner) }

func (r *heldResponse) afterSending(err error) error {
	if err != nil && err != http.ErrBodyNotAllowed && err != http.ErrContentLength {
		r.request.brokeOff()
	} else {
		r.request.pieceArrived() // The server waits for the request's end before it sends the headers.
	}
	r.ctx.catchUp()
	return err
}

// release stamps the response, and gives the server all that was kept.
func (r *heldResponse) release(isWhole bool) {
	if r.released {
		return
	}
	r.released = true
	defer r.body.reportLimit(r.inner, r.status)
	header := r.Header()
	putStamp(r.request.probe, header, isWhole)
	if r.status == 0 {
		return
	}
	r.asSent[stampHeader], r.asSent[bodyHeader] = header[stampHeader], header[bodyHeader]
	withTrailers := header.Clone()
	replace(header, r.asSent.Clone())
	r.inner.WriteHeader(r.status)
	if len(r.kept) > 0 {
		_, _ = r.inner.Write(r.kept) // It fits the server's buffer.
	}
	redo(header, r.asSent, withTrailers)
}

// redo makes only the changes between two other headers, since an outer middleware may have made its own.
func redo(header, before, after http.Header) {
	for name := range before {
		if _, stays := after[name]; !stays {
			delete(header, name)
		}
	}
	for name, values := range after {
		if old, was := before[name]; !was || !reflect.DeepEqual(old, values) {
			header[name] = values
		}
	}
}

func replace(header, with http.Header) {
	for name := range header {
		delete(header, name)
	}
	for name, values := range with {
		header[name] = values
	}
}

type hijackableResponse struct {
	*heldResponse
	hijacker http.Hijacker
}

func (r hijackableResponse) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	r.release(false)
	return r.hijacker.Hijack()
}

// find looks for an optional interface as http.ResponseController does.
func find[T any](w http.ResponseWriter) (T, bool) {
	found, ok := w.(T)
	if wrapper, wraps := w.(interface{ Unwrap() http.ResponseWriter }); !ok && wraps {
		return find[T](wrapper.Unwrap())
	}
	return found, ok
}
