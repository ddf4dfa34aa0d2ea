package xmldoc

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/apierror"
)

// These limits exceed the needs of every S3 request, and bound the memory that decoding allocates.
const (
	maxDepth        = 16
	maxElementCount = 100_000
)

// Unsupported is the type of a struct field with the tag `xml:",any"`. Parsing fails on an element
// that no other field takes, so that no setting is ignored.
type Unsupported struct{}

// UnmarshalXML implements xml.Unmarshaler.
func (*Unsupported) UnmarshalXML(_ *xml.Decoder, start xml.StartElement) error {
	return apierror.Unsupported("the XML element %.64q", start.Name.Local)
}

// Parse decodes a request body into document, a pointer to a struct with an XMLName field.
func Parse(data []byte, document any) error {
	err := xml.NewTokenDecoder(&elementLimiter{source: xml.NewDecoder(bytes.NewReader(data))}).Decode(document)
	switch {
	case err == nil || model.CodeOf(err) == apierror.NotImplemented:
		return err
	case errors.Is(err, io.EOF):
		return model.Errorf(apierror.MalformedXML, "the request body has no XML document")
	default:
		return model.Errorf(apierror.MalformedXML, "the request body is not the expected XML: %.200s", err)
	}
}

type elementLimiter struct {
	source       *xml.Decoder
	depth, count int
}

func (l *elementLimiter) Token() (xml.Token, error) {
	token, err := l.source.RawToken()
	switch token.(type) {
	case xml.StartElement:
		if l.depth, l.count = l.depth+1, l.count+1; l.depth > maxDepth || l.count > maxElementCount {
			return nil, fmt.Errorf("it has more than %d levels or %d elements", maxDepth, maxElementCount)
		}
	case xml.EndElement:
		l.depth--
	}
	return token, err
}
