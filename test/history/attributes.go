package history

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
)

const (
	metadataHeader = "X-Amz-Meta-Attribute"
	publicACL      = 1
)

// attributes hold the Operation.Attribute that last set each property of an object.
type attributes struct{ tag, acl, metadata int }

// applyAttributeMutation reports whether the mutation can have had its outcome in this state.
func (s *keyState) applyAttributeMutation(operation *Operation) (isLegal bool) {
	isAbsent := s.getCurrentValue() == absent
	switch {
	case operation.Outcome == outcomeRejected:
		return isAbsent
	case operation.Outcome == outcomeIndeterminate && (isAbsent || s.newestStart > operation.End):
		return true
	case isAbsent:
		return false
	}
	switch operation.Kind {
	case kindPutTags:
		s.attributes.tag = operation.Attribute
	case kindPutACL:
		s.attributes.acl = operation.Attribute
	case kindSelfCopy:
		s.attributes = attributes{tag: s.attributes.tag, metadata: operation.Attribute}
	}
	s.newestStart = max(s.newestStart, operation.Start)
	return true
}

func (s *keyState) matchesAttributeRead(operation *Operation) bool {
	expected := s.attributes.metadata
	switch operation.Kind {
	case kindGetTags:
		expected = s.attributes.tag
	case kindGetACL:
		expected = s.attributes.acl
	}
	return operation.IsFound == (s.getCurrentValue() != absent) && operation.Attribute == expected
}

func drawAttributeOperation(random *rand.Rand, group *liveGroup) Operation {
	kinds := []Kind{
		kindPutTags, kindPutTags, kindGetTags, kindGetTags, kindPutACL, kindGetACL, kindSelfCopy, kindGetMetadata,
	}
	operation := Operation{Kind: kinds[random.IntN(len(kinds))], Key: random.IntN(group.KeyCount)}
	switch operation.Kind {
	case kindPutTags, kindSelfCopy:
		operation.Attribute = group.assignAttribute()
	case kindPutACL:
		operation.Attribute = random.IntN(publicACL + 1)
	}
	return operation
}

func formatTagging(attribute int) []byte {
	return fmt.Appendf(nil,
		"<Tagging><TagSet><Tag><Key>attribute</Key><Value>%d</Value></Tag></TagSet></Tagging>", attribute)
}

func parseTagging(body []byte) (attribute int, err error) {
	var document struct {
		Value int `xml:"TagSet>Tag>Value"`
	}
	err = xml.Unmarshal(body, &document)
	return document.Value, err
}

func (c *call) writeAttribute() error {
	message := request{method: http.MethodPut, path: c.group.getPath(c.Key)}
	switch c.Kind {
	case kindPutTags:
		message.path, message.body = message.path+"?tagging=", formatTagging(c.Attribute)
	case kindPutACL:
		message.path, message.header = message.path+"?acl=", http.Header{"X-Amz-Acl": {"private"}}
		if c.Attribute == publicACL {
			message.header.Set("X-Amz-Acl", "public-read")
		}
	case kindSelfCopy:
		return c.copyOntoItself(message)
	}
	_, err := c.sendMutation(message, http.StatusOK, http.StatusNotFound)
	return err
}

// copyOntoItself accepts 409 and 412 as a refusal without effect, because of a concurrent write.
func (c *call) copyOntoItself(message request) error {
	message.header = http.Header{
		"X-Amz-Copy-Source": {message.path}, "X-Amz-Metadata-Directive": {"REPLACE"}, metadataHeader: {
			strconv.Itoa(c.Attribute),
		},
	}
	answer, err := c.sendRequest(message, true, http.StatusOK,
		http.StatusNotFound, http.StatusConflict, http.StatusPreconditionFailed)
	switch {
	case answer == nil:
	case answer.status == http.StatusNotFound:
		c.Outcome = outcomeRejected
	case answer.status != http.StatusOK:
		c.Outcome, c.Error = outcomeFailed, parseError(answer.body)
	}
	return err
}

func (c *call) readAttribute() error {
	query := map[Kind]string{kindGetTags: "?tagging=", kindGetACL: "?acl="}[c.Kind]
	message := request{method: http.MethodGet, path: c.group.getPath(c.Key) + query}
	answer, err := c.sendRequest(message, false, http.StatusOK, http.StatusNotFound)
	if answer == nil || answer.status == http.StatusNotFound {
		return err
	}
	c.IsFound = true
	switch c.Kind {
	case kindGetTags:
		c.Attribute, err = parseTagging(answer.body)
	case kindGetMetadata:
		c.Attribute, err = strconv.Atoi(cmp.Or(answer.header.Get(metadataHeader), "0"))
	case kindGetACL:
		if bytes.Contains(answer.body, []byte("/AllUsers<")) {
			c.Attribute = publicACL
		}
	}
	return err
}
