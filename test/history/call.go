package history

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
)

// call performs one operation and fills in its result. Its methods return an error only for an
// answer that is wrong whatever the order of operations.
type call struct {
	Operation
	client  *client
	group   *liveGroup
	random  *rand.Rand
	origin  time.Time
	timeout time.Duration
}

// sendRequest sets the times and the outcome. It returns no response unless the status is one of
// expectedStatuses. A response with outcomeFailed has an incomplete body.
func (c *call) sendRequest(message request, hasEffect bool, expectedStatuses ...int) (*response, error) {
	c.Start = time.Since(c.origin)
	answer, err := c.client.sendRequest(c.Endpoint, message, c.timeout)
	c.End = time.Since(c.origin)
	c.Outcome = outcomeFailed
	if hasEffect && !errors.Is(err, errNotSent) {
		c.Outcome = outcomeIndeterminate
	}
	switch {
	case err != nil:
		c.Error = err.Error()
		if answer != nil && c.Kind == kindGet && answer.status < http.StatusMultipleChoices {
			return answer, nil
		}
		return nil, nil
	case c.group.HasOwnBucket && bytes.Contains(answer.body, []byte("<Code>NoSuchBucket<")):
		c.Outcome = outcomeNoBucket
		return nil, nil
	case slices.Contains(expectedStatuses, answer.status):
		c.Outcome = outcomeSucceeded
		return answer, nil
	case answer.status >= http.StatusInternalServerError || bytes.Contains(answer.body, []byte("RequestTimeTooSkewed")):
		c.Error = fmt.Sprintf("status %d: %s", answer.status, parseError(answer.body))
		return nil, nil
	}
	return nil, fmt.Errorf("unexpected status %d: %s", answer.status, parseError(answer.body))
}

func parseError(body []byte) string {
	var document struct{ Code, Message string }
	_ = xml.Unmarshal(body, &document) // The text is for diagnosis only.
	return document.Code + " " + document.Message
}

// sendMutation adds the precondition, and returns no response unless the mutation succeeded.
func (c *call) sendMutation(message request, successStatus int, rejectionStatuses ...int) (*response, error) {
	statuses := []int{successStatus}
	if c.IsConditional && c.Expected == absent {
		message.header, statuses = http.Header{"If-None-Match": {"*"}}, append(statuses, http.StatusPreconditionFailed)
	} else if c.IsConditional {
		message.header = http.Header{"If-Match": {c.group.getContent(c.Expected).etag}}
		statuses = append(statuses, http.StatusPreconditionFailed, http.StatusNotFound)
	}
	answer, err := c.sendRequest(message, true, append(statuses, rejectionStatuses...)...)
	if answer != nil && answer.status != successStatus {
		c.Outcome = outcomeRejected
		return nil, nil
	}
	return answer, err
}

func (c *call) putObject(isMultipart bool) error {
	written := content{seed: c.random.Uint64(), size: drawSize(c.random, c.group.hasLargeObjects), key: c.Key}
	var header http.Header
	if c.client.config.HasCodedObjects && c.random.IntN(codedPutDivisor) == 0 {
		written.size = max(written.size, minCodedSize+c.random.IntN(minCodedSize/16))
		header = http.Header{"X-Amz-Storage-Class": {"STANDARD_IA"}}
	}
	c.IsLarge = written.size >= largeSize
	body := written.generateBytes()
	message := request{method: http.MethodPut, path: c.group.getPath(c.Key), header: header, body: body}
	written.etag = computeETag(body)
	if isMultipart {
		parts := splitParts(body)
		written.etag = computeMultipartETag(parts)
		completion, err := c.uploadParts(parts, header)
		if completion == nil {
			return err
		}
		message = *completion
	}
	c.Value = c.group.registerContent(written)
	answer, err := c.sendMutation(message, http.StatusOK)
	if answer == nil {
		return err
	}
	if !isMultipart && answer.header.Get("ETag") != written.etag {
		return fmt.Errorf("the ETag is %s, expected %s", answer.header.Get("ETag"), written.etag)
	}
	_, err = c.group.identifyValue(c.Key, written.etag, answer.header.Get("X-Amz-Version-Id"))
	return err
}

