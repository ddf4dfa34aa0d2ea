// Package console serves a read-only web page of the cluster's status.
package console

import (
	"context"
	"crypto/subtle"
	"embed"
	"encoding/json"
	"net/http"
	"strings"
	"sync"
	"time"

	"photostore/internal/cluster/statusapi"
)

// statusLifetime bounds the leader's load to two reports a second, however many pages are open.
const statusLifetime = 500 * time.Millisecond

// contentSecurityPolicy allows only the embedded files, and no assignment of markup from a script.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

//go:embed assets
var assets embed.FS

// Handler serves the page at /TOKEN/, and refuses every request whose path lacks the token.
type Handler struct {
	token       string
	fetchStatus func(context.Context) (*statusapi.Status, error)

	// mutex guards the outcome of the last fetch, and is held during a fetch.
	mutex     sync.Mutex
	status    *statusapi.Status
	err       error
	fetchedAt time.Time
}

// NewHandler returns a Handler. token must be unguessable and valid as a path segment.
func NewHandler(token string, fetchStatus func(context.Context) (*statusapi.Status, error)) *Handler {
	return &Handler{token: token, fetchStatus: fetchStatus}
}

func (h *Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	header := writer.Header()
	header.Set("Content-Security-Policy", contentSecurityPolicy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("Cache-Control", "no-store")

	token, name, hasSlash := strings.Cut(strings.TrimPrefix(request.URL.Path, "/"), "/")
	switch {
	case subtle.ConstantTimeCompare([]byte(token), []byte(h.token)) != 1:
		http.Error(writer, "the path has no valid token; open the URL that `photostore console` printed", http.StatusForbidden)
	case request.Method != http.MethodGet && request.Method != http.MethodHead:
		header.Set("Allow", "GET, HEAD")
		http.Error(writer, "the console is read-only", http.StatusMethodNotAllowed)
	case !hasSlash:
		http.Redirect(writer, request, "/"+h.token+"/", http.StatusFound)
	case name == "status":
		h.serveStatus(writer, request)
	default:
		http.ServeFileFS(writer, request, assets, strings.TrimSuffix("assets/"+name, "/"))
	}
}

func (h *Handler) serveStatus(writer http.ResponseWriter, request *http.Request) {
	status, err := h.getStatus(request.Context())
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(status) // A failed write means that the client has left.
}

func (h *Handler) getStatus(ctx context.Context) (*statusapi.Status, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if time.Since(h.fetchedAt) >= statusLifetime {
		// Other requests share the outcome, so the fetch outlives its own request.
		h.status, h.err = h.fetchStatus(context.WithoutCancel(ctx))
		h.fetchedAt = time.Now()
	}
	return h.status, h.err
}
