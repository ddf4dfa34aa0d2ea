package model

import "crypto/rand"

// Right is a set of permissions on a bucket. The values are stored.
type Right uint8

// The rights.
const (
	// RightRead permits reading and listing objects.
	RightRead Right = 1 << iota
	// RightWrite permits writing and deleting objects.
	RightWrite
	// RightOwner permits everything, including creating, configuring and deleting the bucket.
	RightOwner
)

// AllBuckets is the name under which an access key holds rights on every bucket.
const AllBuckets = "*"

// AccessKey is an S3 credential. An AccessKey that came from the index is immutable.
type AccessKey struct {
	ID     string `cbor:"1,keyasint"`
	Secret string `cbor:"2,keyasint,omitempty"`
	Name   string `cbor:"3,keyasint,omitempty"`
	// CreatedAt is assigned at commit, in milliseconds since the Unix epoch.
	CreatedAt int64 `cbor:"4,keyasint,omitempty"`
	// Rights is keyed by bucket name or AllBuckets.
	Rights map[string]Right `cbor:"5,keyasint,omitempty"`
}

// NewAccessKey returns a key with a random ID and secret, in the lengths that AWS uses.
func NewAccessKey(name string, rights map[string]Right) AccessKey {
	return AccessKey{ID: "PS" + rand.Text()[:18], Secret: (rand.Text() + rand.Text())[:40], Name: name, Rights: rights}
}

// HasRight reports whether the key holds right on the named bucket.
func (k *AccessKey) HasRight(bucket string, right Right) bool {
	return (k.Rights[bucket]|k.Rights[AllBuckets])&(right|RightOwner) != 0
}
