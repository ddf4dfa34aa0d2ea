package model

import (
	"crypto/rand"
	"slices"
	"strings"
)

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

var rightNames = map[Right]string{RightRead: "read", RightWrite: "write", RightOwner: "owner"}

// ListNames returns the sorted names of the rights in the set.
func (r Right) ListNames() (names []string) {
	for right, name := range rightNames {
		if r&right != 0 {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

func (r Right) String() string { return strings.Join(r.ListNames(), "+") }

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

	// The restrictions need Format2, because release 0.1.0 ignores them. A key with one has no RightOwner.

	// Prefixes, unless empty, limits Rights to the object keys that start with one of them.
	Prefixes []string `cbor:"6,keyasint,omitempty"`
	// DeniesDeletes removes from RightWrite the deletion of objects and versions, and overwrites that destroy one.
	DeniesDeletes bool `cbor:"7,keyasint,omitempty"`
	// DeniesDestruction removes from RightWrite whatever removes a version for good. It needs Format3.
	DeniesDestruction bool `cbor:"40,keyasint,omitempty"`

	// The remaining fields need Format6, and only they can change.

	// Role is nil for an ordinary key. PolicyVersion counts its changes.
	Role          *Role      `cbor:"970,keyasint,omitempty"`
	PolicyVersion uint64     `cbor:"971,keyasint,omitempty"`
	Limits        RateLimits `cbor:"972,keyasint,omitzero"`
}

// RateLimits bounds the use of an access key and its sessions through all gateways together. Zero means no limit.
type RateLimits struct {
	RequestsPerSecond int64 `cbor:"1,keyasint,omitempty"`
	// BytesPerSecond covers the bodies of requests and responses.
	BytesPerSecond int64 `cbor:"2,keyasint,omitempty"`
}

// SumPolicyVersions increases with every change of a policy that applies to key in bucket. Either may be nil.
func SumPolicyVersions(key *AccessKey, bucket *Bucket) (sum uint64) {
	if key != nil {
		sum = key.PolicyVersion
	}
	if bucket != nil {
		sum += bucket.PolicyVersion
	}
	return sum
}

// NewAccessKey returns a key with a random ID and secret, in the lengths that AWS uses.
func NewAccessKey(name string, rights map[string]Right) AccessKey {
	return AccessKey{ID: "PS" + rand.Text()[:18], Secret: (rand.Text() + rand.Text())[:40], Name: name, Rights: rights}
}

// HasObjectRight reports whether the key holds right on every object key that starts with prefix.
func (k *AccessKey) HasObjectRight(bucket, prefix string, right Right) bool {
	coversPrefix := func(allowed string) bool { return strings.HasPrefix(prefix, allowed) }
	return k.HasBucketRight(bucket, right) && (len(k.Prefixes) == 0 || slices.ContainsFunc(k.Prefixes, coversPrefix))
}

// HasBucketRight reports whether the key holds right on some or all of the named bucket.
func (k *AccessKey) HasBucketRight(bucket string, right Right) bool {
	return (k.Rights[bucket]|k.Rights[AllBuckets])&(right|RightOwner) != 0
}
