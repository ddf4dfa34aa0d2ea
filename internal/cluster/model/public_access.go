package model

import "bytes"

// BucketOwnerEnforced is the DocumentOwnership that turns ACLs off. The other two values change
// nothing, because one account owns every bucket and object.
const BucketOwnerEnforced = "BucketOwnerEnforced"

// The checks of this file run twice: in the gateway, which refuses a request before it reads the
// body, and in the state machine, because the bucket's settings may change while the body arrives.

// CheckACLsEnabled returns an error if the bucket's object ownership turns ACLs off.
func (b *Bucket) CheckACLsEnabled() error {
	if string(b.Documents[DocumentOwnership]) != BucketOwnerEnforced {
		return nil
	}
	return Errorf(CodeACLNotSupported,
		"the bucket %q has no ACLs, because its object ownership is %s", b.Name, BucketOwnerEnforced)
}

// CheckNewACL refuses a public ACL, of the bucket or an object, that the bucket's settings forbid.
func (b *Bucket) CheckNewACL(isPublic bool) error {
	if !isPublic {
		return nil
	}
	if err := b.CheckACLsEnabled(); err != nil {
		return err
	}
	return b.checkNotBlocked("BlockPublicAcls")
}

// CheckNewDocument refuses a document that conflicts with the bucket's other settings.
func (b *Bucket) CheckNewDocument(kind DocumentKind, document []byte) error {
	switch {
	case kind == DocumentACL:
		// Only a public bucket has an ACL document.
		return b.CheckNewACL(len(document) > 0)
	case kind == DocumentOwnership && string(document) == BucketOwnerEnforced && b.Documents[DocumentACL] != nil:
		return Errorf(CodeACLConflictsWithOwnership, "%s needs the bucket ACL private", BucketOwnerEnforced)
	}
	return nil
}

// CheckNewPublicPolicy refuses a policy that grants anything to everyone, if the bucket's settings forbid that.
func (b *Bucket) CheckNewPublicPolicy() error { return b.checkNotBlocked("BlockPublicPolicy") }

// IgnoresACLs reports whether the public ACLs of the bucket and of its objects grant nothing.
func (b *Bucket) IgnoresACLs() bool {
	return string(b.Documents[DocumentOwnership]) == BucketOwnerEnforced || b.hasBlockSetting("IgnorePublicAcls")
}

// hasBlockSetting relies on DocumentPublicAccessBlock being stored as encoding/xml writes it.
func (b *Bucket) hasBlockSetting(setting string) bool {
	return bytes.Contains(b.Documents[DocumentPublicAccessBlock], []byte("<"+setting+">true<"))
}

func (b *Bucket) checkNotBlocked(setting string) error {
	if b.hasBlockSetting(setting) {
		return Errorf(CodeAccessDenied, "the bucket %q has %s set", b.Name, setting)
	}
	return nil
}
