// Package xmldoc writes and parses the XML documents of the S3 API.
package xmldoc

import (
	"encoding/xml"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"photostore/internal/base/buffer"
)

// Namespace is the XML namespace of the S3 API.
const Namespace = "http://s3.amazonaws.com/doc/2006-03-01/"

// Builder appends elements to a document.
//
// Responses do not use encoding/xml, because it replaces a control character in a key with U+FFFD,
// which names another key, and because its reflection would dominate the cost of a listing.
type Builder struct {
	root string
	data []byte
	// storage, unless nil, is the pooled memory with which data started.
	storage *buffer.Buffer
}

// NewBuilder starts a document in the S3 namespace, with room for capacity bytes of content.
func NewBuilder(root string, capacity int) *Builder {
	storage := buffer.Get(512 + capacity)
	b := &Builder{root: root, data: storage.Bytes[:0], storage: storage}
	b.data = append(b.data, xml.Header+"<"...)
	b.data = append(b.data, root...)
	b.data = append(b.data, ` xmlns="`+Namespace+`">`...)
	return b
}

// NewBuilderInNamespace starts a document of another service than S3.
func NewBuilderInNamespace(root, namespace string) *Builder {
	b := &Builder{root: root}
	b.Open(root + ` xmlns="` + namespace + `"`)
	return b
}

// NewUnqualifiedBuilder starts a document without a namespace, such as an error.
func NewUnqualifiedBuilder(root string) *Builder {
	b := &Builder{root: root, data: append(make([]byte, 0, 512), xml.Header...)}
	b.Open(root)
	return b
}

// Finish closes the root element and returns the document.
func (b *Builder) Finish() []byte {
	b.Close(b.root)
	return b.data
}

// Release ends the use of the builder and of the result of Finish. It is optional.
func (b *Builder) Release() {
	b.storage.Release()
	b.storage, b.data = nil, nil
}

// Open appends a start tag. The tag is not escaped and may include attributes.
func (b *Builder) Open(tag string) {
	b.data = append(append(append(b.data, '<'), tag...), '>')
}

// Close appends an end tag.
func (b *Builder) Close(name string) {
	b.data = append(append(append(b.data, '<', '/'), name...), '>')
}

// AddMarkup appends constant markup without escaping it.
func (b *Builder) AddMarkup(markup string) { b.data = append(b.data, markup...) }

// AddText appends an element that contains text.
func (b *Builder) AddText(name, text string) {
	b.Open(name)
	b.AddCharacters(text)
	b.Close(name)
}

// AddOptionalText appends an element unless text is empty.
func (b *Builder) AddOptionalText(name, text string) {
	if text != "" {
		b.AddText(name, text)
	}
}

// AddRepresentableText appends an element unless text has a character that XML 1.0 cannot carry.
func (b *Builder) AddRepresentableText(name, text string) {
	if IsRepresentable(text) {
		b.AddText(name, text)
	}
}

// IsRepresentable reports whether XML 1.0 can carry every character of text, which is valid UTF-8.
func IsRepresentable(text string) bool {
	return !strings.ContainsFunc(text, func(c rune) bool {
		return (c < ' ' && c != '\t' && c != '\n' && c != '\r') || c == 0xfffe || c == 0xffff
	})
}

// isPlainByte marks the ASCII characters that need no escaping.
var isPlainByte = func() (table [256]bool) {
	for character := ' '; character < utf8.RuneSelf; character++ {
		table[character] = character != '&' && character != '<' && character != '>'
	}
	return table
}()

// AddCharacters appends escaped text. A control character becomes a character reference, as in S3.
func (b *Builder) AddCharacters(text string) {
	plainSize := 0
	for plainSize < len(text) && isPlainByte[text[plainSize]] {
		plainSize++
	}
	b.data = append(b.data, text[:plainSize]...)
	for _, character := range text[plainSize:] {
		switch {
		case character == '&':
			b.data = append(b.data, "&amp;"...)
		case character == '<':
			b.data = append(b.data, "&lt;"...)
		case character == '>':
			b.data = append(b.data, "&gt;"...)
		case character < ' ':
			b.data = append(strconv.AppendInt(append(b.data, "&#x"...), int64(character), 16), ';')
		default:
			b.data = utf8.AppendRune(b.data, character)
		}
	}
}

// AddMarkupElement appends an element whose content needs no escaping.
func (b *Builder) AddMarkupElement(name string, content []byte) {
	b.Open(name)
	b.data = append(b.data, content...)
	b.Close(name)
}

// AddInteger appends an element that contains a decimal number.
func (b *Builder) AddInteger(name string, value int64) {
	b.Open(name)
	b.data = strconv.AppendInt(b.data, value, 10)
	b.Close(name)
}

// AddBool appends an element that contains true or false.
func (b *Builder) AddBool(name string, value bool) { b.AddText(name, strconv.FormatBool(value)) }

// AddTime appends an element that contains an ISO 8601 timestamp. As in Amazon S3 its milliseconds are zero,
// because clients compare it with an HTTP date.
func (b *Builder) AddTime(name string, unixMilliseconds int64) {
	b.Open(name)
	// RFC3339 is the only layout for which package time has a fast path.
	b.data = time.UnixMilli(unixMilliseconds).UTC().AppendFormat(b.data, time.RFC3339)
	b.data = append(b.data[:len(b.data)-1], ".000Z"...)
	b.Close(name)
}
