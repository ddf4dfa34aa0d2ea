package migration

import (
	"context"
	"fmt"
	"slices"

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
	if isCovered || err != nil {
		return "", err
	}
	return "the target's bucket policy grants reads without a signature that the source does not", nil
}
