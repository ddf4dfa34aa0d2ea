package xmldoc

import (
	"bytes"
	"encoding/xml"
	"errors"
	"io"

	"photostore/internal/model"
	"photostore/internal/s3/apierror"
)

// maxDepth exceeds the nesting of every S3 request. It bounds the decoder's stack of open elements.
const maxDepth = 16

// Unsupported is the type of a struct field with the tag `xml:",any"`. Parsing fails on an element
// that no other field takes, so that no setting is ignored.
type Unsupported struct{}

// UnmarshalXML implements xml.Unmarshaler.
func (*Unsupported) UnmarshalXML(_ *xml.Decoder, start xml.StartElement) error {
	return apierror.Unsupported("the XML element %.64q", start.Name.Local)
}

// Parse decodes a request body into document, a pointer to a struct with an XMLName field.
func Parse(data []byte, document any) error {
	err := xml.NewTokenDecoder(&depthLimiter{source: xml.NewDecoder(bytes.NewReader(data))}).Decode(document)
	switch {
	case err == nil || model.CodeOf(err) == apierror.NotImplemented:
		return err
	case errors.Is(err, io.EOF):
		return model.Errorf(apierror.MalformedXML, "the request body has no XML document")
	default:
		return model.Errorf(apierror.MalformedXML, "the request body is not the expected XML: %.200s", err)
	}
}

type depthLimiter struct {
	source *xml.Decoder
	depth  int
}

func (l *depthLimiter) Token() (xml.Token, error) {
	token, err := l.source.RawToken()
	switch token.(type) {
	case xml.StartElement:
		if l.depth++; l.depth > maxDepth {
			return nil, errors.New("elements are nested too deeply")
		}
	case xml.EndElement:
		l.depth--
	}
	return token, err
}
