package policy

import (
	"encoding/json"
	"slices"
	"strings"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/apierror"
)

// condition requires that the prefix or the delimiter of a listing matches one of values.
type condition struct {
	isDelimiter bool
	isPattern   bool
	values      []string
}

// parseConditions accepts StringEquals and StringLike on s3:prefix and s3:delimiter.
func parseConditions(blocks map[string]json.RawMessage) (conditions []condition, err error) {
	for operator, block := range blocks {
		if operator != "StringEquals" && operator != "StringLike" {
			return nil, apierror.Unsupported("the policy Condition operator %.64q", operator)
		}
		var valuesByKey map[string]oneOrMany[string]
		if json.Unmarshal(block, &valuesByKey) != nil || len(valuesByKey) == 0 {
			return nil, model.Errorf(apierror.MalformedPolicy,
				"the policy Condition %s must map keys to strings", operator)
		}
		for key, values := range valuesByKey {
			isDelimiter := strings.EqualFold(key, "s3:delimiter")
			if !isDelimiter && !strings.EqualFold(key, "s3:prefix") {
				return nil, apierror.Unsupported("the policy Condition key %.64q", key)
			}
			if slices.ContainsFunc(values, hasVariable) {
				return nil, apierror.Unsupported("a variable in the policy Condition on %s", key)
			}
			conditions = append(conditions, condition{isDelimiter, operator == "StringLike", values})
		}
	}
	return conditions, nil
}

func hasVariable(text string) bool { return strings.Contains(text, "${") }

// rejects is true for every access but a listing, because only a listing has the condition's key.
func (c condition) rejects(access Access) bool {
	actual := access.Prefix
	if c.isDelimiter {
		actual = access.Delimiter
	}
	isMatch := func(value string) bool { return value == actual || (c.isPattern && MatchPattern(value, actual)) }
	return access.Action != ListBucket || !slices.ContainsFunc(c.values, isMatch)
}
