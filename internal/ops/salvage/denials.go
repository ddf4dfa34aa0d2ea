package salvage

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
)

const arnPrefix = "arn:aws:s3:::"

// policyStatement has every member that a gateway accepts.
type policyStatement struct {
	Sid                                                   string `json:",omitempty"`
	Effect                                                string
	Principal, NotPrincipal, Action, NotAction, Condition json.RawMessage   `json:",omitempty"`
	Resource, NotResource                                 oneOrMany[string] `json:",omitempty"`
}

// oneOrMany is a JSON array, or one element without the brackets.
type oneOrMany[T any] []T

func (list *oneOrMany[T]) UnmarshalJSON(data []byte) error {
	if data[0] != '[' {
		data = slices.Concat([]byte("["), data, []byte("]"))
	}
	return json.Unmarshal(data, (*[]T)(list))
}

// bucketCopy describes a bucket that holds copies of the objects of another.
type bucketCopy struct {
	name string
	// hasKeySuffixes means that each key is that of the original, a slash and further text.
	hasKeySuffixes bool
}

// addDenials returns the bucket policy own with the Deny statements of the bucket policy source, rewritten for c. Both
// are valid or empty. The result is own if that has them all. A statement may deny more in c than in its source.
func (c bucketCopy) addDenials(own, source []byte) ([]byte, error) {
	statements, err := decodeStatements(own)
	if err != nil {
		return nil, err
	}
	sourceStatements, err := decodeStatements(source)
	if err != nil {
		return nil, err
	}
	var encodings []json.RawMessage
	for _, statement := range statements {
		encodings = append(encodings, encodeJSON(statement))
	}
	for _, statement := range sourceStatements {
		statement.Resource = c.mapResources(statement.Resource)
		statement.NotResource = c.mapExemptions(statement.NotResource)
		encoded := encodeJSON(statement)
		isEqual := func(other json.RawMessage) bool { return bytes.Equal(other, encoded) }
		if statement.Effect == "Deny" && !slices.ContainsFunc(encodings, isEqual) {
			encodings = append(encodings, encoded)
		}
	}
	if len(encodings) == len(statements) {
		return own, nil
	}
	return encodeJSON(map[string]any{"Version": "2012-10-17", "Statement": encodings}), nil
}

// mapResources returns patterns that match at least the copies of what resources match. A * in the name of the bucket
// can also match a part of the key.
func (c bucketCopy) mapResources(resources []string) (mapped []string) {
	for _, resource := range resources {
		name, keyPattern := splitResource(resource)
		if strings.Contains(name, "*") {
			keyPattern = "*" + keyPattern
		}
		mapped = append(mapped, arnPrefix+c.name+keyPattern)
		if c.hasKeySuffixes && keyPattern != "" && !strings.HasSuffix(keyPattern, "*") {
			mapped = append(mapped, arnPrefix+c.name+keyPattern+"/*")
		}
	}
	return mapped
}

// mapExemptions returns patterns that match at most the copies of what resources match.
func (c bucketCopy) mapExemptions(resources []string) (mapped []string) {
	for _, resource := range resources {
		name, keyPattern := splitResource(resource)
		if strings.HasSuffix(name, "*") {
			keyPattern = "*" + keyPattern
		}
		mapped = append(mapped, arnPrefix+c.name+keyPattern)
	}
	return mapped
}

// splitResource returns a keyPattern that is empty or begins with a slash.
func splitResource(resource string) (name, keyPattern string) {
	pattern := strings.TrimPrefix(resource, arnPrefix)
	name, _, _ = strings.Cut(pattern, "/")
	return name, pattern[len(name):]
}

func decodeStatements(data []byte) ([]policyStatement, error) {
	var decoded struct{ Statement oneOrMany[policyStatement] }
	if len(data) == 0 {
		return nil, nil
	}
	err := json.Unmarshal(data, &decoded)
	return decoded.Statement, err
}

func encodeJSON(value any) []byte {
	encoded, _ := json.Marshal(value) // Every part was decoded from JSON.
	return encoded
}
