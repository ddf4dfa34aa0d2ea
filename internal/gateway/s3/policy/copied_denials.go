package policy

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
)

// BucketCopy describes a bucket that holds copies of the objects of another.
type BucketCopy struct {
	Name string
	// HasKeySuffixes means that each key is that of the original, a slash and further text.
	HasKeySuffixes bool
}

// AddDenials returns the bucket policy own with the Deny statements of the bucket policy source, rewritten for c. Both
// are valid or empty. The result is own if that has them all. A statement may deny more in c than in its source.
func (c BucketCopy) AddDenials(own, source []byte) ([]byte, error) {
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
	return encodeJSON(map[string]any{"Version": currentVersion, "Statement": encodings}), nil
}

// mapResources returns patterns that match at least the copies of what resources match. A * in the name of the bucket
// can also match a part of the key.
func (c BucketCopy) mapResources(resources []string) (mapped []string) {
	for _, resource := range resources {
		name, keyPattern := splitResource(resource)
		if strings.Contains(name, "*") {
			keyPattern = "*" + keyPattern
		}
		mapped = append(mapped, arnPrefix+c.Name+keyPattern)
		if c.HasKeySuffixes && keyPattern != "" && !strings.HasSuffix(keyPattern, "*") {
			mapped = append(mapped, arnPrefix+c.Name+keyPattern+"/*")
		}
	}
	return mapped
}

// mapExemptions returns patterns that match at most the copies of what resources match.
func (c BucketCopy) mapExemptions(resources []string) (mapped []string) {
	for _, resource := range resources {
		name, keyPattern := splitResource(resource)
		if strings.HasSuffix(name, "*") {
			keyPattern = "*" + keyPattern
		}
		mapped = append(mapped, arnPrefix+c.Name+keyPattern)
	}
	return mapped
}

// splitResource returns a keyPattern that is empty or begins with a slash.
func splitResource(resource string) (name, keyPattern string) {
	pattern := strings.TrimPrefix(resource, arnPrefix)
	name, _, _ = strings.Cut(pattern, "/")
	return name, pattern[len(name):]
}

func decodeStatements(data []byte) ([]statementDocument, error) {
	var decoded policyDocument
	if len(data) == 0 {
		return nil, nil
	}
	err := decodeStrictly(data, &decoded)
	return decoded.Statement, err
}

func encodeJSON(value any) []byte {
	encoded, _ := json.Marshal(value) // Every part was decoded from JSON.
	return encoded
}
