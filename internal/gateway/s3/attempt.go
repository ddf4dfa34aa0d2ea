package s3

import (
	"cmp"
	"net/http"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/apierror"
)

// attachSigning ranks a mutation with a verified signature among those of its client (invariant I6).
//
// Each session is a client of its own. The address separates hosts that share credentials, whose clocks may differ.
// A presigned URL may be used late and more than once, so it has no rank.
func (r *request) attachSigning() {
	if !r.isMutation() || r.signature.IsPresigned {
		return
	}
	host := r.handler.trustedProxies.identifyHost(r.Request)
	signing := metaclient.Signing{
		Signer: xxhash.Sum64String(r.signature.AccessKeyID + " " + host), SignedAt: r.signature.GetSigningTime(),
	}
	if peer := r.handler.trustedProxies.findUnverifiedPeer(r.Request); peer != "" && peer != host {
		signing.PeerSigner = xxhash.Sum64String(r.signature.AccessKeyID + " " + peer)
	}
	invocationID, attemptHeader := r.getHeader("Amz-Sdk-Invocation-Id"), r.getHeader("Amz-Sdk-Request")
	if number := parseAttemptNumber(attemptHeader, "attempt="); number != 0 && invocationID != "" {
		signing.Call, signing.AttemptNumber = xxhash.Sum64String(r.signature.AccessKeyID+" "+invocationID), number
		if !isReusedID(invocationID) {
			signing.UniqueCall = signing.Call ^ xxhash.Sum64String(r.URL.Path)
			signing.HasCorrectedDate = hasCorrectedDate(r.getHeader("User-Agent"), attemptHeader)
		}
	}
	r.requester = metaclient.SignedRequester{Requester: r.requester, Signing: signing}
}

// isReusedID recognizes the invocation ID of a mirror, which has one for all writes of a key. An SDK sends a UUID.
func isReusedID(invocationID string) bool {
	return len(invocationID) == 32 && strings.Trim(invocationID, "0123456789abcdef") == ""
}

// hasCorrectedDate is metaclient.Signing.HasCorrectedDate. rclone corrects its dates too, but it has its own
// userAgent, and each of its retries is a new call.
func hasCorrectedDate(userAgent, attemptHeader string) bool {
	return (strings.HasPrefix(userAgent, "aws-sdk-js/") || strings.HasPrefix(userAgent, "aws-sdk-go-v2/")) &&
		parseAttemptNumber(attemptHeader, "max=") != 1
}

// recordFailedRetry returns the error for a mutation that has failed with cause. If that is a retry's definite
// answer, its client assumes that the call has had no effect, so no earlier attempt may commit afterwards.
func (h *Handler) recordFailedRetry(r *request, cause error) error {
	signing := r.requester.GetTiming().Signing
	if signing.UniqueCall == 0 || signing.AttemptNumber == 1 || h.index.GetState().Format < model.Format6 {
		return cause
	}
	// After 403 the earlier attempts are denied too, and that client must not fill the log.
	_, status := apierror.Classify(cause)
	if status == http.StatusForbidden || status >= http.StatusInternalServerError {
		return cause
	}
	retry := indexcmd.RecordRetry{UniqueCall: signing.UniqueCall, Number: signing.AttemptNumber}
	_, err := h.index.CommitFor(r.Context(), metaclient.NoRequester, indexcmd.Command{RecordRetry: &retry})
	return cmp.Or(err, cause)
}

// parseAttemptNumber returns the number after prefix in a value such as "ttl=20270101T000000Z; attempt=2; max=5".
// The header is only a hint, so it returns zero for one without a valid number.
func parseAttemptNumber(value, prefix string) uint16 {
	for parameter := range strings.SplitSeq(value, ";") {
		if text, hasPrefix := strings.CutPrefix(strings.TrimSpace(parameter), prefix); hasPrefix {
			if number, err := strconv.ParseUint(text, 10, 16); err == nil {
				return uint16(number)
			}
		}
	}
	return 0
}
