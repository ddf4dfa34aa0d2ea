package history

import (
	"math/rand/v2"
	"net/http"
	"slices"
	"time"
)

// bucketState is the sequential specification of a group's own bucket.
type bucketState struct {
	isAbsent bool
	tag      int
	// existenceStart is the latest Start of the creations and deletions that succeeded, and tagStart
	// that of the mutations that changed the tag.
	existenceStart, tagStart time.Duration
}

// applyBucketMutation reports whether the mutation can have had its outcome. Only a creation is
// applied to an absent bucket.
func (s *groupState) applyBucketMutation(operation *Operation) (isLegal bool) {
	hasObject := slices.ContainsFunc(s.keys[:], func(key keyState) bool { return key.versions != "" })
	isRefused := operation.Kind == kindDeleteBucket && hasObject
	newestStart := s.bucket.existenceStart
	if operation.Kind == kindPutBucketTags {
		newestStart = s.bucket.tagStart
	}
	switch {
	case operation.Outcome == outcomeRejected:
		return isRefused
	case operation.Outcome == outcomeIndeterminate && (isRefused || newestStart > operation.End):
		return true
	case isRefused:
		return false
	}
	newestStart = max(newestStart, operation.Start)
	switch operation.Kind {
	case kindCreateBucket:
		// In us-east-1 the creation of an existing bucket succeeds and changes nothing.
		s.bucket.isAbsent, s.bucket.existenceStart = false, newestStart
	case kindPutBucketTags:
		s.bucket.tag, s.bucket.tagStart = operation.Attribute, newestStart
	case kindDeleteBucket:
		s.bucket = bucketState{
			isAbsent: true, existenceStart: newestStart, tagStart: max(s.bucket.tagStart, operation.Start),
		}
		for index := range s.keys {
			s.keys[index].newestStart = max(s.keys[index].newestStart, operation.Start)
		}
	}
	return true
}

func drawBucketOperation(random *rand.Rand, group *liveGroup) Operation {
	kinds := []Kind{
		kindCreateBucket, kindCreateBucket, kindDeleteBucket, kindDelete, kindPutBucketTags, kindGetBucketTags,
	}
	operation := Operation{Kind: kinds[random.IntN(len(kinds))]}
	if operation.Kind == kindPutBucketTags {
		operation.Attribute = group.assignAttribute()
	}
	return operation
}

func (c *call) sendBucketRequest() (err error) {
	path := "/" + c.group.bucket
	switch c.Kind {
	case kindCreateBucket:
		_, err = c.sendMutation(request{method: http.MethodPut, path: path}, http.StatusOK)
	case kindDeleteBucket:
		_, err = c.sendMutation(request{method: http.MethodDelete, path: path},
			http.StatusNoContent, http.StatusConflict)
	case kindPutBucketTags:
		message := request{method: http.MethodPut, path: path + "?tagging=", body: formatTagging(c.Attribute)}
		_, err = c.sendMutation(message, http.StatusNoContent)
	case kindGetBucketTags:
		var answer *response
		answer, err = c.sendRequest(request{method: http.MethodGet, path: path + "?tagging="},
			false, http.StatusOK, http.StatusNotFound)
		if answer != nil && answer.status == http.StatusOK {
			c.Attribute, err = parseTagging(answer.body)
		}
	}
	return err
}
