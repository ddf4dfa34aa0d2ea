package s3

import (
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"photostore/internal/cluster/metaclient"
)

// attachSigning ranks a mutation with a verified signature among those of its client (invariant I6).
//
// Each session is a client of its own. The address separates hosts that share credentials, whose clocks may differ.
// A presigned URL may be used late and more than once, so it has no rank.
func (r *request) attachSigning() {
	if !r.isMutation() || r.signature.IsPresigned {
		return
	}
	signing := metaclient.Signing{
		Signer:   xxhash.Sum64String(r.signature.AccessKeyID + " " + r.handler.trustedProxies.identifyHost(r.Request)),
		SignedAt: r.signature.GetSigningTime(),
	}
	invocationID := r.getHeader("Amz-Sdk-Invocation-Id")
	if number := parseAttemptNumber(r.getHeader("Amz-Sdk-Request")); number != 0 && invocationID != "" {
		signing.Call, signing.AttemptNumber = xxhash.Sum64String(r.signature.AccessKeyID+" "+invocationID), number
	}
	r.requester = metaclient.SignedRequester{Requester: r.requester, Signing: signing}
}

// parseAttemptNumber takes a value such as "ttl=20270101T000000Z; attempt=2; max=5". The header is only a hint,
// so it returns zero for one without a valid number.
func parseAttemptNumber(value string) uint16 {
	for parameter := range strings.SplitSeq(value, ";") {
		if text, isAttempt := strings.CutPrefix(strings.TrimSpace(parameter), "attempt="); isAttempt {
			if number, err := strconv.ParseUint(text, 10, 16); err == nil {
				return uint16(number)
			}
		}
	}
	return 0
}
