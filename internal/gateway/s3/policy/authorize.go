package policy

import (
	"net/http"
	"net/netip"
	"time"

	"photostore/internal/cluster/model"
)

// Facts is a set of the parts of an Access that a caller of Authorize may not know yet.
type Facts uint8

// The facts.
const (
	// ObjectKey is Access.Key.
	ObjectKey Facts = 1 << iota
	// NewHeaders are those of Access.Header that describe the new object.
	NewHeaders
	NewTags
	ExistingTags
)

// Access is an action on an object or a bucket.
type Access struct {
	Action Action
	// Unknown makes the decision favourable: the access is refused only if no value of those facts could allow it.
	Unknown Facts
	// HasPublicACL means that the ACL public-read of the object, or for a listing of the bucket, is in effect.
	HasPublicACL bool
	Key          string
	// Prefix, Delimiter and MaxKeys belong to a listing.
	Prefix, Delimiter, MaxKeys string
	// Header has the headers, or the form fields, of a write.
	Header http.Header
	// NewTags are those that the access would store, and ExistingTags those of the version that it reads or changes.
	NewTags, ExistingTags []model.Pair
}

// Client describes where and when a request was sent.
type Client struct {
	// Address is zero if it is unknown.
	Address            netip.Addr
	IsSecure           bool
	Referer, UserAgent string
	Time               time.Time
}

// Request is all that a decision depends on.
type Request struct {
	Caller Caller
	Access
	Bucket string
	// BucketPolicy may be nil.
	BucketPolicy *Policy
	// IsVersioned means that the bucket has versioning enabled.
	IsVersioned bool
	// Client is read only if HasPolicy.
	Client Client
}

// HasPolicy reports whether any policy takes part in the decision.
func (r *Request) HasPolicy() bool {
	return r.BucketPolicy != nil || r.Caller.RolePolicy != nil || r.Caller.SessionPolicy != nil
}

// Decision is the result of Authorize.
type Decision uint8

// The decisions. Each refusal names its cause.
const (
	// NotGranted means that no right, statement or ACL grants the access.
	NotGranted Decision = iota
	// OutsideSession means that the session's policy does not grant it.
	OutsideSession
	// Restricted means that a restriction of the access key forbids it.
	Restricted
	// Denied means that a statement denies it.
	Denied
	// AllowedPublicly means that it is granted only as it is to everyone.
	AllowedPublicly
	Allowed
)

// IsAllowed reports whether the access may proceed.
func (d Decision) IsAllowed() bool { return d >= AllowedPublicly }

// Authorize decides in this order:
//
//  1. A restriction of the access key, or a Deny in any policy, refuses the access.
//  2. So does a session policy that does not allow it.
//  3. A right of the access key, an Allow in the policy of its role or of the bucket, or a public ACL allows it.
//
// As in AWS, whose root user has this exemption, no bucket policy locks the owner of all buckets out of that policy.
func Authorize(request *Request) Decision {
	action, key := request.Action, request.Caller.AccessKey
	if action == 0 || (key == nil && action.hasTrait(managesPolicy)) {
		return NotGranted
	}
	if key != nil && isRestricted(request) {
		return Restricted
	}
	granted := NotGranted
	if key != nil && hasRight(request) {
		granted = Allowed
	} else if request.HasPublicACL &&
		(action == GetObject || action == GetObjectVersion || action == ListBucket || action == HeadBucket) {
		granted = AllowedPublicly
	}
	if !request.HasPolicy() {
		return granted
	}

	bucketPolicy := request.BucketPolicy
	if action.hasTrait(precedesBucket) || (action.hasTrait(managesPolicy) && key.Rights[model.AllBuckets]&owner != 0) {
		bucketPolicy = nil
	}
	resource := request.Bucket
	if action.hasTrait(onObject) {
		resource += "/" + request.Key
	}
	byBucket := bucketPolicy.evaluateStatements(request, resource)
	byRole := request.Caller.RolePolicy.evaluateStatements(request, resource)
	bySession := request.Caller.SessionPolicy.evaluateStatements(request, resource)
	switch {
	case byBucket == Denied || byRole == Denied || bySession == Denied:
		return Denied
	case request.Caller.SessionPolicy != nil && bySession == NotGranted:
		return OutsideSession
	}
	return max(granted, byBucket, byRole)
}

// isRestricted also refuses an owner's actions, since a lifecycle rule or a policy would evade the restriction.
func isRestricted(request *Request) bool {
	action, key := request.Action, request.Caller.AccessKey
	isDestructive := action.hasTrait(destroys) || (action.hasTrait(destroysIfUnversioned) && !request.IsVersioned)
	needsOwner := specifications[action].rights == owner
	return (key.DeniesDeletes && (needsOwner || action.hasTrait(deletes))) ||
		(key.DeniesDestruction && (needsOwner || isDestructive))
}

func hasRight(request *Request) bool {
	action, key := request.Action, request.Caller.AccessKey
	switch rights := specifications[action].rights; {
	case action.hasTrait(onService):
		return key.Role == nil
	case action.hasTrait(ignoresPrefixes) || request.Unknown&ObjectKey != 0:
		return key.HasBucketRight(request.Bucket, rights)
	case action.hasTrait(lists):
		return key.HasObjectRight(request.Bucket, request.Prefix, rights)
	default:
		return key.HasObjectRight(request.Bucket, request.Key, rights)
	}
}

// evaluateStatements returns Denied, NotGranted or the strongest grant.
func (p *Policy) evaluateStatements(request *Request, resource string) Decision {
	decision := NotGranted
	if p == nil {
		return decision
	}
	for index := range p.statements {
		switch current := &p.statements[index]; {
		case !current.appliesTo(request, resource):
		case current.isDeny:
			return Denied
		case current.isPublic:
			decision = max(decision, AllowedPublicly)
		default:
			decision = Allowed
		}
	}
	return decision
}

// appliesTo assumes that whatever depends on an unknown fact holds in an Allow, and does not in a Deny.
func (s *statement) appliesTo(request *Request, resource string) bool {
	if !s.actions[request.Action] || !s.principals.containsCaller(&request.Caller) {
		return false
	}
	if request.Unknown&ObjectKey != 0 {
		if s.isDeny {
			return false
		}
	} else if !s.coversResource(&request.Caller, resource) {
		return false
	}
	for index := range s.conditions {
		if current := &s.conditions[index]; current.key.fact&request.Unknown != 0 {
			if s.isDeny {
				return false
			}
		} else if !current.holdsFor(request) {
			return false
		}
	}
	return true
}

func (s *statement) coversResource(caller *Caller, resource string) bool {
	for index := range s.resources {
		if s.resources[index].matchesText(caller, resource) {
			return !s.negatesResources
		}
	}
	return s.negatesResources
}
