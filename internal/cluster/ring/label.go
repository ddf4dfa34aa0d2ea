package ring

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/mtibben/confusables"
	"golang.org/x/text/unicode/norm"
)

// Labels name the failure domains of a process. Each may be empty. The JSON names are also the CBOR keys.
type Labels struct {
	Zone string `json:"zone"`
	Rack string `json:"rack"`
	Host string `json:"host"`
}

// GetLabels returns the labels that the process states.
func (r *Registration) GetLabels() Labels { return Labels{Zone: r.Zone, Rack: r.Rack, Host: r.Host} }

// Get returns the label of a level that is wider than LevelNode.
func (l Labels) Get(level Level) string { return [LevelNode]string{l.Zone, l.Rack, l.Host}[level] }

// MayShareDomain is false only if the labels prove that two processes are in different domains of the level.
// It serves for the processes that are not in the map.
func (l Labels) MayShareDomain(other Labels, level Level) bool {
	differs := func(level Level) bool {
		own, others := FoldLabel(l.Get(level)), FoldLabel(other.Get(level))
		return own != "" && others != "" && own != others
	}
	isSameHost := l.Host != "" && other.Host != "" && !differs(LevelHost)
	for wider := range level + 1 {
		if differs(wider) && (level != LevelHost || !isSameHost) {
			return false
		}
	}
	return true
}

// brailleBlank is the one symbol that is rendered as a space.
const brailleBlank = '\u2800'

// FoldLabel returns the form in which the labels of failure domains are compared. It is empty for a label without
// a visible letter, digit or symbol.
//
// Two spellings of one rack must not count as two racks, whereas merging two racks only makes placement stricter.
// So the result ignores case, accents, whitespace, punctuation, leading zeros and invisible characters, and does not
// distinguish characters that look alike. A separator between two digits is kept: "1-11" and "11-1" differ.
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
			folded.WriteRune(character)
			previous, hasSeparator = character, false
		}
	}
	// The zero of "hel-01" leads its number only until the letter l has become a digit.
	numbered := removeLeadingZeros(strings.ReplaceAll(folded.String(), "o", "0"))
	return removeLeadingZeros(strings.ReplaceAll(numbered, "l", "1"))
}

// removeLeadingZeros keeps the last digit of each number.
func removeLeadingZeros(text string) string {
	isDigit := func(character byte) bool { return '0' <= character && character <= '9' }
	kept := make([]byte, 0, len(text))
	for index := range len(text) {
		beginsNumber := len(kept) == 0 || !isDigit(kept[len(kept)-1])
		if text[index] != '0' || !beginsNumber || index+1 == len(text) || !isDigit(text[index+1]) {
			kept = append(kept, text[index])
		}
	}
	return string(kept)
}

func isASCII(text string) bool {
	return !strings.ContainsFunc(text, func(character rune) bool { return character >= utf8.RuneSelf })
}

func isInvisible(character rune) bool {
	return !unicode.IsGraphic(character) || (character >= utf8.RuneSelf &&
		unicode.In(character, unicode.Other_Default_Ignorable_Code_Point, unicode.Variation_Selector))
}

// replaceConfusables replaces each character outside ASCII by its skeleton (UTS #39). A skeleton depends on the
// case, so both cases of a letter get the same one: that of the lower case if it is ASCII, else that of the upper.
func replaceConfusables(label string) string {
	if isASCII(label) {
		return label
	}
	var replaced strings.Builder
	// Package norm does not normalize what follows an invalid byte.
	for _, character := range norm.NFKD.String(strings.ToValidUTF8(label, string(utf8.RuneError))) {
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
