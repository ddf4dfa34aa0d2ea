package policy

import (
	"encoding/json"
	"slices"
	"strings"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/apierror"
)

// Caller is whoever has signed a request. The zero value is anonymous.
//
// A session of AssumeRole is its parent key in every principal, condition key and variable. The caller chooses the
// names of that session, so a policy that depended on them would let it gain a right or escape a Deny.
type Caller struct {
	// AccessKey has signed the request, or is the parent of the session that has. It may be a role.
	AccessKey *model.AccessKey
	// RolePolicy is the parsed policy of a role, and Subject the claim "sub" with which the role was assumed.
	RolePolicy *Policy
	Subject    string
	// SessionPolicy, unless nil, must also allow whatever the caller does.
	SessionPolicy *Policy
}

// GetUserID returns the value of aws:userid.
func (c *Caller) GetUserID() string {
	switch {
	case c.AccessKey == nil:
		return "anonymous"
	case c.AccessKey.Role != nil:
		return c.AccessKey.ID + ":" + c.Subject
	}
	return c.AccessKey.ID
}

// getValue returns "" if the caller has no value for kind.
func (c *Caller) getValue(kind keyKind) string {
	switch {
	case kind == keyUserID:
		return c.GetUserID()
	case c.AccessKey == nil:
		return ""
	case kind == keyPrincipalARN:
		return c.AccessKey.GetARN()
	case kind == keySubject:
		return c.Subject
	case kind == keyUserName && c.AccessKey.Role == nil:
		return c.AccessKey.ID
	}
	return ""
}

// principalSet is the Principal or NotPrincipal of a statement.
type principalSet struct {
	hasEveryone bool
	// hasAccount covers every signed request. As in AWS, an Allow for the account adds nothing to a key's rights.
	hasAccount   bool
	accessKeyIDs []string
	isNegated    bool
}

func (p *parser) parsePrincipals(data json.RawMessage, isDeny bool) (set principalSet, err error) {
	var names struct{ AWS oneOrMany[string] }
	if string(data) == `"*"` {
		names.AWS = []string{"*"}
	} else if decodeStrictly(data, &names) != nil || len(names.AWS) == 0 {
		return set, apierror.Unsupported(`a policy Principal other than "*" or {"AWS": ARNs}`)
	}
	p.policy.needsFormat6 = p.policy.needsFormat6 || !slices.Equal(names.AWS, []string{"*"})
	for _, name := range names.AWS {
		accessKeyID, isAccessKey := model.ParsePrincipalARN(name)
		switch {
		case name == "*":
			set.hasEveryone = true
		case isAccessKey:
			set.accessKeyIDs = append(set.accessKeyIDs, accessKeyID)
		case name == model.AccountID || name == model.AccountARN:
			set.hasAccount = isDeny
		case !isDeny && strings.HasPrefix(name, "arn:aws:iam::") && strings.HasSuffix(name, ":root"):
			// No request comes from another account. In a Deny, its name is more likely a mistake.
		default:
			return set, newMalformedError("the policy Principal %.200q must be *, %s, or the ARN of an access key or "+
				"a role, such as %s", name, model.AccountARN, (&model.AccessKey{ID: "ACCESS_KEY_ID"}).GetARN())
		}
	}
	return set, nil
}

func (s *principalSet) containsCaller(caller *Caller) bool {
	key := caller.AccessKey
	isNamed := s.hasEveryone || (key != nil && (s.hasAccount || slices.Contains(s.accessKeyIDs, key.ID)))
	return isNamed != s.isNegated
}
