package s3

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"net/http"
	"sync"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
)

const (
	// maxOptimisticPutSize bounds the copy of the body. A larger body takes longer to arrive than a
	// lookup does, so it gains little.
	maxOptimisticPutSize = 256 << 10
	// maxBodyCopyMemory bounds the copies of all requests, which a slow client holds for its whole
	// upload (invariant I9). Beyond it, a request waits for its lookup first.
	maxBodyCopyMemory = 32 << 20
)

var errConfigChanged = model.Errorf(model.CodeConfigChanged, "the access key or the bucket has changed")

// resolveOptimistically returns nil unless r is a small PutObject whose records are cached. Such a
// request is signed in its headers, so serving it changes nothing in r.Request but the body.
// Otherwise it has reserved the memory for the body's copy, which serveOptimisticPut releases.
func (h *Handler) resolveOptimistically(r *request) *metaclient.CachedResolution {
	isPlainPut := r.operation.name == "PutObject" && !r.isCopy() &&
		(r.URL.RawQuery == "" || r.URL.RawQuery == "x-id=PutObject")
	isSmall := r.ContentLength > 0 && r.ContentLength <= maxOptimisticPutSize
	if !isPlainPut || !isSmall || r.signature == nil || r.getHeader("X-Amz-Content-Sha256") == "" {
		return nil
	}
	if !h.bodyCopyMemory.TryAcquire(r.ContentLength) {
		return nil
	}
	cached := h.index.ResolveFromCache(r.getClaimedKeyID(), r.bucketName)
	if cached == nil {
		h.bodyCopyMemory.Release(r.ContentLength)
	}
	return cached
}

// serveOptimisticPut stores the blob while the lookup runs, which saves one round trip of five.
//
// The request is authorized from the cached records. The lookup is awaited before the commit, and
// before any refusal. If it shows that the configuration has changed, nothing has become visible:
// the blob is an orphan, and the request is served again from a copy of its body. So the outcome is
// always that of a linearizable lookup.
func (h *Handler) serveOptimisticPut(r *request, cached *metaclient.CachedResolution) error {
	defer h.bodyCopyMemory.Release(r.ContentLength)
	original, body, responseHeader := *r, r.Body, maps.Clone(r.writer.Header())
	bodyCopy := buffer.Get(int(r.ContentLength))
	defer bodyCopy.Release()
	received := bytes.NewBuffer(bodyCopy.Bytes[:0])
	r.Body = replacedBody{io.TeeReader(body, received), body}
	r.confirmConfig = sync.OnceValue(func() error {
		isCurrent, err := cached.Confirm(r.Context())
		if err == nil && !isCurrent {
			return errConfigChanged
		}
		return err
	})

	err := h.applyResolution(r, cached.Resolution)
	if err == nil {
		err = h.authorizeAndServe(r)
	}
	switch confirmErr := r.confirmConfig(); {
	case confirmErr == nil:
		return err
	case !errors.Is(confirmErr, errConfigChanged):
		return confirmErr
	}

	*r = original
	r.Body = replacedBody{io.MultiReader(received, body), body}
	replaceHeader(r.writer.Header(), responseHeader)
	if err := h.resolveRequest(r); err != nil {
		return err
	}
	return h.authorizeAndServe(r)
}

type replacedBody struct {
	io.Reader
	io.Closer
}

func replaceHeader(destination, source http.Header) {
	clear(destination)
	maps.Copy(destination, source)
}
