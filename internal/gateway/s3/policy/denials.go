package policy

import (
	"slices"
	"strings"
)

// checkDenial refuses a Deny of a bucket policy that no request can meet, as S3 does, because its author would take
// the bucket for protected. Such an Allow only grants nothing, and release 0.4.0 has stored some.
func (p *parser) checkDenial(source *statementDocument, denial *statement) error {
	for _, pattern := range source.Action {
		var named actionSet
		named.addMatches(pattern)
		if named.findAction(func(action Action) bool { return p.canCoverResource(source, action) }) == 0 {
			return newMalformedError("the policy Action %.64q applies to no Resource of its Deny; "+
				"the bucket is %s%s, and its objects are %[2]s%[3]s/*", pattern, arnPrefix, p.bucket)
		}
	}
	canApply := func(action Action) bool {
		return p.canCoverResource(source, action) &&
			!slices.ContainsFunc(denial.conditions, func(c condition) bool { return c.alwaysFailsFor(action) })
	}
	if denial.actions.findAction(canApply) == 0 {
		return newMalformedError("a Deny of the policy would never apply, " +
			"because no request for its actions and resources has the keys of its Condition")
	}
	return nil
}

// canCoverResource relies on parseResource, which has matched the first element of each resource with the bucket.
func (p *parser) canCoverResource(source *statementDocument, action Action) bool {
	canMatch := func(resource string) bool {
		if action.hasTrait(onObject) {
			return strings.ContainsAny(resource, "/*")
		}
		return !strings.Contains(resource, "/")
	}
	return !action.hasTrait(precedesBucket) &&
		(source.Resource == nil || slices.ContainsFunc(source.Resource, canMatch))
}

// alwaysFailsFor reports whether the condition needs a key that no access with action has.
func (c *condition) alwaysFailsFor(action Action) bool {
	switch kind := c.key.kind; {
	case c.holdsIfAbsent || c.isNullCheck:
		return false
	case kind == keyPrefix || kind == keyDelimiter || kind == keyMaxKeys:
		return !action.hasTrait(lists)
	case kind == keyExistingTag:
		return !action.hasTrait(onObject)
	case kind == keyCopySource || kind == keyMetadataDirective || c.key.fact&(NewHeaders|NewTags) != 0:
		return !setsAttributes(action)
	}
	return false
}

func setsAttributes(action Action) bool {
	return slices.Contains([]Action{
		PutObject, PutBucketACL, PutObjectACL, PutObjectVersionACL, PutObjectTagging, PutObjectVersionTagging,
		PutObjectRetention, PutObjectLegalHold,
	}, action)
}
