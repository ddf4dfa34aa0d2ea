package remotepolicy

import (
	"encoding/json"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"
)

// oneOrMany is a JSON array, or a single element in its place.
type oneOrMany[T any] []T

func (l *oneOrMany[T]) UnmarshalJSON(data []byte) error {
	if data[0] != '[' {
		data = slices.Concat([]byte("["), data, []byte("]"))
	}
	return json.Unmarshal(data, (*[]T)(l))
}

// wildcardPattern is an action or a resource of a policy. It ignores case, which can only add matches.
type wildcardPattern struct {
	expression *regexp.Regexp
	// multibyteExpression lets "?" match a part of a character, because in MinIO it matches one byte.
	multibyteExpression *regexp.Regexp
	// exactExpression respects case. It is nil if the pattern has a variable.
	exactExpression *regexp.Regexp
}

func (p *wildcardPattern) UnmarshalText(text []byte) (err error) {
	pattern, _, hasVariable := strings.Cut(string(text), "${")
	if hasVariable {
		pattern += "*"
	}
	compilePattern := func(flags, questionMark string) (*regexp.Regexp, error) {
		replacer := strings.NewReplacer(`\*`, ".*", `\?`, questionMark)
		return regexp.Compile(flags + "^" + replacer.Replace(regexp.QuoteMeta(pattern)) + "$")
	}
	if p.expression, err = compilePattern("(?is)", "."); err == nil {
		p.multibyteExpression, err = compilePattern("(?is)", ".?")
	}
	if err == nil && !hasVariable {
		p.exactExpression, err = compilePattern("(?s)", "[[:ascii:]]")
	}
	return err
}

// mayMatch is true without patterns, because the statement then has NotAction or NotResource.
func mayMatch(patterns []wildcardPattern, value string) bool {
	isMultibyte := utf8.RuneCountInString(value) < len(value)
	return len(patterns) == 0 || slices.ContainsFunc(patterns, func(p wildcardPattern) bool {
		return p.expression.MatchString(value) || isMultibyte && p.multibyteExpression.MatchString(value)
	})
}

func matchesExactly(patterns []wildcardPattern, value string) bool {
	return slices.ContainsFunc(patterns,
		func(p wildcardPattern) bool { return p.exactExpression != nil && p.exactExpression.MatchString(value) })
}
