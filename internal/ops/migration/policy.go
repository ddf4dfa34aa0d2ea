package migration

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"photostore/internal/ops/remotepolicy"
)

func (r *Remote) readPolicy(ctx context.Context) (remotepolicy.Policy, error) {
	policy, err := remotepolicy.Read(ctx, r.client, r.bucket)
	if err != nil {
		return policy, fmt.Errorf("read the bucket policy of %s: %w", r.path, err)
	}
	return policy, nil
}

// isPublicAtSource trusts an unsigned request from this host only if the source's policy treats all clients alike.
func (c *checker) isPublicAtSource(ctx context.Context, key string, hasPublicACL bool) (bool, error) {
	policy, err := c.readSourcePolicy()
	if err != nil {
		return false, err
	}
	reads := policy.SelectReads(c.Source.bucket, c.Source.prefix+key)
	if hasPublicACL || reads.AllowsEveryone() {
		reads = reads.OmitAllows()
	}
	switch {
	case reads.DependsOnClient():
		return false, nil
	case policy.IsEmpty() || hasPublicACL && reads.IsEmpty():
		return hasPublicACL, nil
	}
	return c.Source.isPubliclyReadable(ctx, key)
}

// comparePolicies is compareACLs for the reads that the target's bucket policy grants without a signature.
func (c *checker) comparePolicies(ctx context.Context, key string) (reason string, err error) {
	targetPolicy, err := c.readTargetPolicy()
	targetReads := targetPolicy.SelectReads(c.Target.bucket, c.Target.prefix+key).SelectAnonymous()
	if err != nil || !targetReads.MayAllow() {
		return "", err
	}
	isReadable, err := c.Target.isPubliclyReadable(ctx, key)
	if err != nil || !isReadable && !targetReads.DependsOnRequest() {
		return "", err
	}
	sourceGrants, err := c.Source.readGroupGrants(ctx, key)
	if err != nil {
		return "", err
	}
	hasPublicACL := slices.Contains(sourceGrants, publicGrant)
	if isPublic, err := c.isPublicAtSource(ctx, key, hasPublicACL); isPublic || err != nil {
		return "", err
	}
	// Both stores may serve the same part of the clients.
	sourcePolicy, _ := c.readSourcePolicy() // isPublicAtSource has returned its error.
	sourceReads := sourcePolicy.SelectReads(c.Source.bucket, c.Source.prefix+key).SelectAnonymous()
	isCovered := sourceReads.DependsOnRequest() && targetReads.IsNoWiderThan(sourceReads, hasPublicACL)
	if isCovered && isReadable {
		isCovered, err = c.Source.isPubliclyReadable(ctx, key)
	}
	if err != nil {
		return "", err
	} else if !isCovered {
		return "the target's bucket policy grants reads without a signature that the source does not", nil
	}
	return c.compareTags(ctx, key, slices.Concat(sourceReads.ListTagNames(), targetReads.ListTagNames()))
}

// compareTags takes the names on which the policies depend. Equal conditions decide alike only for equal tags.
func (c *checker) compareTags(ctx context.Context, key string, names []string) (reason string, err error) {
	if len(names) == 0 {
		return "", nil
	}
	sourceTags, sourceErr := c.Source.readTags(ctx, key, names)
	targetTags, targetErr := c.Target.readTags(ctx, key, names)
	if err := cmp.Or(sourceErr, targetErr); err != nil || maps.Equal(sourceTags, targetTags) {
		return "", err
	}
	return fmt.Sprintf("the bucket policy decides on reads without a signature by tags, which are %q at the source "+
		"and %q at the target", sourceTags, targetTags), nil
}

// readTags returns the tags of key that have one of names, in any case.
func (r *Remote) readTags(ctx context.Context, key string, names []string) (map[string]string, error) {
	input := &s3.GetObjectTaggingInput{Bucket: &r.bucket, Key: new(r.prefix + key)}
	output, err := r.client.GetObjectTagging(ctx, input)
	if hasStatus(err, http.StatusNotFound) {
		return nil, errChanged
	} else if err != nil {
		return nil, fmt.Errorf("read the tags of %q of %s: %w", key, r.path, err)
	}
	tags := map[string]string{}
	for _, tag := range output.TagSet {
		name := aws.ToString(tag.Key)
		if slices.ContainsFunc(names, func(selected string) bool { return strings.EqualFold(selected, name) }) {
			tags[name] = aws.ToString(tag.Value)
		}
	}
	return tags, nil
}
