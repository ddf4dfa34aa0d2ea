package migration

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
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

type policyStatement struct {
	Principal        any
	Effect           string
	Action, Resource oneOrMany[wildcardPattern]
	Condition        map[string]map[string]any
}

// dependsOnClient ignores aws:SecureTransport, which every client can satisfy.
func (s *policyStatement) dependsOnClient() bool {
	for _, valuesByKey := range s.Condition {
		for key := range valuesByKey {
			if !strings.EqualFold(key, "aws:SecureTransport") {
				return true
			}
		}
	}
	return false
}

// allowsAllReads reports whether the statement certainly lets every client read resource.
func (s *policyStatement) allowsAllReads(resource string) bool {
	principal := s.Principal
	if principalsByType, isMap := principal.(map[string]any); isMap {
		principal = principalsByType["AWS"]
	}
	principals, _ := principal.([]any)
	return s.Effect == "Allow" && len(s.Condition) == 0 && (principal == "*" || slices.Contains(principals, "*")) &&
		matchesExactly(s.Action, "s3:GetObject") && matchesExactly(s.Resource, resource)
}

// readPolicy returns no statement if the bucket has no policy.
func (r *Remote) readPolicy(ctx context.Context) ([]policyStatement, error) {
	output, err := r.client.GetBucketPolicy(ctx, &s3.GetBucketPolicyInput{Bucket: &r.bucket})
	if hasStatus(err, http.StatusNotFound) || hasStatus(err, http.StatusNotImplemented) {
		return nil, nil
	}
	var document struct{ Statement oneOrMany[policyStatement] }
	if err == nil {
		err = json.Unmarshal([]byte(aws.ToString(output.Policy)), &document)
	}
	if err != nil {
		return nil, fmt.Errorf("read the bucket policy of %s: %w", r.path, err)
	}
	return document.Statement, nil
}

// isPublicAtSource trusts an unsigned request from this host only if the source's policy treats all clients alike.
func (c *checker) isPublicAtSource(ctx context.Context, key string, hasPublicACL bool) (bool, error) {
	statements, err := c.readSourcePolicy()
	if err != nil {
		return false, err
	}
	resource := "arn:aws:s3:::" + c.Source.bucket + "/" + c.Source.prefix + key
	dependsOnPolicy := !hasPublicACL && len(statements) > 0
	isAllowed := hasPublicACL ||
		slices.ContainsFunc(statements, func(s policyStatement) bool { return s.allowsAllReads(resource) })
	for _, s := range statements {
		// In MinIO, s3:GetObjectVersion includes s3:GetObject.
		coversRead := mayMatch(s.Action, "s3:GetObject") || mayMatch(s.Action, "s3:GetObjectVersion")
		if isAllowed && s.Effect == "Allow" || !coversRead || !mayMatch(s.Resource, resource) {
			continue
		}
		if s.dependsOnClient() {
			return false, nil
		}
		dependsOnPolicy = true
	}
	if !dependsOnPolicy {
		return hasPublicACL, nil
	}
	return c.Source.isPubliclyReadable(ctx, key)
}
