package sigv4

import (
	"net/http"
	"net/url"
	"strings"

	"photostore/internal/cluster/model"
)

const (
	maxPreallocatedParameters = 16
	// maxParameterCount allows for a presigner that moves the user metadata into the query string.
	maxParameterCount = 500
)

// Query is a decoded query string, in the order of the request.
type Query []model.Pair

// ParseQuery decodes every parameter. url.ParseQuery would drop those that contain a semicolon.
func ParseQuery(rawQuery string) (Query, error) {
	if rawQuery == "" {
		return nil, nil
	}
	query := make(Query, 0, min(strings.Count(rawQuery, "&")+1, maxPreallocatedParameters))
	for parameter := range strings.SplitSeq(rawQuery, "&") {
		if parameter == "" {
			continue
		}
		if len(query) == maxParameterCount {
			return nil, model.Errorf(model.CodeInvalidArgument,
				"The query string has more than %d parameters.", maxParameterCount)
		}
		rawName, rawValue, _ := strings.Cut(parameter, "=")
		name, nameErr := url.QueryUnescape(rawName)
		value, valueErr := url.QueryUnescape(rawValue)
		if nameErr != nil || valueErr != nil {
			return nil, model.Errorf(model.CodeInvalidArgument,
				"The query parameter %.64q has an invalid percent-encoding.", rawName)
		}
		query = append(query, model.Pair{Name: name, Value: value})
	}
	return query, nil
}

// FindValue returns the first value of the named parameter, and whether there is one.
func (q Query) FindValue(name string) (string, bool) {
	for _, parameter := range q {
		if parameter.Name == name {
			return parameter.Value, true
		}
	}
	return "", false
}

// GetValue is FindValue with the empty string for a missing parameter.
func (q Query) GetValue(name string) string {
	value, _ := q.FindValue(name)
	return value
}

// getValueFold is GetValue for the name of a header, which is not case-sensitive.
func (q Query) getValueFold(name string) string {
	for _, parameter := range q {
		if strings.EqualFold(parameter.Name, name) {
			return parameter.Value
		}
	}
	return ""
}

func (q Query) hasParameter(name string) bool {
	_, isPresent := q.FindValue(name)
	return isPresent
}

// isUnreserved is a table, because comparisons with ranges are mispredicted for the random digits of a key.
var isUnreserved = func() (table [256]bool) {
	for _, char := range "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-_.~" {
		table[char] = true
	}
	return table
}()

// EscapeURI percent-encodes every byte but the unreserved characters and, if keepsSlash is set, the slash.
func EscapeURI(text string, keepsSlash bool) string {
	const hexDigits = "0123456789ABCDEF"
	escaped := make([]byte, 0, 128)
	copiedLength := 0
	for index := range len(text) {
		if char := text[index]; !isUnreserved[char] && (char != '/' || !keepsSlash) {
			escaped = append(append(escaped, text[copiedLength:index]...), '%', hexDigits[char>>4], hexDigits[char&15])
			copiedLength = index + 1
		}
	}
	if copiedLength == 0 {
		return text
	}
	return string(escaped) + text[copiedLength:]
}

// DecodePath returns the path of request. As in S3, a plus sign is a space, and %2B a plus sign.
func DecodePath(request *http.Request) string {
	if !strings.Contains(request.URL.Path, "+") {
		return request.URL.Path
	}
	// The server has decoded the same escapes, so they are valid.
	path, _ := url.QueryUnescape(getRawPath(request))
	return path
}
