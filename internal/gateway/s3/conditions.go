package s3

import (
	"cmp"
	"net/http"
	"net/mail"
	"regexp"
	"strings"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/apierror"
)

// readConditions are the values of the conditional headers of a download or a copy's source.
type readConditions struct {
	ifMatch, ifNoneMatch, ifModifiedSince, ifUnmodifiedSince string
	// isLatest means that the request names no version, so its dates may be those of another one.
	isLatest     bool
	deletedDates model.DeletedDates
	// namePrefix precedes the name of each header.
	namePrefix string
}

// evaluate follows RFC 9110: an entity tag condition outranks the date condition of the same kind,
// and a date that does not parse is ignored.
func (c readConditions) evaluate(object *model.Object) (isModified bool, err error) {
	modifiedAt := object.ModifiedAt / 1000 // Last-Modified has whole seconds.
	isModifiedSince := func(date int64) bool {
		if date == modifiedAt {
			return c.isLatest && object.SharesDate
		}
		// A later date, up to PromotedAt or HiddenDate, may come from another version that was deleted.
		return modifiedAt > date || (c.isLatest &&
			(date <= max(object.PromotedAt/1000, object.HiddenDate) || c.deletedDates.MayPrecede(date, object)))
	}
	if c.ifMatch != "" {
		if !matchETagList(c.ifMatch, object) {
			return false, newConditionError(c.namePrefix+"If-Match", "the object's ETag is not in If-Match")
		}
	} else if date, isValid := parseDate(c.ifUnmodifiedSince); isValid && isModifiedSince(date) {
		return false, newConditionError(c.namePrefix+"If-Unmodified-Since",
			"the object was modified after If-Unmodified-Since, or more than once within that second")
	}
	if c.ifNoneMatch != "" {
		// If-None-Match compares weakly. Proxies that compress a response weaken its tag.
		return !matchETagList(strings.ReplaceAll(c.ifNoneMatch, "W/", ""), object), nil
	}
	// A date in the future is invalid: it would hide every change until then.
	date, isValid := parseDate(c.ifModifiedSince)
	return !isValid || isModifiedSince(date) || date > max(modifiedAt, time.Now().Unix()), nil
}

var knownZonePattern = regexp.MustCompile(` (GMT|UTC?|[+-]\d{4})$`)

// parseDate returns an HTTP date in seconds since the Unix epoch.
func parseDate(text string) (seconds int64, isValid bool) {
	if text == "" {
		return 0, false
	}
	date, err := http.ParseTime(text)
	// mail.ParseDate takes the name of any other zone for UTC.
	if err != nil && knownZonePattern.MatchString(text) {
		date, err = mail.ParseDate(text) // Clients also write a day of one digit, or another name for GMT.
	}
	return date.Unix(), err == nil
}

func matchETagList(list string, object *model.Object) bool {
	tag := object.FormatETag()
	for candidate := range strings.SplitSeq(list, ",") {
		candidate = unquoteETag(candidate)
		if candidate == tag || candidate == "*" {
			return true
		}
	}
	return false
}

func unquoteETag(tag string) string { return strings.Trim(tag, "\" \t") }

// maxETagSize exceeds the length of every entity tag that the store issues.
const maxETagSize = 64

// parseIfMatch returns the one entity tag, or *, that a write or a delete requires.
func parseIfMatch(text string) (string, error) {
	tag := unquoteETag(text)
	if strings.Contains(tag, ",") {
		return "", apierror.Unsupported("a list of entity tags in the If-Match of a write")
	}
	if tag == "" || len(tag) > maxETagSize {
		return "", newConditionError("If-Match", "If-Match %.64q is not the ETag of any object", text)
	}
	return tag, nil
}

// parseWriteCondition returns the condition that the index evaluates at commit.
func (r *request) parseWriteCondition() (indexcmd.Condition, error) {
	condition, err := parseETagConditions(r.Header)
	condition.IfReversible = r.isIrreversibleChangeForbidden()
	return condition, err
}

func parseETagConditions(header http.Header) (condition indexcmd.Condition, err error) {
	if text := getCondition(header, "If-None-Match"); text != "" {
		condition.IfAbsent = unquoteETag(text) == "*"
		if !condition.IfAbsent {
			return condition, apierror.Unsupported("an If-None-Match other than * on a write")
		}
	}
	if text := getCondition(header, "If-Match"); text != "" {
		condition.IfMatch, err = parseIfMatch(text)
	}
	return condition, err
}

// addCondition makes condition also require what an earlier request or a form's field has asked for.
func addCondition(condition *indexcmd.Condition, ifMatch string, ifAbsent bool) error {
	condition.IfAbsent = condition.IfAbsent || ifAbsent
	switch {
	case condition.IfMatch == "" || condition.IfMatch == "*":
		condition.IfMatch = cmp.Or(ifMatch, condition.IfMatch)
	case ifMatch != "" && ifMatch != "*" && ifMatch != condition.IfMatch:
		return newConditionError("If-Match", "If-Match requires both %q and %q", ifMatch, condition.IfMatch)
	}
	return nil
}

// getCondition returns the entity tags in all lines of a header, or "" if there is no such header.
// An empty header gives the empty entity tag, which no object has.
func getCondition(header http.Header, canonicalName string) string {
	values := header[canonicalName]
	if values == nil {
		return ""
	}
	return cmp.Or(strings.Join(values, ","), `""`)
}
