package policy

import (
	"strings"
	"unicode/utf8"

	"photostore/internal/gateway/s3/apierror"
)

// The wildcards of a template. UTF-8 never contains these bytes, so a * in a variable's value stays text.
const (
	anySequence  = 0xff
	anyCharacter = 0xfe
)

// maxVariableSize bounds the value of a variable. The longest has a role's ID and a subject of 255 bytes.
const maxVariableSize = 512

// template is a string of a policy, split at its variables.
type template struct {
	// texts has one more element than variables.
	texts     []string
	variables []keyKind
}

// parseTemplate takes * and ? as wildcards if hasWildcards is set.
func (p *parser) parseTemplate(source string, hasWildcards bool) (template, error) {
	parsed := template{texts: []string{""}}
	for rest := source; ; {
		text, after, hasVariable := strings.Cut(rest, "${")
		if hasWildcards {
			text = strings.ReplaceAll(strings.ReplaceAll(text, "*", "\xff"), "?", "\xfe")
		}
		last := &parsed.texts[len(parsed.texts)-1]
		*last += text
		if !hasVariable {
			return parsed, nil
		}
		p.policy.needsFormat6 = true
		name, remainder, isClosed := strings.Cut(after, "}")
		switch key, isKnown := parseKey(name); {
		case p.forbidsVariables:
			return parsed, newMalformedError("the variable in %.200q needs the Version %s", source, currentVersion)
		case isClosed && (name == "*" || name == "?" || name == "$"):
			*last += name
		case isClosed && isKnown && key.kind.identifiesCaller():
			parsed.texts, parsed.variables = append(parsed.texts, ""), append(parsed.variables, key.kind)
		default:
			return parsed, apierror.Unsupported("the policy variable %.64q", name)
		}
		rest = remainder
	}
}

// expandVariables reports false if the caller has no value for a variable. Nothing matches the template then.
func (t *template) expandVariables(caller *Caller) (text string, isDefined bool) {
	if len(t.variables) == 0 {
		return t.texts[0], true
	}
	var expanded strings.Builder
	expanded.WriteString(t.texts[0])
	for index, variable := range t.variables {
		value := caller.getValue(variable)
		if value == "" {
			return "", false
		}
		expanded.WriteString(value)
		expanded.WriteString(t.texts[index+1])
	}
	return expanded.String(), true
}

// countScans bounds the passes that matchWildcards makes over a text, which depend only on the pattern.
func (t *template) countScans() (count int) {
	segments := strings.Split(strings.Join(t.texts, strings.Repeat("v", maxVariableSize)), string([]byte{anySequence}))
	for index, segment := range segments[1:] {
		if strings.IndexByte(segment, anyCharacter) >= 0 {
			count += len(segment)
		} else if isLast := index == len(segments)-2; !isLast && segment != "" {
			count++
		}
	}
	return count
}

func (t *template) matchesText(caller *Caller, text string) bool {
	pattern, isDefined := t.expandVariables(caller)
	return isDefined && matchWildcards(pattern, text, anySequence, anyCharacter)
}

func (t *template) isFixed() bool {
	text := t.texts[0]
	return len(t.variables) == 0 &&
		strings.IndexByte(text, anySequence) < 0 && strings.IndexByte(text, anyCharacter) < 0
}

// MatchPattern reports whether text matches pattern, in which * matches any sequence of characters and ? matches one.
func MatchPattern(pattern, text string) bool { return matchWildcards(pattern, text, '*', '?') }

// matchWildcards splits pattern into segments at each sequenceWildcard. The first must begin text and the last must end
// it. Each of the others takes its leftmost match, which leaves the most text for the rest.
func matchWildcards(pattern, text string, sequenceWildcard, characterWildcard byte) bool {
	for isFirst := true; ; isFirst = false {
		end := strings.IndexByte(pattern, sequenceWildcard)
		segment, isLast := pattern, end < 0
		if !isLast {
			segment, pattern = pattern[:end], pattern[end+1:]
		}
		var isFound bool
		switch {
		case strings.IndexByte(segment, characterWildcard) >= 0:
			for start := text; ; start = skipCharacter(start) {
				text, isFound = cutSegment(start, segment, characterWildcard)
				if isFound = isFound && (!isLast || text == ""); isFound || isFirst || start == "" {
					break
				}
			}
		case isFirst && isLast:
			isFound = text == segment
		case isFirst:
			text, isFound = strings.CutPrefix(text, segment)
		case isLast:
			isFound = strings.HasSuffix(text, segment)
		default:
			_, text, isFound = strings.Cut(text, segment)
		}
		if !isFound || isLast {
			return isFound
		}
	}
}

// cutSegment is strings.CutPrefix for a prefix in which characterWildcard matches one character.
func cutSegment(text, segment string, characterWildcard byte) (rest string, isFound bool) {
	for index := range len(segment) {
		switch {
		case text != "" && segment[index] == characterWildcard:
			text = skipCharacter(text)
		case text != "" && segment[index] == text[0]:
			text = text[1:]
		default:
			return "", false
		}
	}
	return text, true
}

func skipCharacter(text string) string {
	_, size := utf8.DecodeRuneInString(text)
	return text[size:]
}
