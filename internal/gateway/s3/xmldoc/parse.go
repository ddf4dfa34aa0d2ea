package xmldoc

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"reflect"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/apierror"
)

// These limits exceed the needs of every S3 request, and bound the memory that decoding allocates.
const (
	maxDepth        = 16
	maxElementCount = 100_000
	// maxTagSize bounds a tag with its attributes, which encoding/xml decodes before it returns a token.
	maxTagSize = 1 << 10
	// decodedElementSize is about the size of the largest struct that a long list repeats.
	decodedElementSize = 64
)

// Unsupported is the type of a struct field with the tag `xml:",any"`. Parsing fails on an element
// that no other field takes, so that no setting is ignored.
type Unsupported struct{}

// UnmarshalXML implements xml.Unmarshaler.
func (*Unsupported) UnmarshalXML(_ *xml.Decoder, start xml.StartElement) error {
	return apierror.Unsupported("the XML element %.64q", start.Name.Local)
}

// Tag is a tag of an object, a bucket or a lifecycle filter.
type Tag struct {
	Key, Value string
	Other      *Unsupported `xml:",any"`
}

// EstimateMemory returns the bytes that the result of Parse may hold, besides data itself.
func EstimateMemory(data []byte) int64 {
	elementCount := bytes.Count(data, []byte("<")) - bytes.Count(data, []byte("</"))
	return int64(len(data) + min(elementCount, maxElementCount)*decodedElementSize)
}

// Parse decodes a request body into document, a pointer to a struct with an XMLName field.
// The body must have the shape of that struct, as the type schema describes.
func Parse(data []byte, document any) error {
	root := buildSchema(reflect.TypeOf(document))
	validator := &tokenValidator{data: data, source: xml.NewDecoder(bytes.NewReader(data)), root: root}
	err := xml.NewTokenDecoder(validator).Decode(document)
	switch {
	case err == nil || model.CodeOf(err) == apierror.NotImplemented:
		return err
	case errors.Is(err, io.EOF):
		return model.Errorf(apierror.MalformedXML, "the request body has no XML document")
	default:
		return model.Errorf(apierror.MalformedXML, "the request body is not the expected XML: %.200s", err)
	}
}

// tokenValidator passes on the tokens of data that are within the limits and the schema.
type tokenValidator struct {
	data         []byte
	source       *xml.Decoder
	root         *schema
	openElements []openElement
	elementCount int
}

func (v *tokenValidator) Token() (xml.Token, error) {
	if startsWithOversizedTag(v.data[v.source.InputOffset():]) {
		return nil, fmt.Errorf("a tag exceeds %d bytes", maxTagSize)
	}
	token, err := v.source.RawToken()
	if err != nil {
		return nil, err
	}
	depth := len(v.openElements)
	switch token := token.(type) {
	case xml.StartElement:
		err = v.enterElement(token.Name.Local)
		if err == nil && depth > 0 {
			err = checkAttributes(token)
		}
	case xml.EndElement:
		v.openElements = v.openElements[:max(depth-1, 0)]
	case xml.CharData:
		if depth > 0 {
			err = v.openElements[depth-1].checkText(token)
		}
	}
	if err != nil {
		return nil, err
	}
	return token, nil
}

func (v *tokenValidator) enterElement(name string) (err error) {
	v.elementCount++
	depth := len(v.openElements)
	if depth == maxDepth || v.elementCount > maxElementCount {
		return fmt.Errorf("it has more than %d levels or %d elements", maxDepth, maxElementCount)
	}
	element := openElement{name: name, schema: v.root}
	if depth > 0 {
		element.schema, err = v.openElements[depth-1].addChild(name)
	}
	v.openElements = append(v.openElements, element)
	return err
}

// checkAttributes admits only namespaces and the type of a grantee below the root. Were other attributes ignored,
// <Filter Prefix="tmp/"/> would select every object.
func checkAttributes(element xml.StartElement) error {
	for _, attribute := range element.Attr {
		name := attribute.Name
		if name.Space == "" && name.Local != "xmlns" && element.Name.Local != "Grantee" {
			return fmt.Errorf("%.64s cannot have the attribute %.64s", element.Name.Local, name.Local)
		}
	}
	return nil
}

func startsWithOversizedTag(data []byte) bool {
	// "<!" begins a comment, a CDATA section or a directive, none of which has attributes.
	if len(data) <= maxTagSize || data[0] != '<' || data[1] == '!' {
		return false
	}
	var openQuote byte
	for _, character := range data[:maxTagSize] {
		switch {
		case openQuote == 0 && character == '>':
			return false
		case openQuote == 0 && (character == '"' || character == '\''):
			openQuote = character
		case character == openQuote:
			openQuote = 0
		}
	}
	return true
}