// uploadParts returns the request that completes the upload, or nil if a step failed.
func (c *call) uploadParts(parts [][]byte, header http.Header) (*request, error) {
	path := c.group.getPath(c.Key)
	creation := request{method: http.MethodPost, path: path + "?uploads=", header: header}
	answer, err := c.sendRequest(creation, false, http.StatusOK)
	if answer == nil {
		return nil, err
	}
	var upload struct {
		ID string `xml:"UploadId"`
	}
	if err := xml.Unmarshal(answer.body, &upload); err != nil {
		return nil, err
	}
	path += "?uploadId=" + url.QueryEscape(upload.ID)
	document := []byte("<CompleteMultipartUpload>")
	for index, part := range parts {
		message := request{method: http.MethodPut, path: fmt.Sprintf("%s&partNumber=%d", path, index+1), body: part}
		if answer, err := c.sendRequest(message, false, http.StatusOK); answer == nil {
			return nil, err
		}
		document = fmt.Appendf(document,
			"<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", index+1, computeETag(part))
	}
	return &request{method: http.MethodPost, path: path, body: append(document, "</CompleteMultipartUpload>"...)}, nil
}

// getObjectPath addresses the version in Value if the kind takes one.
func (c *call) getObjectPath() string {
	if c.Kind == kindGetVersion || c.Kind == kindDeleteVersion {
		return c.group.getPath(c.Key) + "?versionId=" + url.QueryEscape(c.group.getContent(c.Value).versionID)
	}
	return c.group.getPath(c.Key)
}

func (c *call) deleteObject() error {
	_, err := c.sendMutation(request{method: http.MethodDelete, path: c.getObjectPath()}, http.StatusNoContent)
	return err
}

// getObject compares the body with the content that its ETag names (P3), also if it ends early (I7).
func (c *call) getObject(isRange bool) error {
	message, successStatus := request{method: http.MethodGet, path: c.getObjectPath()}, http.StatusOK
	first, length, isSuffix := c.random.IntN(minSize), 1+c.random.IntN(1<<c.random.IntN(24)), c.random.IntN(2) == 0
	if isRange {
		span := fmt.Sprintf("bytes=%d-%d", first, first+length-1)
		if isSuffix {
			span = fmt.Sprintf("bytes=-%d", length)
		}
		message.header, successStatus = http.Header{"Range": {span}}, http.StatusPartialContent
	}
	answer, err := c.sendRequest(message, false, successStatus, http.StatusNotFound)
	if answer == nil || answer.status == http.StatusNotFound {
		return err
	}
	value, err := c.group.identifyValue(c.Key, answer.header.Get("ETag"), answer.header.Get("X-Amz-Version-Id"))
	if err != nil {
		return err
	}
	if c.Kind == kindGetVersion && value != c.Value {
		return fmt.Errorf("the answer is value %d", value)
	}
	c.Value, c.IsFound = value, c.Kind == kindGetVersion
	expected := c.group.getContent(value).generateBytes()
	if isRange && isSuffix {
		expected = expected[max(len(expected)-length, 0):]
	} else if isRange {
		expected = expected[first:min(first+length, len(expected))]
	}
	if !bytes.HasPrefix(expected, answer.body) || (c.Outcome == outcomeSucceeded && len(answer.body) != len(expected)) {
		return fmt.Errorf("the %d bytes of the body differ from the %d expected bytes", len(answer.body), len(expected))
	}
	return nil
}

// listingDocument keeps the entries of either kind of listing in document order.
type listingDocument struct {
	IsTruncated bool
	Entries     []struct {
		XMLName   xml.Name
		Key, ETag string
		VersionID string `xml:"VersionId"`
		Size      int
	} `xml:",any"`
}

// listKeys reads the whole group as one page, which must be one atomic read.
func (c *call) listKeys() error {
	query := "?list-type=2"
	if c.Kind == kindListVersions {
		query = "?versions="
	}
	path := "/" + c.group.bucket + query + "&prefix=" + url.QueryEscape(c.group.Prefix)
	answer, err := c.sendRequest(request{method: http.MethodGet, path: path}, false, http.StatusOK)
	if answer == nil {
		return err
	}
	var document listingDocument
	if err := xml.Unmarshal(answer.body, &document); err != nil {
		return err
	}
	if document.IsTruncated {
		return errors.New("the listing is truncated")
	}
	c.Listing = make([][]Value, c.group.KeyCount)
	previousKey := 0
	for _, entry := range document.Entries {
		if entry.Key == "" {
			continue
		}
		key, err := strconv.Atoi(strings.TrimPrefix(entry.Key, c.group.Prefix))
		if err != nil || key < previousKey || key >= c.group.KeyCount {
			return fmt.Errorf("the listed key %q is unknown or out of order", entry.Key)
		}
		value := deleteMarker
		if entry.XMLName.Local != "DeleteMarker" {
			value, err = c.group.identifyValue(key, entry.ETag, entry.VersionID)
			if err != nil {
				return err
			}
			if expected := c.group.getContent(value).size; entry.Size != expected {
				return fmt.Errorf("value %d is listed with size %d, expected %d", value, entry.Size, expected)
			}
		}
		c.Listing[key], previousKey = slices.Insert(c.Listing[key], 0, value), key
	}
	return nil
}
