// Package headertext decodes the text of HTTP header values.
package headertext

import (
	"mime"
	"unicode/utf8"
)

// DecodeHeaderText returns a header value in UTF-8. Clients send UTF-8 or Latin-1.
func DecodeHeaderText(value string) string {
	if utf8.ValidString(value) {
		return value
	}
	return DecodeLatin1(value)
}

// DecodeLatin1 converts value from Latin-1 to UTF-8.
func DecodeLatin1(value string) string {
	var decoded []byte
	for _, character := range []byte(value) {
		decoded = utf8.AppendRune(decoded, rune(character))
	}
	return string(decoded)
}

// DecodeMetadata is DecodeHeaderText for a value that a store may also return in RFC 2047 form.
func DecodeMetadata(value string) string {
	value = DecodeHeaderText(value)
	if decoded, err := new(mime.WordDecoder).DecodeHeader(value); err == nil {
		return decoded
	}
	return value
}
