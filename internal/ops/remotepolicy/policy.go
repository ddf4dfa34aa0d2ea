// Package remotepolicy estimates whom the bucket policy of any S3 store lets read an object. It evaluates no condition,
// so its callers add the evidence of an unsigned request.
package remotepolicy

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

type statement struct {
	Principal        any
	Effect           string
	Action, Resource oneOrMany[wildcardPattern]
	Condition        conditionSet
}

// conditionSet has the values of each operator and key.
type conditionSet map[string]map[string]conditionValues

// conditionValues is a set of texts, because a store may return a single value as a list, a list in another order,
// and a number or a Boolean as a string.
type conditionValues map[string]bool

func (v *conditionValues) UnmarshalJSON(data []byte) error {
	var values oneOrMany[any]
	err := json.Unmarshal(data, &values)
	*v = conditionValues{}
	for _, value := range values {
		(*v)[fmt.Sprint(value)] = true
	}
	return err
}

// Policy has no statement if the bucket has none.
type Policy struct{ statements []statement }

// Read returns the policy of bucket.
func Read(ctx context.Context, client *s3.Client, bucket string) (Policy, error) {
	output, err := client.GetBucketPolicy(ctx, &s3.GetBucketPolicyInput{Bucket: &bucket})
	if failure, hasResponse := errors.AsType[*smithyhttp.ResponseError](err); hasResponse &&
		(failure.HTTPStatusCode() == http.StatusNotFound || failure.HTTPStatusCode() == http.StatusNotImplemented) {
		return Policy{}, nil
	} else if err != nil {
		return Policy{}, err
	}
	text := aws.ToString(output.Policy)
	if strings.HasPrefix(text, "<") && strings.Contains(text, "<ListBucketResult") {
		return Policy{}, nil // The store has no policies, and ignores the subresource.
	}
	return parse(text)
}

func parse(text string) (Policy, error) {
	var document struct{ Statement oneOrMany[statement] }
	err := json.Unmarshal([]byte(text), &document)
	return Policy{document.Statement}, err
}

// IsEmpty reports whether the policy has no statement.
func (p Policy) IsEmpty() bool { return len(p.statements) == 0 }

// Reads has the statements of a policy that may apply to a download of one object.
type Reads struct {
	resource       string
	allows, denies []statement
}

// SelectReads returns the statements for the object.
func (p Policy) SelectReads(bucket, key string) Reads {
	reads := Reads{resource: "arn:aws:s3:::" + bucket + "/" + key}
	for _, s := range p.statements {
		// In MinIO, s3:GetObjectVersion includes s3:GetObject.
		coversRead := mayMatch(s.Action, "s3:GetObject") || mayMatch(s.Action, "s3:GetObjectVersion")
		switch {
		case !coversRead || !mayMatch(s.Resource, reads.resource):
		case s.Effect == "Allow":
			reads.allows = append(reads.allows, s)
		default:
			reads.denies = append(reads.denies, s)
		}
	}
	return reads
}

// SelectAnonymous omits the statements that name accounts. One without a principal has NotPrincipal.
func (r Reads) SelectAnonymous() Reads {
	namesAccounts := func(s statement) bool { return s.Principal != nil && !s.namesEveryone() }
	r.allows = slices.DeleteFunc(slices.Clone(r.allows), namesAccounts)
	r.denies = slices.DeleteFunc(slices.Clone(r.denies), namesAccounts)
	return r
}

// OmitAllows returns the statements that matter for an object which is known to be granted to everyone.
func (r Reads) OmitAllows() Reads {
	r.allows = nil
	return r
}

// IsEmpty reports whether no statement applies.
func (r Reads) IsEmpty() bool { return len(r.allows)+len(r.denies) == 0 }

// MayAllow reports whether a statement may grant the read.
func (r Reads) MayAllow() bool { return len(r.allows) > 0 }

// AllowsEveryone reports whether a statement certainly grants the read to every client. Another may deny it.
func (r Reads) AllowsEveryone() bool { return r.allowsUnder(nil) }

func (r Reads) allowsUnder(condition conditionSet) bool {
	return slices.ContainsFunc(r.allows, func(s statement) bool {
		return s.namesEveryone() && r.appliesExactly(s) &&
			(len(s.Condition) == 0 || reflect.DeepEqual(s.Condition, condition))
	})
}

func (r Reads) appliesExactly(s statement) bool {
	return matchesExactly(s.Action, "s3:GetObject") && matchesExactly(s.Resource, r.resource)
}

// DependsOnClient reports whether a condition admits only some clients. Every client can satisfy aws:SecureTransport.
func (r Reads) DependsOnClient() bool {
	return r.hasRequestCondition(func(key string) bool { return !strings.EqualFold(key, "aws:SecureTransport") })
}

// DependsOnRequest reports whether the refusal of one unsigned request leaves open that another succeeds.
func (r Reads) DependsOnRequest() bool {
	return r.hasRequestCondition(func(string) bool { return true })
}

// hasRequestCondition ignores the object's tags, which are the same for every request.
func (r Reads) hasRequestCondition(isSelected func(key string) bool) bool {
	return slices.ContainsFunc(r.listConditionKeys(),
		func(key string) bool { return !isTagKey(key) && isSelected(key) })
}

// ListTagNames returns the object's tags that a condition names.
func (r Reads) ListTagNames() (names []string) {
	for _, key := range r.listConditionKeys() {
		if isTagKey(key) {
			_, name, _ := strings.Cut(key, "/")
			names = append(names, name)
		}
	}
	return names
}

func isTagKey(key string) bool {
	return strings.HasPrefix(strings.ToLower(key), "s3:existingobjecttag/")
}

func (r Reads) listConditionKeys() (keys []string) {
	for _, s := range slices.Concat(r.allows, r.denies) {
		for _, valuesByKey := range s.Condition {
			keys = slices.AppendSeq(keys, maps.Keys(valuesByKey))
		}
	}
	return keys
}

// IsNoWiderThan reports whether other, or the public ACL of its object, has each grant of r, and r has each of its
// denials. Conditions must be equal, and the caller compares the tags of ListTagNames. Both have only anonymous
// statements.
func (r Reads) IsNoWiderThan(other Reads, hasPublicACL bool) bool {
	isExtraAllow := func(s statement) bool { return !hasPublicACL && !other.allowsUnder(s.Condition) }
	isMissingDeny := func(expected statement) bool {
		return !slices.ContainsFunc(r.denies,
			func(s statement) bool { return reflect.DeepEqual(s.Condition, expected.Condition) })
	}
	return !slices.ContainsFunc(r.allows, isExtraAllow) && !slices.ContainsFunc(other.denies, isMissingDeny)
}

func (s *statement) namesEveryone() bool {
	principal := s.Principal
	if principalsByType, isMap := principal.(map[string]any); isMap {
		principal = principalsByType["AWS"]
	}
	principals, _ := principal.([]any)
	return principal == "*" || slices.Contains(principals, "*")
}
