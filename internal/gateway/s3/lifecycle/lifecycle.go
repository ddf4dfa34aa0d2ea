// Package lifecycle translates a bucket's lifecycle configuration into the rules that the index applies.
package lifecycle

import (
	"cmp"
	"crypto/rand"
	"encoding/xml"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/apierror"
	"photostore/internal/gateway/s3/xmldoc"
)

// The limits of a configuration.
const (
	MaxSize       = 1 << 20
	maxRuleCount  = 1000
	maxRuleIDSize = 255
	// maxDayCount is about 100 years, which keeps every expiry time within a time.Duration.
	maxDayCount = 36600
)

const defaultTransitionSize = "all_storage_classes_128K"

type configuration struct {
	XMLName xml.Name `xml:"LifecycleConfiguration"`
	// TransitionSize is a request header. Both of its values mean the same for the classes with instant access,
	// but the AWS provider of OpenTofu and Terraform polls until it reads back the value that it sent.
	TransitionSize string              `xml:",attr,omitempty"`
	Rules          []rule              `xml:"Rule"`
	Other          *xmldoc.Unsupported `xml:",any"`
}

type rule struct {
	ID     string
	Status string
	// Prefix is the older form of Filter.
	Prefix *string
	Filter *struct {
		predicates
		And *predicates
	}
	Expiration *struct {
		Days                      *int
		Date                      *string
		ExpiredObjectDeleteMarker *bool
		Other                     *xmldoc.Unsupported `xml:",any"`
	}
	NoncurrentVersionExpiration *struct {
		NoncurrentDays          int
		NewerNoncurrentVersions int                 `xml:",omitempty"`
		Other                   *xmldoc.Unsupported `xml:",any"`
	}
	Transitions                    []transition           `xml:"Transition" max:"8"`
	NoncurrentTransitions          []noncurrentTransition `xml:"NoncurrentVersionTransition" max:"8"`
	AbortIncompleteMultipartUpload *struct {
		DaysAfterInitiation int
		Other               *xmldoc.Unsupported `xml:",any"`
	}
	Other *xmldoc.Unsupported `xml:",any"`
}

type predicates struct {
	Prefix                *string
	Tags                  []xmldoc.Tag `xml:"Tag"`
	ObjectSizeGreaterThan *int64
	ObjectSizeLessThan    *int64
	Other                 *xmldoc.Unsupported `xml:",any"`
}

// Parse validates a lifecycle configuration. It returns the rules, and the document to return to
// clients, in which every rule has an ID.
func Parse(data []byte, transitionSize string) ([]model.LifecycleRule, []byte, error) {
	var document configuration
	if err := xmldoc.Parse(data, &document); err != nil {
		return nil, nil, err
	}
	switch transitionSize {
	case "", defaultTransitionSize:
		document.TransitionSize = ""
	case "varies_by_storage_class":
		document.TransitionSize = transitionSize
	default:
		return nil, nil, model.Errorf(model.CodeInvalidArgument,
			"%.64q is not a minimum object size for transitions", transitionSize)
	}
	if count := len(document.Rules); count == 0 || count > maxRuleCount {
		return nil, nil, model.Errorf(apierror.MalformedXML,
			"a lifecycle configuration needs 1 to %d rules, not %d", maxRuleCount, count)
	}
	rules := make([]model.LifecycleRule, len(document.Rules))
	seenIDs := map[string]bool{}
	for index := range document.Rules {
		entry := &document.Rules[index]
		if entry.ID == "" {
			entry.ID = rand.Text()
		}
		if len(entry.ID) > maxRuleIDSize || seenIDs[entry.ID] {
			return nil, nil, model.Errorf(model.CodeInvalidArgument,
				"the rule ID %.64q must be unique and at most %d bytes", entry.ID, maxRuleIDSize)
		}
		seenIDs[entry.ID] = true
		if entry.Status != "Enabled" && entry.Status != "Disabled" {
			return nil, nil, model.Errorf(apierror.MalformedXML,
				"the Status of rule %q must be Enabled or Disabled", entry.ID)
		}
		rules[index] = model.LifecycleRule{ID: entry.ID, IsEnabled: entry.Status == "Enabled"}
		if err := entry.convertFilter(&rules[index]); err != nil {
			return nil, nil, err
		}
		if err := entry.convertActions(&rules[index]); err != nil {
			return nil, nil, err
		}
	}
	normalized, err := document.encode()
	return rules, normalized, err
}

// NormalizeFilters returns a stored document as Parse writes it. Release 0.3.0 stored filters as they were sent.
func NormalizeFilters(stored []byte) ([]byte, error) {
	var document configuration
	if err := xml.Unmarshal(stored, &document); err != nil {
		return nil, err
	}
	// A stored filter that is refused today selects nothing, and must not come to select everything by an edit.
	for index := range document.Rules {
		if entry := &document.Rules[index]; entry.Filter != nil && entry.convertFilter(&model.LifecycleRule{}) != nil {
			entry.Status = "Disabled"
		}
	}
	return document.encode()
}

// encode moves the predicates of a filter that has several into And. A client that edits the document
// relies on S3's schema and writes back only one of them, so that the rule would expire more.
func (c *configuration) encode() ([]byte, error) {
	for _, entry := range c.Rules {
		if filter := entry.Filter; filter != nil && filter.countPredicates() > 1 {
			filter.And, filter.predicates = new(filter.predicates), predicates{}
		}
	}
	return xml.Marshal(c)
}

