package model

import (
	"strings"
	"time"
)

const (
	// AccountID is the one account in the form that an ARN needs.
	AccountID = "000000000000"
	// AccountARN names that account as a principal.
	AccountARN = iamPrefix + "root"
	iamPrefix  = "arn:aws:iam::" + AccountID + ":"
	// RoleIDPrefix and a role's name form its AccessKey.ID. The ID of no other access key contains a slash.
	RoleIDPrefix = "role/"
)

// The bounds and the default of a session's lifetime, as in AWS.
const (
	MinSessionDuration     = 15 * time.Minute
	DefaultSessionDuration = time.Hour
	MaxSessionDuration     = 12 * time.Hour
)

// Role makes an AccessKey the parent of the sessions that AssumeRoleWithWebIdentity issues. Such a key has no
// rights of its own, and nobody is told its secret.
type Role struct {
	// Issuer and Audience are the claims "iss" and "aud" that an OpenID Connect token must have.
	Issuer   string `cbor:"1,keyasint"`
	Audience string `cbor:"2,keyasint"`
	// Policy is the JSON document that grants the role's rights.
	Policy      string        `cbor:"3,keyasint"`
	MaxDuration time.Duration `cbor:"4,keyasint"`
}

// GetARN returns the name of the access key or the role in a policy.
func (k *AccessKey) GetARN() string {
	if strings.HasPrefix(k.ID, RoleIDPrefix) {
		return iamPrefix + k.ID
	}
	return iamPrefix + "user/" + k.ID
}

// ParsePrincipalARN is the inverse of AccessKey.GetARN.
func ParsePrincipalARN(arn string) (accessKeyID string, isValid bool) {
	accessKeyID = strings.TrimPrefix(strings.TrimPrefix(arn, iamPrefix), "user/")
	return accessKeyID, accessKeyID != "" && (&AccessKey{ID: accessKeyID}).GetARN() == arn
}
