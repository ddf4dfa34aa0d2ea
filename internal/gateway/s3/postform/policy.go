package postform

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"strconv"
	"strings"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/apierror"
	"photostore/internal/gateway/s3/jsondoc"
)

// condition requires that a field has a value, or starts with it.
type condition struct {
	field    string
	value    string
	isPrefix bool
}

// CheckPolicy checks the form against its policy field, whose signature the caller has verified.
// It also sets the range of sizes that Read enforces.
func (f *Form) CheckPolicy(bucket string, now time.Time) error {
	expiration, conditions, err := f.parsePolicy()
	if err != nil {
		return err
	}
	if now.After(expiration) {
		return model.Errorf(apierror.AccessDenied, "the POST policy expired at %s", expiration.Format(time.RFC3339))
	}
	isNamed := map[string]bool{}
	for _, entry := range conditions {
		isNamed[entry.field] = true
		value := f.Fields[entry.field]
		// SDKs sign a field that contains ${filename} as an exact match of its template.
		matchesTemplate := !entry.isPrefix && entry.value == f.templates[entry.field]
		if entry.field == "bucket" {
			value, matchesTemplate = bucket, false
		}
		if !matchesTemplate && !entry.accepts(value) {
			return model.Errorf(apierror.AccessDenied,
				"the value %.200q of the field %.64q fails a condition of the POST policy", value, entry.field)
		}
	}
	if !isNamed["bucket"] {
		return model.Errorf(apierror.AccessDenied, "the POST policy has no condition for the bucket")
	}
	for name := range f.Fields {
		if !isNamed[name] && needsCondition(name) {
			return model.Errorf(apierror.AccessDenied, "the POST policy has no condition for the field %.64q", name)
		}
	}
	return nil
}

func needsCondition(field string) bool {
	switch field {
	case "policy", "x-amz-signature", "signature", "awsaccesskeyid":
		return false
	}
	return !strings.HasPrefix(field, "x-ignore-") && !strings.HasPrefix(field, "x-amz-checksum-")
}

func (c condition) accepts(value string) bool {
	if !c.isPrefix {
		return value == c.value
	}
	if c.field != "content-type" {
		return strings.HasPrefix(value, c.value)
	}
	// A browser uses the last type of a list, so "image/png, text/html" must not pass as an image.
	for mediaType := range strings.SplitSeq(value, ",") {
		if !strings.HasPrefix(strings.TrimSpace(mediaType), c.value) {
			return false
		}
	}
	return true
}

func (f *Form) parsePolicy() (time.Time, []condition, error) {
	// A map keeps the names case-sensitive, as they are in S3.
	var document map[string]json.RawMessage
	data, err := base64.StdEncoding.DecodeString(f.Fields["policy"])
	data = convertToStrictJSON(data)
	if err != nil || json.Unmarshal(data, &document) != nil {
		return time.Time{}, nil, model.Errorf(apierror.InvalidPolicyDocument,
			"the POST policy is not a JSON object in base64")
	}
	if err := jsondoc.Validate(data); err != nil {
		return time.Time{}, nil, model.Errorf(apierror.InvalidPolicyDocument, "the POST policy is not valid: %s", err)
	}
	var expiration time.Time
	var entries []json.RawMessage
	if json.Unmarshal(document["expiration"], &expiration) != nil ||
		json.Unmarshal(document["conditions"], &entries) != nil || len(document) != 2 {
		return time.Time{}, nil, model.Errorf(apierror.InvalidPolicyDocument,
			"the POST policy must consist of an ISO 8601 expiration and a list of conditions")
	}
	var conditions []condition
	for _, entry := range entries {
		parsed, isValid := f.parseCondition(entry)
		if !isValid {
			return time.Time{}, nil, model.Errorf(apierror.InvalidPolicyDocument,
				"the POST policy condition %.200s is not valid", entry)
		}
		conditions = append(conditions, parsed...)
	}
	return expiration, conditions, nil
}

// convertToStrictJSON rewrites what a POST policy allows beyond JSON: a comma after the last
// element of a list or an object, and the escapes \$ and \v.
func convertToStrictJSON(data []byte) []byte {
	var converted []byte
	isInString, isEscaped := false, false
	for index, character := range data {
		switch {
		case isEscaped && (character == '$' || character == 'v'):
			converted = append(converted, map[byte]string{'$': "u0024", 'v': "u000b"}[character]...)
		case !isInString && character == ',' && startsWithClosingBracket(data[index+1:]):
		default:
			converted = append(converted, character)
		}
		if character == '"' && !isEscaped {
			isInString = !isInString
		}
		isEscaped = isInString && character == '\\' && !isEscaped
	}
	return converted
}

func startsWithClosingBracket(data []byte) bool {
	data = bytes.TrimLeft(data, " \t\r\n")
	return len(data) > 0 && (data[0] == ']' || data[0] == '}')
}

func (f *Form) parseCondition(entry json.RawMessage) (conditions []condition, isValid bool) {
	var exactValues map[string]scalar
	if json.Unmarshal(entry, &exactValues) == nil {
		for name, value := range exactValues {
			conditions = append(conditions, condition{field: strings.ToLower(name), value: string(value)})
		}
		return conditions, len(conditions) > 0
	}
	var terms []scalar
	if json.Unmarshal(entry, &terms) != nil || len(terms) != 3 {
		return nil, false
	}
	switch operator := strings.ToLower(string(terms[0])); operator {
	case "eq", "starts-with":
		field, isField := strings.CutPrefix(strings.ToLower(string(terms[1])), "$")
		return []condition{{field: field, value: string(terms[2]), isPrefix: operator == "starts-with"}}, isField
	case "content-length-range":
		minSize, minError := strconv.ParseUint(string(terms[1]), 10, 63)
		maxSize, maxError := strconv.ParseUint(string(terms[2]), 10, 63)
		f.minSize, f.maxSize = max(f.minSize, int64(minSize)), min(f.maxSize, int64(maxSize))
		return nil, minError == nil && maxError == nil
	}
	return nil, false
}

// scalar is a JSON string or number. SDKs write sizes and status codes in both forms.
type scalar string

func (s *scalar) UnmarshalJSON(data []byte) error {
	if data[0] == '"' {
		return json.Unmarshal(data, (*string)(s))
	}
	return json.Unmarshal(data, (*json.Number)(s))
}
