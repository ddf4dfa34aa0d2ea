// Package notification parses a bucket's notification configuration.
package notification

import (
	"cmp"
	"encoding/xml"
	"net/url"
	"strconv"
	"strings"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/apierror"
	"photostore/internal/gateway/s3/xmldoc"
)

const (
	// MaxSize bounds the document.
	MaxSize = 64 << 10
	// maxIDSize bounds the text that each event repeats.
	maxIDSize = 255
	rootName  = "NotificationConfiguration"
)

type configuration struct {
	XMLName xml.Name            `xml:"NotificationConfiguration"`
	Queues  []queue             `xml:"QueueConfiguration" max:"100"`
	Other   *xmldoc.Unsupported `xml:",any"`
}

type queue struct {
	ID     string   `xml:"Id"`
	ARN    string   `xml:"Queue"`
	Events []string `xml:"Event" max:"100"`
	Filter struct {
		S3Key struct {
			Rules []filterRule        `xml:"FilterRule"`
			Other *xmldoc.Unsupported `xml:",any"`
		}
		Other *xmldoc.Unsupported `xml:",any"`
	}
	Other *xmldoc.Unsupported `xml:",any"`
}

type filterRule struct {
	Name, Value string
	Other       *xmldoc.Unsupported `xml:",any"`
}

func newArgumentError(format string, arguments ...any) error {
	return model.Errorf(model.CodeInvalidArgument, format, arguments...)
}

// BuildEmptyDocument returns the configuration of a bucket without rules.
func BuildEmptyDocument() []byte { return xmldoc.NewBuilder(rootName, 0).Finish() }

// Parse returns the rules of data, and the document that clients read. Both are nil if it has no rule.
func Parse(data []byte) (rules []model.NotificationRule, document []byte, err error) {
	var parsed configuration
	if err := xmldoc.Parse(data, &parsed); err != nil || len(parsed.Queues) == 0 {
		return nil, nil, err
	}
	usedIDs := map[string]bool{}
	for _, q := range parsed.Queues {
		if usedIDs[q.ID] && q.ID != "" {
			return nil, nil, newArgumentError("two configurations have the Id %.64q", q.ID)
		}
		usedIDs[q.ID] = true
	}
	builder := xmldoc.NewBuilder(rootName, len(data))
	for _, q := range parsed.Queues {
		for number := len(rules) + 1; q.ID == ""; number++ {
			if id := "rule-" + strconv.Itoa(number); !usedIDs[id] {
				q.ID, usedIDs[id] = id, true
			}
		}
		rule, err := q.buildRule()
		if err != nil {
			return nil, nil, err
		}
		rules = append(rules, rule)
		q.addTo(builder)
	}
	return rules, builder.Finish(), nil
}

func (q *queue) buildRule() (rule model.NotificationRule, err error) {
	if rule.ID = q.ID; len(q.ID) > maxIDSize {
		return rule, newArgumentError("an Id has %d bytes, expected at most %d", len(q.ID), maxIDSize)
	}
	if len(q.Events) == 0 {
		return rule, model.Errorf(apierror.MalformedXML, "the configuration %q has no Event", q.ID)
	}
	for _, name := range q.Events {
		selected := model.SelectEvents(name)
		if selected == 0 {
			return rule, newArgumentError("the event %.64q is not supported for notifications", name)
		}
		rule.Events |= selected
	}
	unusedFilters := map[string]*string{"prefix": &rule.Prefix, "suffix": &rule.Suffix}
	for _, filter := range q.Filter.S3Key.Rules {
		name := strings.ToLower(filter.Name)
		if unusedFilters[name] == nil {
			return rule, newArgumentError("a filter may have one prefix and one suffix, but has a further %.64q",
				filter.Name)
		}
		if len(filter.Value) > model.MaxKeySize {
			return rule, newArgumentError("the %s has %d bytes, expected at most %d",
				name, len(filter.Value), model.MaxKeySize)
		}
		// As in S3, the value is URL-encoded. One that cannot be decoded, such as "100%", stands for itself.
		decoded, _ := url.QueryUnescape(filter.Value)
		*unusedFilters[name] = cmp.Or(decoded, filter.Value)
		delete(unusedFilters, name)
	}
	rule.Destination, err = parseARN(q.ARN)
	return rule, err
}

// parseARN returns the name in a destination's own ARN, or in that of an SQS queue, which is the only form that some
// clients accept. It ignores the partition, the region and the account.
func parseARN(text string) (name string, _ error) {
	if fields := strings.Split(text, ":"); len(fields) == 6 && fields[0] == "arn" && fields[2] == "sqs" {
		name = fields[5]
		if fields[1] != "aws" && (name == "webhook" || name == "kafka") {
			name = fields[4]
		}
	}
	if name == "" {
		return "", newArgumentError("the Queue %.200q must have the form arn:photostore:sqs::NAME:webhook, "+
			"arn:photostore:sqs::NAME:kafka or arn:aws:sqs:REGION:ACCOUNT:NAME", text)
	}
	return name, nil
}

func (q *queue) addTo(builder *xmldoc.Builder) {
	builder.Open("QueueConfiguration")
	builder.AddText("Id", q.ID)
	builder.AddText("Queue", q.ARN)
	for _, name := range q.Events {
		builder.AddText("Event", name)
	}
	if filters := q.Filter.S3Key.Rules; len(filters) > 0 {
		builder.AddMarkup("<Filter><S3Key>")
		for _, filter := range filters {
			builder.Open("FilterRule")
			builder.AddText("Name", filter.Name)
			builder.AddText("Value", filter.Value)
			builder.Close("FilterRule")
		}
		builder.AddMarkup("</S3Key></Filter>")
	}
	builder.Close("QueueConfiguration")
}
