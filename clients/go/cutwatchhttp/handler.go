package cutwatchhttp

import (
	"net/http"
	"strings"

	"cutwatch"
)

// Handler accepts each request before next has it, and stamps each response as its headers leave.
// Put it outside any other middleware that changes a flag or answers by itself.
func Handler(probe *cutwatch.Probe, next http.Handler) http.Handler {
	if !probe.Enabled() {
		return next
	}
	return http.HandlerFunc(func(w http.ResponseWriter, original *http.Request) {
		if wasRedirected(original) {
			probe.AcceptLost()
		}
		message := accept(probe, original.Header)
		ctx := &doubtingContext{Context: original.Context(), request: message}
		request := original.WithContext(ctx)
		request.Body = message.accepting(request.Body)
		response := &heldResponse{inner: w, request: message, ctx: ctx}
		returned := false
		defer func() {
			ctx.handlerEnded.Store(true)
			if request.MultipartForm != nil {
				original.MultipartForm = request.MultipartForm // The server deletes the files that it finds there.
			}
			response.release(returned)
		}()
		next.ServeHTTP(response.forHandler(), request)
		returned = true
	})
}

// A Java client repeats a request's stamp after a redirect, without what that has told it.
func wasRedirected(request *http.Request) bool {
	target := request.Header.Get(targetHeader)
	return target != "" && !strings.EqualFold(withoutPort80Or443(target), withoutPort80Or443(request.Host))
}

func withoutPort80Or443(authority string) string {
	return strings.TrimSuffix(strings.TrimSuffix(authority, ":80"), ":443")
}
