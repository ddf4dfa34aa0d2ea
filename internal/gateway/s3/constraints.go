package s3

import (
	"crypto/md5"
	"net/http"
	"strings"

	"photostore/internal/gateway/objects"
	"photostore/internal/gateway/s3/apierror"
)

// constraintSet is a set of conditions, ranges and checksums. Each operation declares those that it
// applies, and a request with any other is refused.
type constraintSet uint16

const (
	constraintIfMatch constraintSet = 1 << iota
	constraintIfNoneMatch
	constraintIfModifiedSince
	constraintIfUnmodifiedSince
	// constraintRange includes If-Range.
	constraintRange
	// constraintCopySource includes the conditions on the source.
	constraintCopySource
	constraintCopyRange
	// constraintDigest is Content-MD5 or the value of a checksum.
	constraintDigest
	// constraintHTTPDigest is a digest of RFC 9530, which signers of HTTP messages add to reads too.
	constraintHTTPDigest
	constraintChecksumAlgorithm
	constraintChecksumType
	constraintObjectSize
	// constraintLock is a retention or a legal hold for a new version.
	constraintLock
	// constraintUnknown is applied by no operation.
	constraintUnknown
)

const (
	// fullResponseConstraints only save a transfer, so the whole response satisfies them in any read.
	fullResponseConstraints = constraintIfNoneMatch | constraintIfModifiedSince | constraintRange
	readConstraints         = fullResponseConstraints | constraintIfMatch | constraintIfUnmodifiedSince
	writeConstraints        = constraintIfMatch | constraintIfNoneMatch
	// bodyConstraints are applied by openPayload.
	bodyConstraints   = constraintDigest | constraintChecksumAlgorithm
	uploadConstraints = writeConstraints | bodyConstraints | constraintChecksumType
)

// classifyConstraint returns zero unless a header is a condition, a range or a checksum.
func classifyConstraint(canonicalName string) constraintSet {
	switch canonicalName {
	case "If-Match":
		return constraintIfMatch
	case "If-None-Match":
		return constraintIfNoneMatch
	case "If-Modified-Since":
		return constraintIfModifiedSince
	case "If-Unmodified-Since":
		return constraintIfUnmodifiedSince
	case "Range", "If-Range":
		return constraintRange
	case copySourceHeader, copySourceHeader + "-If-Match", copySourceHeader + "-If-None-Match",
		copySourceHeader + "-If-Modified-Since", copySourceHeader + "-If-Unmodified-Since":
		return constraintCopySource
	case copySourceHeader + "-Range":
		return constraintCopyRange
	case "Content-Md5":
		return constraintDigest
	case "Digest", "Content-Digest", "Repr-Digest":
		return constraintHTTPDigest
	case checksumHeaderPrefix + "Algorithm":
		return constraintChecksumAlgorithm
	case checksumHeaderPrefix + "Type":
		return constraintChecksumType
	case checksumHeaderPrefix + "Mode":
		return 0
	case lockModeHeader, retainUntilHeader, legalHoldHeader:
		return constraintLock
	case "X-Amz-Mp-Object-Size":
		return constraintObjectSize
	case "If", "Content-Range", "X-Update-Range", "Upload-Offset":
		return constraintUnknown
	}
	switch {
	case strings.HasPrefix(canonicalName, checksumHeaderPrefix):
		return constraintDigest
	case strings.Contains(canonicalName, "-Meta-"), strings.HasPrefix(canonicalName, "X-Ignore-"):
		return 0
	// Other stores define conditions such as x-goog-if-generation-match and x-oss-forbid-overwrite.
	case strings.HasPrefix(canonicalName, "If-"), strings.Contains(canonicalName, "-If-"),
		strings.HasSuffix(canonicalName, "-Forbid-Overwrite"), strings.HasPrefix(canonicalName, copySourceHeader):
		return constraintUnknown
	}
	return 0
}

// classifyParameter is classifyConstraint for a query parameter. A name of one word, such as digest,
// belongs to the application, unless its value is a byte range.
func classifyParameter(name, value string) constraintSet {
	if !strings.Contains(name, "-") && !strings.HasPrefix(value, "bytes=") {
		return 0
	}
	return classifyConstraint(http.CanonicalHeaderKey(name))
}

// getAppliedConstraints returns the constraints that the request's operation applies.
func (r *request) getAppliedConstraints() constraintSet {
	switch {
	case !r.isMutation():
		return r.operation.constraints | fullResponseConstraints | constraintHTTPDigest
	case r.isCopy():
		return r.operation.copyConstraints
	}
	return r.operation.constraints
}

// checkConstraints refuses each constraint in header that is not in applied. header includes the
// query parameters, or holds the fields of a form.
func (r *request) checkConstraints(header http.Header, applied constraintSet) error {
	for name, values := range header {
		switch ignored := classifyConstraint(name) &^ applied; {
		case ignored == 0:
		case ignored == constraintDigest && r.ContentLength == 0 && isDigestOfEmptyBody(name, values):
		default:
			return apierror.Unsupported("%.64q in this %s request", strings.ToLower(name), r.operation.name)
		}
	}
	return nil
}

// isDigestOfEmptyBody verifies the digest that some clients add to every request.
func isDigestOfEmptyBody(name string, values []string) bool {
	expected, err := parseExpectedDigests(http.Header{name: values})
	return err == nil && expected.verifyDigests(objects.PayloadHashes{
		MD5: md5.Sum(nil), Checksum: computeChecksum(expected.checksum.Algorithm, nil),
	}) == nil
}
