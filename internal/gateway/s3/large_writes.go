package s3

import (
	"slices"
	"time"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/gateway/admission"
)

const (
	// maxLargeWriteWait bounds both the wait and the age of the awaited write, whose gateway may have crashed.
	maxLargeWriteWait      = 10 * time.Second
	largeWritePollInterval = 50 * time.Millisecond
	maxAwaitedWrites       = 64
)

// awaitLargeWrites precedes a change of tags or an ACL, and lets the PUTs and copies of the key that are in
// progress commit first. A write that such a change overtakes can neither follow it (invariant I6) nor be
// backdated (promise P2), so it would get 503.
func (h *Handler) awaitLargeWrites(r *request) error {
	awaited, err := h.listLargeWrites(r)
	if err != nil || len(awaited) == 0 {
		return err
	}
	slot := admission.GetSlot(r.Context())
	slot.BeginWait()
	defer slot.EndWait()
	for deadline := time.Now().Add(maxLargeWriteWait); len(awaited) > 0 && time.Now().Before(deadline); {
		time.Sleep(largeWritePollInterval)
		running, err := h.listLargeWrites(r)
		if err != nil {
			return err
		}
		awaited = slices.DeleteFunc(awaited, func(id model.UploadID) bool { return !slices.Contains(running, id) })
	}
	return nil
}

// listLargeWrites returns the internal uploads of the request's key that are younger than maxLargeWriteWait.
func (h *Handler) listLargeWrites(r *request) (ids []model.UploadID, _ error) {
	result, _, err := h.index.Query(r.Context(), indexquery.Query{ListUploads: &indexquery.ListUploadsQuery{
		Range: indexquery.ListRange{Bucket: r.bucket.ID, Prefix: r.key, Limit: maxAwaitedWrites}, IsUnlisted: true,
	}})
	if err != nil {
		return nil, err
	}
	for _, upload := range result.Uploads.Uploads {
		isRecent := time.Since(time.UnixMilli(upload.CreatedAt)) < maxLargeWriteWait
		if upload.IsInternal && upload.Key == r.key && isRecent {
			ids = append(ids, upload.ID)
		}
	}
	return ids, nil
}
