// Package console serves a read-only web page of the cluster's status, its buckets and the copies of an object.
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

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/ops/fsck"
)

// reportLifetime bounds the leader's load to two reports a second, however many pages are open.
const reportLifetime = 500 * time.Millisecond

// contentSecurityPolicy allows only the embedded files, and no assignment of markup from a script.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; " +
	"img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

//go:embed assets
var assets embed.FS

// Cluster is the source of what the console shows. Its methods are called concurrently.
type Cluster interface {
	// ReadStatus returns a status without a Leader if none answers.
	ReadStatus(ctx context.Context) (*statusapi.Status, error)
	ListBuckets(ctx context.Context) ([]indexquery.BucketUsage, error)
	LocateObject(ctx context.Context, bucket, key string) (*fsck.Location, error)
}

// statusReport is the JSON that the page polls.
type statusReport struct {
	*statusapi.Status
	MetadataFaults []string `json:"metadata_faults,omitempty"`
}

// Handler serves the page at /TOKEN/, and refuses every request whose path lacks the token.
type Handler struct {
	token   string
	cluster Cluster
	status  sharedReport[*statusapi.Status]
	buckets sharedReport[[]indexquery.BucketUsage]
}

// NewHandler returns a Handler. token must be unguessable and valid as a path segment.
func NewHandler(token string, cluster Cluster) *Handler {
	return &Handler{token: token, cluster: cluster}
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
		http.Error(writer, "the path has no valid token; open the URL that `photostore console` printed",
			http.StatusForbidden)
	case request.Method != http.MethodGet && request.Method != http.MethodHead:
		header.Set("Allow", "GET, HEAD")
		http.Error(writer, "the console is read-only", http.StatusMethodNotAllowed)
	case !hasSlash:
		http.Redirect(writer, request, "/"+h.token+"/", http.StatusFound)
	case name == "status":
		status, err := h.status.getValue(request.Context(), h.cluster.ReadStatus)
		report := statusReport{Status: status}
		if err == nil {
			report.MetadataFaults = status.ListMetadataFaults()
		}
		writeResult(writer, report, err)
	case name == "buckets":
		buckets, err := h.buckets.getValue(request.Context(), h.cluster.ListBuckets)
		writeResult(writer, buckets, err)
	case name == "object":
		query := request.URL.Query()
		location, err := h.cluster.LocateObject(request.Context(), query.Get("bucket"), query.Get("key"))
		writeResult(writer, location, err)
	default:
		http.ServeFileFS(writer, request, assets, strings.TrimSuffix("assets/"+name, "/"))
	}
}

// writeResult sends value as JSON, or err as plain text.
func writeResult(writer http.ResponseWriter, value any, err error) {
	switch {
	case model.CodeOf(err) == model.CodeNotFound:
		http.Error(writer, err.Error(), http.StatusNotFound)
	case err != nil:
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
	default:
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(value) // A failed write means that the client has left.
	}
}

// sharedReport keeps the outcome of a fetch for reportLifetime.
type sharedReport[Value any] struct {
	// mutex guards the other fields, and is held during a fetch.
	mutex     sync.Mutex
	value     Value
	err       error
	fetchedAt time.Time
}

func (r *sharedReport[Value]) getValue(ctx context.Context, fetch func(context.Context) (Value, error)) (Value, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if time.Since(r.fetchedAt) >= reportLifetime {
		// Other requests share the outcome, so the fetch outlives its own request.
		r.value, r.err = fetch(context.WithoutCancel(ctx))
		r.fetchedAt = time.Now()
	}
	return r.value, r.err
}
