package s3

import (
	"mime"
	"net/http"
	"slices"
	"strings"

	"photostore/internal/base/headertext"
	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/apierror"
	"photostore/internal/gateway/sigv4"
)

const (
	// maxMetadataSize bounds the names and values of the user metadata, as in S3.
	maxMetadataSize = 2 << 10
	// maxContentHeadersSize bounds the values of the content headers together. The default Content-Type is
	// exempt, because a download adds it and a copying client sends it back.
	maxContentHeadersSize = 6 << 10
)

// getContentHeaderName returns the canonical name of a standard header that is stored with an
// object, or "" for any other name.
func getContentHeaderName(name string) string {
	for _, canonicalName := range model.ContentHeaderNames {
		if len(name) == len(canonicalName) && strings.EqualFold(name, canonicalName) {
			return canonicalName
		}
	}
	return ""
}

// parseAttributes collects what a request attaches to an object in bucket.
func (h *Handler) parseAttributes(bucket *model.Bucket, header http.Header) (attributes model.Attributes, err error) {
	attributes.Headers, err = parseStoredHeaders(header)
	if err != nil {
		return attributes, err
	}
	if values := header["X-Amz-Tagging"]; values != nil {
		attributes.Tags, err = parseTagHeader(values[0])
		if err != nil {
			return attributes, err
		}
	}
	if values := header["X-Amz-Acl"]; values != nil {
		attributes.IsPublic, err = parseCannedACL(values[0])
		if err != nil {
			return attributes, err
		}
	}
	return attributes, bucket.CheckNewACL(attributes.IsPublic)
}

func parseStoredHeaders(header http.Header) ([]model.Pair, error) {
	var stored []model.Pair
	var metadataSize, contentHeadersSize int
	for name, values := range header {
		metadataName, isMetadata := strings.CutPrefix(name, "X-Amz-Meta-")
		if !isMetadata && getContentHeaderName(name) == "" {
			continue
		}
		value := strings.Join(values, ",")
		if err := validateHeader(name, value); err != nil {
			return nil, err
		}
		if name == "Content-Encoding" {
			value = removeChunkedEncoding(value)
		}
		if isMetadata {
			metadataSize += len(metadataName) + measureMetadataValue(value)
		} else if name != "Content-Type" || value != model.DefaultContentType {
			contentHeadersSize += len(value)
		}
		if isMetadata || value != "" {
			stored = append(stored, model.Pair{Name: strings.ToLower(name), Value: value})
		}
	}
	if metadataSize > maxMetadataSize {
		return nil, model.Errorf(apierror.MetadataTooLarge,
			"the user metadata has %d bytes, and the limit is %d", metadataSize, maxMetadataSize)
	}
	if contentHeadersSize > maxContentHeadersSize {
		return nil, model.Errorf(apierror.MetadataTooLarge,
			"the content headers have %d bytes, and the limit is %d", contentHeadersSize, maxContentHeadersSize)
	}
	slices.SortFunc(stored, comparePairNames)
	return stored, nil
}

// measureMetadataValue returns the size of a value after RFC 2047 decoding, so that a client can
// send back whatever it received. The value is stored as sent, so the encoding may at most triple it.
func measureMetadataValue(value string) int {
	decoded, err := new(mime.WordDecoder).DecodeHeader(value)
	if err != nil {
		return len(value)
	}
	return max(len(decoded), len(value)/3)
}

func comparePairNames(left, right model.Pair) int { return strings.Compare(left.Name, right.Name) }

// validateHeader checks text from a form or a query string that will be sent as a response header.
func validateHeader(name, value string) error {
	isInvalidInName := func(c rune) bool { return c <= ' ' || c > '~' || strings.ContainsRune(`"(),/:;<=>?@[\]{}`, c) }
	isInvalidInValue := func(c rune) bool { return (c < ' ' && c != '\t') || c == 0x7f }
	if strings.ContainsFunc(name, isInvalidInName) || strings.ContainsFunc(value, isInvalidInValue) {
		return model.Errorf(model.CodeInvalidArgument,
			"the name or value of %.64q contains a character that an HTTP header cannot carry", name)
	}
	return nil
}

// removeChunkedEncoding drops aws-chunked, which describes the request and not the object.
func removeChunkedEncoding(encodings string) string {
	kept := slices.DeleteFunc(strings.Split(encodings, ","), sigv4.IsChunkedEncoding)
	return strings.TrimSpace(strings.Join(kept, ","))
}

// setStoredHeaders returns an object's content headers and user metadata. Metadata that is not ASCII
// is sent in RFC 2047 form, as in S3, because clients decode header bytes in different ways.
func (r *response) setStoredHeaders(attributes *model.Attributes) {
	contentType := model.DefaultContentType
	for _, header := range attributes.Headers {
		switch name := getContentHeaderName(header.Name); name {
		case "Content-Type":
			contentType = header.Value
		case "":
			r.setHeader(header.Name, mime.BEncoding.Encode("UTF-8", headertext.DecodeHeaderText(header.Value)))
		default:
			r.setHeader(name, header.Value)
		}
	}
	r.setHeader("Content-Type", contentType)
}

// parseHeaderOverrides returns the headers that the response-* query parameters ask for.
func (r *request) parseHeaderOverrides() ([]model.Pair, error) {
	var overrides []model.Pair
	for _, parameter := range r.query {
		suffix, isOverride := strings.CutPrefix(parameter.Name, "response-")
		name := getContentHeaderName(suffix)
		if !isOverride || name == "" {
			continue
		}
		if r.signature == nil {
			return nil, model.Errorf(model.CodeInvalidRequest, "an anonymous request cannot use %s", parameter.Name)
		}
		if err := validateHeader(parameter.Name, parameter.Value); err != nil {
			return nil, err
		}
		overrides = append(overrides, model.Pair{Name: name, Value: parameter.Value})
	}
	return overrides, nil
}
