package cutwatchhttp

import (
	"io"
	"math"
	"net/http"
	"reflect"
	"runtime"
	"strings"
	"sync/atomic"
)

const limiterRead = "net/http.(*maxBytesReader).Read"

var limiterType = reflect.TypeOf(http.MaxBytesReader(nil, nil, 0))

// A requestBody accepts what a handler learns from its request's body.
type requestBody struct {
	inner             io.ReadCloser
	ctx               *doubtingContext
	request, original *http.Request

	// Of the latest read: whether an http.MaxBytesReader made it, and whether it passed that one's limit.
	limited, overLimit atomic.Bool
}

// wrapBody replaces the body of request, which is the handler's copy of original.
func wrapBody(request, original *http.Request, ctx *doubtingContext) *requestBody {
	body := &requestBody{inner: original.Body, ctx: ctx, request: request, original: original}
	if reflect.TypeOf(original.Body) == limiterType {
		// ParseForm sets a limit of its own unless it finds this type.
		request.Body = http.MaxBytesReader(nil, body, math.MaxInt64-1)
	} else if original.Body != nil && original.Body != http.NoBody {
		request.Body = body
	}
	return body
}

func (b *requestBody) Read(into []byte) (int, error) {
	count, err := b.inner.Read(into)
	limited := err == nil && isCalledByLimiter()
	b.limited.Store(limited)
	// A limiter cuts its caller's buffer down to one byte more than it allows.
	b.overLimit.Store(limited && count == len(into) && len(into) < cap(into) && limiterWasGivenAWholeBuffer())
	if err == io.EOF {
		b.ended()
	}
	b.heard(err)
	return count, err
}

// Close may wait for the body's end.
func (b *requestBody) Close() error {
	err := b.inner.Close()
	b.ended()
	b.heard(err)
	return err
}

func (b *requestBody) heard(err error) {
	if err != nil && err != io.EOF {
		b.ctx.request.brokeOff()
	} else {
		b.ctx.request.pieceArrived()
	}
	b.ctx.catchUp()
}

// The server gives undeclared trailers only to the request that it made.
func (b *requestBody) ended() {
	if b.request.Trailer == nil && b.original.Trailer != nil {
		b.request.Trailer = b.original.Trailer
	}
}

// reportLimit spares the server its wait for the rest of a refused upload. A limiter would tell it
// through a private method, which no wrapper of a response can have or hear.
func (b *requestBody) reportLimit(server http.ResponseWriter, status int) {
	if b.overLimit.Load() || b.limited.Load() && status == http.StatusRequestEntityTooLarge {
		_, _ = io.ReadAll(http.MaxBytesReader(server, io.NopCloser(strings.NewReader("x")), 0))
	}
}

func isCalledByLimiter() bool {
	return firstReader(func(name string) bool { return name == limiterRead }) != ""
}

// Any other caller may have shortened the buffer itself.
func limiterWasGivenAWholeBuffer() bool {
	switch firstReader(choosesTheBuffer) {
	case "io.ReadAll", "io.Copy", "io.discard.ReadFrom", "bytes.(*Buffer).ReadFrom",
		"bufio.(*Reader).fill", "bufio.(*Scanner).Scan", "encoding/json.(*Decoder).refill":
		return true
	}
	return false
}

func choosesTheBuffer(name string) bool {
	return name != limiterRead && name != "io.copyBuffer" && name != "mime/multipart.(*stickyErrorReader).Read"
}

// firstReader names the nearest matching caller of Read, which must be its own caller's caller.
func firstReader(matches func(name string) bool) string {
	var callers [16]uintptr
	frames := runtime.CallersFrames(callers[:runtime.Callers(4, callers[:])])
	for {
		if frame, more := frames.Next(); matches(frame.Function) {
			return frame.Function
		} else if !more {
			return ""
		}
	}
}
