// Package policy parses and evaluates the subset of bucket policies that grants public reads.
// A policy that says anything else is refused, because it would not be enforced.
package policy

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
	"unicode/utf8"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/apierror"
	"photostore/internal/gateway/s3/jsondoc"
)

// MaxSize is the largest policy in bytes, as in S3.
const MaxSize = 20 << 10

const arnPrefix = "arn:aws:s3:::"

// Action is an operation that a policy can grant to everyone.
type Action string

// The supported actions, in lower case because S3 compares them without regard to case.
const (
	// NoAction stands for an operation that no policy grants.
	NoAction          Action = ""
	GetObject         Action = "s3:getobject"
	GetObjectVersion  Action = "s3:getobjectversion"
	ListBucket        Action = "s3:listbucket"
	GetBucketLocation Action = "s3:getbucketlocation"
)

// Policy is a parsed bucket policy. The zero value grants nothing.
type Policy struct {
	grants []grant
}

type grant struct {
	action Action
	// pattern is a resource without the ARN prefix.
	pattern    string
	conditions []condition
}

// Access is an action on an object or, if Key is empty, on a bucket.
type Access struct {
	Action      Action
	Bucket, Key string
	// Prefix and Delimiter belong to ListBucket.
	Prefix, Delimiter string
}

type statement struct {
	Sid       string
	Effect    string
	Principal json.RawMessage
	Action    oneOrMany[string]
	Resource  oneOrMany[string]

	Condition                            map[string]json.RawMessage
	NotPrincipal, NotAction, NotResource json.RawMessage
}

// oneOrMany is a JSON array, or one element without the brackets.
type oneOrMany[T any] []T

func (list *oneOrMany[T]) UnmarshalJSON(data []byte) error {
	if data[0] == '[' {
		return decodeStrictly(data, (*[]T)(list))
	}
	*list = make([]T, 1)
	return decodeStrictly(data, &(*list)[0])
}

func decodeStrictly(data []byte, value any) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	return decoder.Decode(value)
}

// Parse validates the policy of the named bucket.
func Parse(data []byte, bucket string) (Policy, error) {
	var document struct {
		Version, ID string
		Statement   oneOrMany[statement]
	}
	if err := jsondoc.Validate(data); err != nil {
		return Policy{}, model.Errorf(apierror.MalformedPolicy, "the policy is not valid: %s", err)
	}
	if err := decodeStrictly(data, &document); err != nil {
		return Policy{}, model.Errorf(apierror.MalformedPolicy, "the policy is not valid: %.200s", err)
	}
	if len(document.Statement) == 0 {
		return Policy{}, model.Errorf(apierror.MalformedPolicy, "the policy has no Statement")
	}
	var parsed Policy
	for _, entry := range document.Statement {
		grants, err := entry.listGrants(bucket)
		if err != nil {
			return Policy{}, err
		}
		parsed.grants = append(parsed.grants, grants...)
	}
	return parsed, nil
}

func (s *statement) listGrants(bucket string) ([]grant, error) {
	switch {
	case s.Effect == "Deny":
		return nil, apierror.Unsupported("a policy statement with Effect Deny")
	case s.NotPrincipal != nil || s.NotAction != nil || s.NotResource != nil:
		return nil, apierror.Unsupported("a policy statement with NotPrincipal, NotAction or NotResource")
	case s.Effect != "Allow" || s.Principal == nil || len(s.Action) == 0 || len(s.Resource) == 0:
		return nil, model.Errorf(apierror.MalformedPolicy,
			"a policy statement needs Effect Allow, Principal, Action and Resource")
	case !isEveryone(s.Principal):
		return nil, apierror.Unsupported(`a policy Principal other than "*"`)
	}
	conditions, err := parseConditions(s.Condition)
	if err != nil {
		return nil, err
	}
	var grants []grant
	for _, name := range s.Action {
		action := Action(strings.ToLower(name))
		if !slices.Contains([]Action{GetObject, GetObjectVersion, ListBucket, GetBucketLocation}, action) {
			return nil, apierror.Unsupported("the policy Action %.64q", name)
		}
		if slices.ContainsFunc(grants, func(g grant) bool { return g.action == action }) {
			continue
		}
		for _, resource := range s.Resource {
			pattern, err := parseResource(resource, bucket)
			if err != nil {
				return nil, err
			}
			grants = append(grants, grant{action, pattern, conditions})
		}
	}
	return grants, nil
}

func parseResource(resource, bucket string) (string, error) {
	pattern, isARN := strings.CutPrefix(resource, arnPrefix)
	if name, _, _ := strings.Cut(pattern, "/"); !isARN || !MatchPattern(name, bucket) {
		return "", model.Errorf(apierror.MalformedPolicy,
			"the policy Resource %.200q is not in %s%s", resource, arnPrefix, bucket)
	}
	if hasVariable(pattern) {
		return "", apierror.Unsupported("a variable in the policy Resource %.200q", resource)
	}
	return pattern, nil
}

func isEveryone(principal json.RawMessage) bool {
	var typed struct{ AWS oneOrMany[string] }
	return string(principal) == `"*"` ||
		(decodeStrictly(principal, &typed) == nil && slices.Equal(typed.AWS, []string{"*"}))
}

// Allows reports whether the policy grants access to everyone.
func (p Policy) Allows(access Access) bool {
	resource := access.Bucket
	if access.Key != "" {
		resource += "/" + access.Key
	}
	rejectsAccess := func(c condition) bool { return c.rejects(access) }
	for _, entry := range p.grants {
		isMatch := entry.action == access.Action && MatchPattern(entry.pattern, resource)
		if isMatch && !slices.ContainsFunc(entry.conditions, rejectsAccess) {
			return true
		}
	}
	return false
}

// HasCondition reports whether any statement has a Condition.
func (p Policy) HasCondition() bool {
	return slices.ContainsFunc(p.grants, func(g grant) bool { return len(g.conditions) > 0 })
}

// MatchPattern reports whether text matches pattern, in which * matches any sequence of characters
// and ? matches one. Only the last * is ever retried, so the time is at most the product of the lengths.
func MatchPattern(pattern, text string) bool {
	var retryPattern, retryText string
	canRetry := false
	for text != "" {
		switch {
		case pattern == "*":
			return true
		case strings.HasPrefix(pattern, "*"):
			pattern = pattern[1:]
			retryPattern, retryText, canRetry = pattern, text, true
		case strings.HasPrefix(pattern, "?"):
			pattern, text = pattern[1:], skipCharacter(text)
		case strings.HasPrefix(pattern, text[:1]):
			pattern, text = pattern[1:], text[1:]
		case canRetry:
			retryText = skipCharacter(retryText)
			pattern, text = retryPattern, retryText
		default:
			return false
		}
	}
	return strings.Trim(pattern, "*") == ""
}

func skipCharacter(text string) string {
	_, size := utf8.DecodeRuneInString(text)
	return text[size:]
}
