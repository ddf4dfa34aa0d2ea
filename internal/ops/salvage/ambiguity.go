package salvage

import (
	"slices"
	"time"

	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
)

// Ambiguity says why the disks do not prove that the upload which CopyBack makes current was current before.
type Ambiguity string

const (
	// AmbiguityConcurrent means that the previous upload may have been committed after it.
	AmbiguityConcurrent Ambiguity = "concurrent"
	// AmbiguityUnverified means that it replaces a version, and that its gateway would not have recorded a refusal.
	AmbiguityUnverified Ambiguity = "unverified"
)

// maxOvertakingDelay bounds how long after an upload's effective time a request can arrive and still be committed
// before that upload (invariant I6). It includes a margin for the difference between two gateways' clocks.
const maxOvertakingDelay = 4 * metaclient.MaxUndetectedDelay

// findAmbiguity takes the arguments and the result of planCopies. It returns the empty Ambiguity if there is none.
func findAmbiguity(uploads []*model.Object, target targetKey, steps []copyStep) Ambiguity {
	var previous, last *model.Object
	for index, upload := range uploads {
		if !steps[index].outcome.IsCopied() || (last != nil && getWrittenAt(last).Equal(getWrittenAt(upload)) &&
			formatUploadIdentity(last) == formatUploadIdentity(upload)) {
			continue
		}
		if previous, last = last, upload; previous == nil && steps[index].needsLink {
			previous = target.linkedReceipt
		}
	}
	if last == nil {
		return ""
	}
	isReplaced := func(version *model.Object) bool { return !sharesBlobs(last, version) }
	requestAge, _ := time.ParseDuration(findHeader(last, requestAgeHeader)) // It is zero without the header.
	switch {
	case findHeader(last, noFailureHeader) == "":
		if previous != nil || slices.ContainsFunc(slices.Concat(target.versions, target.replacedVersions), isReplaced) {
			return AmbiguityUnverified
		}
	case previous != nil && getWrittenAt(last).Add(-requestAge).Sub(getEffectiveAt(previous)) < maxOvertakingDelay &&
		findHeader(last, ifMatchHeader) != getOriginalETag(previous):
		return AmbiguityConcurrent
	}
	return ""
}
