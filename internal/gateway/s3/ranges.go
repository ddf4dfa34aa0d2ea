package s3

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/apierror"
)

// byteRange is a range of an object's bytes.
type byteRange struct {
	offset, length int64
	// isPartial selects status 206, even if the range covers the whole object.
	isPartial bool
}

// parseRangeBounds splits "bytes=FIRST-LAST". A bound that is omitted is -1.
func parseRangeBounds(text string) (first, last int64, isValid bool) {
	bounds, hasUnit := strings.CutPrefix(text, "bytes=")
	firstText, lastText, hasHyphen := strings.Cut(strings.TrimSpace(bounds), "-")
	first, isFirstValid := parseRangeBound(firstText)
	last, isLastValid := parseRangeBound(lastText)
	hasBound, isAscending := max(first, last) >= 0, last < 0 || first <= last
	return first, last, hasUnit && hasHyphen && isFirstValid && isLastValid && hasBound && isAscending
}

func parseRangeBound(text string) (int64, bool) {
	if text == "" {
		return -1, true
	}
	// On overflow ParseUint returns its largest value, which is past the end of every object.
	bound, err := strconv.ParseUint(text, 10, 63)
	return int64(bound), err == nil || (errors.Is(err, strconv.ErrRange) && strings.Trim(text, "0123456789") == "")
}

// parseRange evaluates a Range header. As in S3, a malformed header or a list selects the whole object.
func parseRange(text string, size int64) (byteRange, error) {
	first, last, isValid := parseRangeBounds(text)
	switch {
	case !isValid:
		return byteRange{length: size}, nil
	case first < 0:
		first, last = size-min(last, size), size-1
	case last < 0 || last >= size:
		last = size - 1
	}
	if first >= size {
		return byteRange{}, newRangeError(text, size)
	}
	return byteRange{offset: first, length: last - first + 1, isPartial: true}, nil
}

// parseCopyRange evaluates x-amz-copy-source-range, which needs both bounds within the object.
func parseCopyRange(text string, size int64) (byteRange, error) {
	if text == "" {
		return byteRange{length: size}, nil
	}
	first, last, isValid := parseRangeBounds(text)
	if !isValid || first < 0 || last < 0 {
		return byteRange{}, model.Errorf(model.CodeInvalidArgument,
			"x-amz-copy-source-range must have the form bytes=FIRST-LAST, not %.64q", text)
	}
	if last >= size {
		return byteRange{}, model.Errorf(apierror.InvalidRange,
			"x-amz-copy-source-range %.64q exceeds the source of %d bytes", text, size)
	}
	return byteRange{offset: first, length: last - first + 1}, nil
}

// locatePart returns the range and checksum of the part at a 1-based position in an object.
// An object that was not uploaded in parts is its own first part.
func locatePart(object *model.Object, position int) (byteRange, model.Checksum, error) {
	if position > max(len(object.Parts), 1) {
		return byteRange{}, model.Checksum{}, model.Errorf(model.CodeInvalidPart, "the object has no part %d", position)
	}
	located, checksum := byteRange{length: object.Size}, object.Checksum
	if len(object.Parts) > 0 {
		for _, earlier := range object.Parts[:position-1] {
			located.offset += earlier.Size
		}
		located.length, checksum.Value = object.Parts[position-1].Size, object.Parts[position-1].Checksum
	}
	located.isPartial = located.length > 0
	return located, checksum, nil
}

func (r byteRange) formatContentRange(size int64) string {
	return fmt.Sprintf("bytes %d-%d/%d", r.offset, r.offset+r.length-1, size)
}
