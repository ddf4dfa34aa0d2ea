package ring

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/mtibben/confusables"
	"golang.org/x/text/unicode/norm"
)

// brailleBlank is the one symbol that is rendered as a space.
const brailleBlank = '\u2800'

// FoldLabel returns the form in which the labels of failure domains are compared. It is empty for a label without
// a visible letter, digit or symbol.
//
// Two spellings of one rack must not count as two racks, whereas merging two racks only makes placement stricter.
// So the result ignores case, accents, whitespace, punctuation and invisible characters, and does not distinguish
// characters that look alike. A separator between two digits is kept: "1-11" and "11-1" differ.
//
// The result depends on the Unicode tables of the build, so it is never stored, and no replicated rule uses it.
func FoldLabel(label string) string {
	var folded strings.Builder
	var previous rune
	hasSeparator := false
	for _, character := range strings.Map(unicode.ToLower, replaceConfusables(label)) {
		switch {
		case unicode.IsSpace(character) || unicode.IsPunct(character) || character == brailleBlank:
			hasSeparator = true
		case isInvisible(character) || (unicode.IsMark(character) && previous < utf8.RuneSelf):
		default:
			if hasSeparator && unicode.IsDigit(previous) && unicode.IsDigit(character) {
				folded.WriteByte('-')
			}
			folded.WriteRune(replaceDigitLookalike(character))
			previous, hasSeparator = character, false
		}
	}
	return folded.String()
}

func isASCII(text string) bool {
	return !strings.ContainsFunc(text, func(character rune) bool { return character >= utf8.RuneSelf })
}

func isInvisible(character rune) bool {
	return !unicode.IsGraphic(character) || (character >= utf8.RuneSelf &&
		unicode.In(character, unicode.Other_Default_Ignorable_Code_Point, unicode.Variation_Selector))
}

func replaceDigitLookalike(character rune) rune {
	switch character {
	case 'o':
		return '0'
	case 'l':
		return '1'
	}
	return character
}

// replaceConfusables replaces each character outside ASCII by its skeleton (UTS #39). A skeleton depends on the
// case, so both cases of a letter get the same one: that of the lower case if it is ASCII, else that of the upper.
func replaceConfusables(label string) string {
	if isASCII(label) {
		return label
	}
	var replaced strings.Builder
	for _, character := range norm.NFKD.String(label) {
		skeleton := string(character)
		if character >= utf8.RuneSelf {
			upper := unicode.ToUpper(character)
			if skeleton = confusables.Skeleton(string(unicode.ToLower(upper))); !isASCII(skeleton) {
				skeleton = confusables.Skeleton(string(upper))
			}
		}
		replaced.WriteString(skeleton)
	}
	return replaced.String()
}
