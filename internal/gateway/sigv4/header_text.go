package sigv4

import (
	"strings"
	"unicode/utf8"

	"photostore/internal/base/headertext"
)

// headerForm is one way in which signers normalize a header value.
type headerForm func(value string) string

// reduceSpaces is the form of the Go and Java SDKs.
func reduceSpaces(value string) string {
	for strings.Contains(value, "  ") {
		value = strings.ReplaceAll(value, "  ", " ")
	}
	return value
}

// reduceTrimmedSpaces is the form of the Go SDK for a value that starts or ends with a space outside ASCII.
func reduceTrimmedSpaces(value string) string { return reduceSpaces(strings.TrimSpace(value)) }

// reduceWhitespace is the form of botocore and the JavaScript SDKs, which take a tab for a space.
func reduceWhitespace(value string) string { return strings.Join(strings.Fields(value), " ") }

// reduceLatin1Whitespace is the form of the JavaScript SDKs where they send a value in Latin-1.
// They always sign it in UTF-8.
func reduceLatin1Whitespace(value string) string {
	return reduceWhitespace(headertext.DecodeLatin1(value))
}

// hasSeveralForms reports whether value has a tab or a byte outside ASCII, on which the forms disagree.
func hasSeveralForms(value string) bool {
	return strings.ContainsFunc(value, func(character rune) bool {
		return character == '\t' || character >= utf8.RuneSelf
	})
}
