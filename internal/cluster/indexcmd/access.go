package indexcmd

import "photostore/internal/cluster/model"

// UpdateAccessKey replaces the given settings of an access key. It needs model.Format6.
type UpdateAccessKey struct {
	ID string `cbor:"1,keyasint"`
	// Role is valid only for a key that already is a role.
	Role              *model.Role `cbor:"2,keyasint,omitempty"`
	RequestsPerSecond *int64      `cbor:"3,keyasint,omitempty"`
	BytesPerSecond    *int64      `cbor:"4,keyasint,omitempty"`
}

// ErrPolicyChanged is a stored result, which a gateway recognizes by its message.
var ErrPolicyChanged = model.Errorf(model.CodeUnavailable, "a policy changed during the request")

// GetAuthorizedBucket returns the bucket whose policy must allow the command when it is applied. It returns zero for
// the steps of a PUT before its last, which no client can observe, and for the commands of no existing bucket.
func (c *Command) GetAuthorizedBucket() model.BucketID {
	if target, hasKey := c.GetObjectKey(); hasKey {
		return target.Bucket
	}
	switch {
	case c.CreateUpload != nil && !c.CreateUpload.Upload.IsInternal:
		return c.CreateUpload.Bucket
	case c.PutPart != nil:
		return c.PutPart.Upload.Target.Bucket
	case c.AbortUpload != nil:
		return c.AbortUpload.Target.Bucket
	case c.UpdateBucket != nil:
		return c.UpdateBucket.Bucket
	case c.DeleteBucket != nil:
		return *c.DeleteBucket
	}
	return 0
}
