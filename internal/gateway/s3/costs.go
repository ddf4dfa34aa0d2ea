package s3

import (
	"bytes"
	"net/http"
	"time"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/gateway/admission"
	"photostore/internal/gateway/s3/apierror"
)

// The metadata group serves queries and commands in their order of arrival. These limits keep its queues short
// whatever the number of clients, so an ordinary request never finds more bulk work ahead of it. They are still
// enough to keep the group busy.
const (
	maxListingCost  = 64 * model.MaxListCount * admission.ListedRowCost
	maxDeletionCost = 6 * maxDeleteCount * admission.DeletedKeyCost
	// bulkTargetDelay is the longest wait at these limits during an overload.
	bulkTargetDelay = time.Second
	// deletedKeySize bytes of a document take about as long to parse as a key to delete.
	deletedKeySize = 256
)

func newBulkGate(resource string, capacity int64, recordRefusals func(string, int)) *admission.Gate {
	return admission.NewGate(admission.Config{
		Resource: resource, Units: admission.BytesInMemory, Capacity: capacity,
		TargetDelay: bulkTargetDelay, RecordRefusals: recordRefusals,
	})
}

// chargeRequest follows the verification of any signature, so nobody can use up the share of another's access key.
func (r *request) chargeRequest() error {
	if r.signature == nil {
		admission.RecordName(r.Context(), admission.Anonymous)
	}
	r.isCharged = true
	return admission.ChargeCost(r.Context(), admission.RequestCost)
}

// chargeUnverified paces the requests that fail before chargeRequest. An outage is not their fault.
func (r *request) chargeUnverified(cause error) {
	if _, status := apierror.Classify(cause); !r.isCharged && status != http.StatusServiceUnavailable {
		admission.RecordName(r.Context(), admission.Unverified)
		_ = admission.ChargeCost(r.Context(), admission.RequestCost) // The client learns more from cause.
	}
}

// estimateDeletionCost does not parse the body of DeleteObjects, since that is a large part of the cost.
func estimateDeletionCost(body []byte) int64 {
	keyCount := max(bytes.Count(body, []byte("Key>"))/2, len(body)/deletedKeySize, 1)
	return int64(min(keyCount, maxDeleteCount)) * admission.DeletedKeyCost
}

// queryRows runs a query that may read many rows, and charges the request for them.
func (h *Handler) queryRows(r *request, query indexquery.Query) (indexquery.QueryResult, error) {
	cost := max(int64(query.EstimateRowCount())*admission.ListedRowCost, admission.RequestCost)
	permit, err := admission.AcquireAndCharge(r.Context(), h.listingGate, cost)
	if err != nil {
		return indexquery.QueryResult{}, err
	}
	defer permit.Release()
	result, _, err := h.index.Query(r.Context(), query)
	return result, err
}
