package session

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha512"
	"encoding/base32"
	"encoding/base64"
	"encoding/binary"
	"strings"
	"time"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/apierror"
)

const (
	tokenPrefix = "ps1."
	// maxTokenSize exceeds the size of every token that STS issues.
	maxTokenSize = 8 << 10

	// One HMAC-SHA-512 yields the three parts. Those that are public reveal nothing about the secret.
	tagSize, idSize, secretSize = 16, 10, 30
)

// Claims describes a session.
type Claims struct {
	ParentID string `cbor:"1,keyasint"`
	// ExpiresAt is in seconds since the Unix epoch.
	ExpiresAt int64 `cbor:"2,keyasint"`
	// RoleName and SessionName only label the session.
	RoleName    string `cbor:"3,keyasint"`
	SessionName string `cbor:"4,keyasint"`
	// Subject is the claim "sub" of the web identity, if the parent is a role.
	Subject string `cbor:"5,keyasint,omitempty"`
	// Policy, unless empty, is the JSON document that narrows the parent's rights.
	Policy string `cbor:"6,keyasint,omitempty"`
	// Nonce makes the credentials of each session different.
	Nonce [8]byte `cbor:"7,keyasint"`
}

// GetARN returns the name of the session in the answers of STS.
func (c *Claims) GetARN() string {
	return "arn:aws:sts::" + model.AccountID + ":assumed-role/" + c.RoleName + "/" + c.SessionName
}

// Credentials are what a client needs to sign the requests of a session.
type Credentials struct{ AccessKeyID, Secret, Token string }

// IssueCredentials sets the ParentID and the Nonce of claims.
func IssueCredentials(parent *model.AccessKey, claims *Claims) Credentials {
	claims.ParentID = parent.ID
	rand.Read(claims.Nonce[:])
	payload := codec.Marshal(claims)
	tag, credentials := deriveCredentials(parent, payload)
	credentials.Token = tokenPrefix + base64.RawURLEncoding.EncodeToString(append(payload, tag...))
	return credentials
}

// deriveCredentials covers parent.CreatedAt, so that importing a revoked key again revives no session.
func deriveCredentials(parent *model.AccessKey, payload []byte) (tag []byte, _ Credentials) {
	mac := hmac.New(sha512.New, []byte("session-token-v1:"+parent.Secret))
	mac.Write(binary.BigEndian.AppendUint64(nil, uint64(parent.CreatedAt)))
	mac.Write(payload)
	sum := mac.Sum(nil)
	return sum[:tagSize], Credentials{
		AccessKeyID: "PSTS" + base32.StdEncoding.EncodeToString(sum[tagSize:][:idSize]),
		Secret:      base64.RawURLEncoding.EncodeToString(sum[tagSize+idSize:][:secretSize]),
	}
}

// Token is a parsed token. Its claims prove nothing until Verify has accepted it.
type Token struct {
	Claims
	payload, tag []byte
}

var errInvalidToken = model.Errorf(apierror.InvalidToken,
	"the session token is malformed, or was not issued with this access key ID")

// ParseToken returns nil for text that does not begin like a token. A client with a permanent key may send one that
// is left over from another store.
func ParseToken(text string) (*Token, error) {
	encoded, isToken := strings.CutPrefix(text, tokenPrefix)
	if !isToken {
		return nil, nil
	}
	if len(encoded) > maxTokenSize {
		return nil, errInvalidToken
	}
	data, err := base64.RawURLEncoding.Strict().DecodeString(encoded)
	if err != nil || len(data) < tagSize {
		return nil, errInvalidToken
	}
	token := &Token{payload: data[:len(data)-tagSize], tag: data[len(data)-tagSize:]}
	if codec.Unmarshal(token.payload, &token.Claims) != nil || token.ParentID == "" {
		return nil, errInvalidToken
	}
	return token, nil
}

// Verify returns the secret of the session with the given access key ID. parent is the key that ParentID names.
func (t *Token) Verify(parent *model.AccessKey, accessKeyID string, now time.Time) (secret string, err error) {
	tag, credentials := deriveCredentials(parent, t.payload)
	if !hmac.Equal(tag, t.tag) || credentials.AccessKeyID != accessKeyID {
		return "", errInvalidToken
	}
	if expiresAt := time.Unix(t.ExpiresAt, 0); !now.Before(expiresAt) {
		return "", model.Errorf(apierror.ExpiredToken,
			"the session token expired at %s", expiresAt.UTC().Format(time.RFC3339))
	}
	return credentials.Secret, nil
}