// countPredicates omits an empty prefix, which selects every key.
func (p *predicates) countPredicates() int {
	count := len(p.Tags)
	for _, isSet := range []bool{
		p.Prefix != nil && *p.Prefix != "", p.ObjectSizeGreaterThan != nil, p.ObjectSizeLessThan != nil,
	} {
		if isSet {
			count++
		}
	}
	return count
}

// GetTransitionSize returns the transitionSize with which Parse produced document, or its default.
func GetTransitionSize(document []byte) string {
	var stored struct {
		TransitionSize string `xml:",attr"`
	}
	_ = xml.Unmarshal(document, &stored) // A missing document has the default.
	return cmp.Or(stored.TransitionSize, defaultTransitionSize)
}

func (r *rule) convertFilter(converted *model.LifecycleRule) error {
	if r.Filter == nil && r.Prefix == nil {
		return model.Errorf(apierror.MalformedXML,
			"rule %q needs Filter or Prefix; an empty Filter selects every object", r.ID)
	}
	filter := predicates{Prefix: r.Prefix}
	if r.Filter != nil {
		filter = r.Filter.predicates
		if (r.Prefix != nil && *r.Prefix != "") || (r.Filter.And != nil && filter.countPredicates() > 0) {
			return model.Errorf(apierror.MalformedXML,
				"rule %q must have all its predicates in one of Prefix, Filter and And", r.ID)
		}
		if r.Filter.And != nil {
			filter = *r.Filter.And
		}
	}
	if filter.Prefix != nil {
		converted.Prefix = *filter.Prefix
	}
	// These predicates select nothing, but a client that edits the document drops them as empty.
	if limit := filter.ObjectSizeLessThan; limit != nil && *limit < 1 {
		return model.Errorf(model.CodeInvalidArgument,
			"ObjectSizeLessThan in rule %q is %d and must be at least 1", r.ID, *limit)
	}
	for _, tag := range filter.Tags {
		if tag.Key == "" {
			return model.Errorf(apierror.InvalidTag, "a Tag in rule %q has no Key", r.ID)
		}
		converted.Tags = append(converted.Tags, model.Pair{Name: tag.Key, Value: tag.Value})
	}
	converted.SizeGreaterThan, converted.SizeLessThan = filter.ObjectSizeGreaterThan, filter.ObjectSizeLessThan
	return nil
}

func (r *rule) convertActions(converted *model.LifecycleRule) error {
	if err := r.convertTransitions(converted); err != nil {
		return err
	}
	if r.Expiration == nil && r.NoncurrentVersionExpiration == nil && r.AbortIncompleteMultipartUpload == nil &&
		len(converted.Transitions) == 0 {
		return model.Errorf(model.CodeInvalidRequest, "rule %q has no action", r.ID)
	}
	var dayCounts []int
	if r.Expiration != nil {
		if err := r.convertExpiration(converted); err != nil {
			return err
		}
		if r.Expiration.Days != nil {
			dayCounts = append(dayCounts, *r.Expiration.Days)
		}
	}
	if action := r.NoncurrentVersionExpiration; action != nil {
		if action.NewerNoncurrentVersions < 0 {
			return model.Errorf(model.CodeInvalidArgument, "NewerNoncurrentVersions in rule %q is negative", r.ID)
		}
		converted.NoncurrentDays = action.NoncurrentDays
		converted.NewerNoncurrentVersions = action.NewerNoncurrentVersions
		dayCounts = append(dayCounts, action.NoncurrentDays)
	}
	if action := r.AbortIncompleteMultipartUpload; action != nil {
		converted.AbortUploadDays = action.DaysAfterInitiation
		dayCounts = append(dayCounts, action.DaysAfterInitiation)
	}
	for _, dayCount := range dayCounts {
		if dayCount < 1 || dayCount > maxDayCount {
			return model.Errorf(model.CodeInvalidArgument,
				"a number of days in rule %q is %d and must be 1 to %d", r.ID, dayCount, maxDayCount)
		}
	}
	filtersContent := len(converted.Tags) > 0 || converted.SizeGreaterThan != nil || converted.SizeLessThan != nil
	if filtersContent && (converted.AbortUploadDays > 0 || converted.ExpiresDeleteMarkers) {
		return model.Errorf(model.CodeInvalidRequest,
			"rule %q cannot select uploads or delete markers by tag or size", r.ID)
	}
	return nil
}

func (r *rule) convertExpiration(converted *model.LifecycleRule) (err error) {
	action := r.Expiration
	converted.ExpiresDeleteMarkers = action.ExpiredObjectDeleteMarker != nil && *action.ExpiredObjectDeleteMarker
	switch {
	case action.Days != nil && action.Date == nil && !converted.ExpiresDeleteMarkers:
		converted.ExpirationDays = *action.Days
	case action.Days == nil && action.Date != nil && !converted.ExpiresDeleteMarkers:
		converted.ExpirationDate, err = r.parseDate(*action.Date)
	case action.Days != nil || action.Date != nil || action.ExpiredObjectDeleteMarker == nil:
		return model.Errorf(apierror.MalformedXML,
			"the Expiration in rule %q needs exactly one of Days, Date and ExpiredObjectDeleteMarker", r.ID)
	}
	return err
}

// parseDate returns milliseconds since the Unix epoch.
func (r *rule) parseDate(text string) (int64, error) {
	date, err := time.Parse(time.RFC3339, text)
	if err != nil || date.Unix() <= 0 || !date.Equal(date.Truncate(24*time.Hour)) {
		return 0, model.Errorf(model.CodeInvalidArgument,
			"the Date %.64q in rule %q must be midnight UTC in ISO 8601 format", text, r.ID)
	}
	return date.UnixMilli(), nil
}
