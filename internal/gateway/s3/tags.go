package s3

import (
	"encoding/xml"
	"net/http"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/apierror"
	"photostore/internal/gateway/s3/xmldoc"
	"photostore/internal/gateway/sigv4"
)

// The limits of a tag set, as in S3. Lengths count characters.
const (
	maxObjectTagCount = 10
	maxBucketTagCount = 50
	maxTagKeyLength   = 128
	maxTagValueLength = 256
)

func parseTagHeader(text string) ([]model.Pair, error) {
	tags, err := sigv4.ParseQuery(text)
	if err != nil {
		return nil, err
	}
	return normalizeTags(tags, maxObjectTagCount)
}

// tagSet is an element that contains Tag elements.
type tagSet struct {
	Tags  []xmldoc.Tag        `xml:"Tag"`
	Other *xmldoc.Unsupported `xml:",any"`
}

func (s tagSet) listTags(maxCount int) ([]model.Pair, error) {
	var tags []model.Pair
	for _, tag := range s.Tags {
		tags = append(tags, model.Pair{Name: tag.Key, Value: tag.Value})
	}
	return normalizeTags(tags, maxCount)
}

func parseTagDocument(data []byte, maxCount int) ([]model.Pair, error) {
	var document struct {
		XMLName xml.Name `xml:"Tagging"`
		TagSet  tagSet
		Other   *xmldoc.Unsupported `xml:",any"`
	}
	if err := xmldoc.Parse(data, &document); err != nil {
		return nil, err
	}
	return document.TagSet.listTags(maxCount)
}

// normalizeTags validates tags and sorts them by key.
func normalizeTags(tags []model.Pair, maxCount int) ([]model.Pair, error) {
	if len(tags) > maxCount {
		return nil, model.Errorf(apierror.InvalidTag, "the set has %d tags, and the limit is %d", len(tags), maxCount)
	}
	slices.SortFunc(tags, comparePairNames)
	for index, tag := range tags {
		if tag.Name == "" || !isValidTagText(tag.Name, maxTagKeyLength) ||
			!isValidTagText(tag.Value, maxTagValueLength) {
			return nil, model.Errorf(apierror.InvalidTag,
				"the tag %.64q needs a key of 1 to %d and a value of at most %d printable characters", tag.Name,
				maxTagKeyLength, maxTagValueLength)
		}
		if index > 0 && tags[index-1].Name == tag.Name {
			return nil, model.Errorf(apierror.InvalidTag, "the tag key %q occurs twice", tag.Name)
		}
	}
	return tags, nil
}

func isValidTagText(text string, maxLength int) bool {
	return utf8.ValidString(text) && utf8.RuneCountInString(text) <= maxLength &&
		!strings.ContainsFunc(text, unicode.IsControl) && xmldoc.IsRepresentable(text)
}

func buildTagDocument(tags []model.Pair) *xmldoc.Builder {
	document := xmldoc.NewBuilder("Tagging", 0)
	document.Open("TagSet")
	for _, tag := range tags {
		document.Open("Tag")
		document.AddText("Key", tag.Name)
		document.AddText("Value", tag.Value)
		document.Close("Tag")
	}
	document.Close("TagSet")
	return document
}

func (h *Handler) readTags(r *request, maxCount int) ([]model.Pair, error) {
	data, err := h.readDocument(r, maxSettingsSize)
	if err != nil {
		return nil, err
	}
	return parseTagDocument(data, maxCount)
}

func (h *Handler) putBucketTags(r *request) error {
	tags, err := h.readTags(r, maxBucketTagCount)
	if err != nil {
		return err
	}
	return h.storeDocument(r, model.DocumentTags, buildTagDocument(tags).Finish(), http.StatusNoContent)
}

func (h *Handler) getObjectTags(r *request) error {
	if err := r.requireObject(); err != nil {
		return err
	}
	return r.writeDocument(buildTagDocument(r.object.Attributes.Tags))
}

func (h *Handler) putObjectTags(r *request) error {
	tags, err := h.readTags(r, maxObjectTagCount)
	if err != nil {
		return err
	}
	return h.updateObject(r, indexcmd.UpdateObject{SetTags: true, Tags: tags}, http.StatusOK)
}

func (h *Handler) deleteObjectTags(r *request) error {
	return h.updateObject(r, indexcmd.UpdateObject{SetTags: true}, http.StatusNoContent)
}
