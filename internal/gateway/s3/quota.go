package s3

import (
	"sync"
	"time"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// maxUsageAge bounds how long a gateway accepts bodies that the index will refuse, once a bucket has filled up.
const maxUsageAge = time.Second

// usageCache has a recent usageSample for each bucket with a quota. It only ever admits a write to the index's check.
type usageCache struct{ byBucketID sync.Map }

type usageSample struct{ used model.Footprint }

// checkQuota refuses a write of size bytes, or -1 for an unknown count, before its body. A refusal always rests on a
// linearizable read, so it is one that the index would have given at that moment.
func (h *Handler) checkQuota(r *request, size int64) error {
	if r.bucket.Quota == (model.Footprint{}) {
		return nil
	}
	growth := model.Footprint{Bytes: max(0, size), Objects: 1}
	usage, err := h.readQuotaUsage(r, growth)
	if err != nil {
		return err
	}
	return r.bucket.CheckQuota(usage.Used, growth.Subtract(usage.Replaced))
}

// checkPartQuota is checkQuota for a part.
func (h *Handler) checkPartQuota(r *request, number int, size int64) error {
	if r.bucket.Quota.Bytes == 0 {
		return nil
	}
	growth := model.Footprint{Bytes: size}
	usage, err := h.readQuotaUsage(r, growth)
	if err != nil {
		return err
	}
	refusal := r.bucket.CheckQuota(usage.Used, growth)
	if refusal == nil {
		return nil
	}
	// The index decides about a part that replaces another.
	page, err := h.queryOpenUpload(r, partRange{afterNumber: number - 1, limit: 1})
	if err != nil || (len(page.Parts) > 0 && page.Parts[0].Number == number) {
		return err
	}
	return refusal
}

// readQuotaUsage answers from the cache if that shows room for growth.
func (h *Handler) readQuotaUsage(r *request, growth model.Footprint) (indexquery.QuotaUsage, error) {
	id := r.bucket.ID
	if cached, isCached := h.usage.byBucketID.Load(id); isCached {
		if used := cached.(*usageSample).used; r.bucket.CheckQuota(used, growth) == nil {
			return indexquery.QuotaUsage{Used: used}, nil
		}
	}
	result, _, err := h.index.Query(r.Context(), indexquery.Query{QuotaUsage: new(r.getTarget())})
	if err == nil {
		sample := &usageSample{result.QuotaUsage.Used}
		h.usage.byBucketID.Store(id, sample)
		time.AfterFunc(maxUsageAge, func() { h.usage.byBucketID.CompareAndDelete(id, sample) })
	}
	return result.QuotaUsage, err
}
