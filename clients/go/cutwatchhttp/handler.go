package cutwatchhttp

import (
	"net/http"

	"cutwatch"
)

// Handler accepts each request before next has it, and stamps each response as its headers leave.
// Put it outside any other middleware that changes a flag or answers by itself.
func Handler(probe *cutwatch.Probe, next http.Handler) http.Handler {
	if !probe.Enabled() {
		return next
	}
	return http.HandlerFunc(func(w http.ResponseWriter, original *http.Request) {
		message := acceptRequest(probe, original.Header)
		ctx := newDoubtingContext(original.Context(), message)
		request := original.WithContext(ctx)
		body := wrapBody(request, original, ctx)
		response := &heldResponse{inner: w, request: message, body: body, ctx: ctx, overTLS: original.TLS != nil}
		response.closing = closeRelay{ctx: ctx, http2: original.ProtoMajor == 2}
		returned := false
		defer func() {
			ctx.handlerEnded.Store(true)
			response.closing.end()
			if request.MultipartForm != nil {
				original.MultipartForm = request.MultipartForm // The server deletes the files that it finds there.
			}
			response.release(returned)
		}()
		next.ServeHTTP(response.forHandler(), request)
		returned = true
	})
}
