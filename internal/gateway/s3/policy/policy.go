// Package policy decides whether a request is allowed. Authorize is the only place that does: it combines the rights
// of an access key, the policies of a role, a session and a bucket, and public ACLs. It does no I/O.
//
// A policy that says anything which Authorize would not enforce is refused when it is parsed.
package policy

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/apierror"
	"photostore/internal/gateway/s3/jsondoc"
)

// MaxSize is the largest policy in bytes, as in S3.
const MaxSize = 20 << 10

const (
	arnPrefix      = "arn:aws:s3:::"
	currentVersion = "2012-10-17"
	// formerVersion takes ${ for text, so it is refused with a variable.
	formerVersion = "2008-10-17"
)

// Policy is a parsed policy. It is immutable. A nil Policy has no statements.
type Policy struct {
	statements   []statement
	needsFormat6 bool
}

type statement struct {
	isDeny bool
	// isPublic means that anybody may be able to use the statement's grant.
	isPublic   bool
	principals principalSet
	actions    actionSet
	// resources lack arnPrefix.
	resources        []template
	negatesResources bool
	conditions       []condition
}

type statementDocument struct {
	Sid                     string
	Effect                  string
	Principal, NotPrincipal json.RawMessage
	Action, NotAction       oneOrMany[string]
	Resource, NotResource   oneOrMany[string]
	Condition               map[string]json.RawMessage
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

func newMalformedError(format string, arguments ...any) error {
	return model.Errorf(apierror.MalformedPolicy, format, arguments...)
}

type parser struct {
	// bucket is empty for the policy of a role or a session.
	bucket           string
	forbidsVariables bool
	policy           Policy
}

// ParseBucketPolicy validates the policy of the named bucket.
func ParseBucketPolicy(data []byte, bucket string) (*Policy, error) {
	return (&parser{bucket: bucket}).parseDocument(data)
}

// ParseIdentityPolicy validates the policy of a role or a session, which names no principal.
func ParseIdentityPolicy(data []byte) (*Policy, error) { return new(parser).parseDocument(data) }

func (p *parser) parseDocument(data []byte) (*Policy, error) {
	var document struct {
		Version, ID string
		Statement   oneOrMany[statementDocument]
	}
	if err := jsondoc.Validate(data); err != nil {
		return nil, newMalformedError("the policy is not valid: %s", err)
	}
	if err := decodeStrictly(data, &document); err != nil {
		return nil, newMalformedError("the policy is not valid: %.200s", err)
	}
	if len(document.Statement) == 0 {
		return nil, newMalformedError("the policy has no Statement")
	}
	p.forbidsVariables = document.Version == formerVersion
	for index := range document.Statement {
		parsed, err := p.parseStatement(&document.Statement[index])
		if err != nil {
			return nil, err
		}
		p.policy.statements = append(p.policy.statements, parsed)
	}
	return &p.policy, nil
}

func (p *parser) parseStatement(source *statementDocument) (parsed statement, err error) {
	parsed.isDeny, parsed.negatesResources = source.Effect == "Deny", source.NotResource != nil
	actions := slices.Concat(source.Action, source.NotAction)
	resources := slices.Concat(source.Resource, source.NotResource)
	switch {
	case !parsed.isDeny && source.Effect != "Allow":
		return parsed, newMalformedError("a policy statement needs the Effect Allow or Deny, not %.64q", source.Effect)
	case len(actions) == 0 || (source.Action != nil && source.NotAction != nil):
		return parsed, newMalformedError("a policy statement needs either Action or NotAction")
	case len(resources) == 0 || (source.Resource != nil && source.NotResource != nil):
		return parsed, newMalformedError("a policy statement needs either Resource or NotResource")
	}
	p.policy.needsFormat6 = p.policy.needsFormat6 || parsed.isDeny || parsed.negatesResources || source.NotAction != nil
	if parsed.principals, err = p.parseStatementPrincipals(source, parsed.isDeny); err != nil {
		return parsed, err
	}
	if parsed.actions, err = p.parseActions(actions); err != nil {
		return parsed, err
	}
	if source.NotAction != nil {
		parsed.actions.invert()
	}
	for _, resource := range resources {
		pattern, err := p.parseResource(resource)
		if err != nil {
			return parsed, err
		}
		parsed.resources = append(parsed.resources, pattern)
	}
	if parsed.conditions, err = p.parseConditions(source.Condition); err != nil {
		return parsed, err
	}
	hidesTags := func(action Action) bool { return action.hasTrait(hidesExistingTags) }
	if action := parsed.actions.findAction(hidesTags); action != 0 && parsed.needsFacts(ExistingTags) {
		return parsed, apierror.Unsupported("a policy Condition on s3:ExistingObjectTag for the Action %s", action)
	}
	if p.bucket != "" && parsed.isDeny {
		return parsed, p.checkDenial(source, &parsed)
	}
	parsed.isPublic = p.bucket != "" && parsed.principals.hasEveryone &&
		!slices.ContainsFunc(parsed.conditions, func(c condition) bool { return c.excludesPublic() })
	return parsed, nil
}

func (p *parser) parseStatementPrincipals(source *statementDocument, isDeny bool) (principalSet, error) {
	hasPrincipal, isNegated := source.Principal != nil, source.NotPrincipal != nil
	switch {
	case p.bucket == "" && (hasPrincipal || isNegated):
		return principalSet{}, newMalformedError("the policy of a role or a session cannot have a Principal")
	case p.bucket == "":
		return principalSet{hasEveryone: true}, nil
	case hasPrincipal == isNegated:
		return principalSet{}, newMalformedError("a policy statement needs either Principal or NotPrincipal")
	case hasPrincipal:
		return p.parsePrincipals(source.Principal, isDeny)
	case !isDeny:
		return principalSet{}, newMalformedError("NotPrincipal needs the Effect Deny")
	}
	set, err := p.parsePrincipals(source.NotPrincipal, isDeny)
	// AWS requires the account beside an exempted user, and still denies the account's other users.
	set.isNegated, set.hasAccount = true, set.hasAccount && len(set.accessKeyIDs) == 0
	return set, err
}

func (p *parser) parseActions(patterns []string) (set actionSet, err error) {
	for _, pattern := range patterns {
		if !set.addMatches(pattern) {
			return set, apierror.Unsupported("the policy Action %.64q", pattern)
		}
		switch strings.ToLower(pattern) {
		case "s3:getobject", "s3:getobjectversion", "s3:listbucket", "s3:getbucketlocation":
		default:
			p.policy.needsFormat6 = true
		}
	}
	return set, nil
}

func (p *parser) parseResource(resource string) (template, error) {
	pattern, isARN := strings.CutPrefix(resource, arnPrefix)
	name, _, _ := strings.Cut(pattern, "/")
	switch {
	case p.bucket == "" && !isARN && resource != "*":
		return template{}, newMalformedError(
			"the policy Resource %.200q must be * or start with %s", resource, arnPrefix)
	case p.bucket != "" && (!isARN || !MatchPattern(name, p.bucket)):
		return template{}, newMalformedError("the policy Resource %.200q is not in %s%s", resource, arnPrefix, p.bucket)
	}
	return p.parseTemplate(pattern, true)
}

func (s *statement) needsFacts(facts Facts) bool {
	return slices.ContainsFunc(s.conditions, func(c condition) bool { return c.key.fact&facts != 0 })
}

// NeedsFormat6 reports whether release 0.5.0 would fail to parse the policy, and so ignore all of it.
func (p *Policy) NeedsFormat6() bool { return p.needsFormat6 }

// NeedsFacts reports whether a condition depends on any of facts.
func (p *Policy) NeedsFacts(facts Facts) bool {
	return p != nil && slices.ContainsFunc(p.statements, func(s statement) bool { return s.needsFacts(facts) })
}

// CountScans bounds the passes that one decision makes over a key or a value of the request. A pattern makes one for
// each text between two *, and one for each byte of a text that follows a * and contains a ?.
func (p *Policy) CountScans() (count int) {
	for _, counted := range p.statements {
		templates := slices.Clone(counted.resources)
		for _, condition := range counted.conditions {
			templates = append(templates, condition.templates...)
		}
		for _, pattern := range templates {
			count += pattern.countScans()
		}
	}
	return count
}

// IsPublic reports whether a bucket policy grants anything to everyone.
func (p *Policy) IsPublic() bool {
	return p != nil && slices.ContainsFunc(p.statements, func(s statement) bool { return s.isPublic })
}

// WithoutPublicGrants returns the policy that is in effect under RestrictPublicBuckets.
func (p *Policy) WithoutPublicGrants() *Policy {
	if p == nil {
		return nil
	}
	isPublic := func(s statement) bool { return s.isPublic }
	return &Policy{statements: slices.DeleteFunc(slices.Clone(p.statements), isPublic)}
}

// ListAccessKeyIDs returns the access keys and roles that the principals name.
func (p *Policy) ListAccessKeyIDs() (ids []string) {
	for index := range p.statements {
		ids = append(ids, p.statements[index].principals.accessKeyIDs...)
	}
	return ids
}
