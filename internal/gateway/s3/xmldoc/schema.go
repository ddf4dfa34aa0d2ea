package xmldoc

import (
	"bytes"
	"cmp"
	"fmt"
	"reflect"
	"strconv"
	"strings"
)

// defaultMaxCount bounds a slice field that has no struct tag `max:"N"`.
const defaultMaxCount = 1000

// schema is the content that the Go type of an element can hold.
//
// encoding/xml silently drops whatever does not fit: it keeps the last of two Key elements, reads
// <Filter>tmp/</Filter> as an empty filter, and <Prefix><Value>tmp/</Value></Prefix> as an empty
// prefix. Each of these would delete other objects than the client named, so Parse refuses them.
//
// A nil *schema belongs to an element that no field takes, and accepts everything.
type schema struct {
	// children is nil for an element that holds text. The name "" is the field for any other element.
	children map[string]*schema
	// maxCount is how often the element may occur in its parent.
	maxCount int
}

// buildSchema does not support recursive types, or paths such as "a>b" in struct tags.
func buildSchema(elementType reflect.Type) *schema {
	for elementType.Kind() == reflect.Pointer || elementType.Kind() == reflect.Slice {
		elementType = elementType.Elem()
	}
	built := &schema{maxCount: 1}
	if elementType.Kind() != reflect.Struct {
		return built
	}
	for _, field := range reflect.VisibleFields(elementType) {
		name, option, _ := strings.Cut(field.Tag.Get("xml"), ",")
		isElement := option != "chardata" && !strings.HasPrefix(option, "attr") && field.Name != "XMLName"
		if !isElement || !field.IsExported() || field.Anonymous {
			continue
		}
		child := buildSchema(field.Type)
		if field.Type.Kind() == reflect.Slice {
			taggedCount, _ := strconv.Atoi(field.Tag.Get("max"))
			child.maxCount = cmp.Or(taggedCount, defaultMaxCount)
		}
		if option != "any" {
			name = cmp.Or(name, field.Name)
		}
		if built.children == nil {
			built.children = map[string]*schema{}
		}
		built.children[name] = child
	}
	return built
}

// openElement is an element whose end tag has not been read yet.
type openElement struct {
	name        string
	schema      *schema
	childCounts map[*schema]int
}

// addChild counts a child element and returns its schema.
func (e *openElement) addChild(name string) (*schema, error) {
	if e.schema == nil {
		return nil, nil
	}
	if e.schema.children == nil {
		return nil, fmt.Errorf("%.64s must contain text, not the element %.64s", e.name, name)
	}
	child := cmp.Or(e.schema.children[name], e.schema.children[""])
	if child == nil {
		return nil, nil
	}
	if e.childCounts == nil {
		e.childCounts = map[*schema]int{}
	}
	e.childCounts[child]++
	if e.childCounts[child] > child.maxCount {
		return nil, fmt.Errorf("%.64s may contain at most %d of %.64s", e.name, child.maxCount, name)
	}
	return child, nil
}

func (e *openElement) checkText(text []byte) error {
	holdsElements := e.schema != nil && e.schema.children != nil
	if holdsElements && len(bytes.TrimSpace(text)) > 0 {
		return fmt.Errorf("%.64s must contain elements, not the text %.64q", e.name, text)
	}
	return nil
}
