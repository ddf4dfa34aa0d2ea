package indexcmd

import "photostore/internal/cluster/model"

// The failures of IfAbsent and IfMatch. They are stored results, which a gateway recognizes by their messages.
var (
	ErrKeyExists   = model.Errorf(model.CodePreconditionFailed, "the key already exists")
	ErrETagDiffers = model.Errorf(model.CodePreconditionFailed, "the object's entity tag does not match If-Match")
)

// CheckVersion evaluates IfMatch, IfAbsent and IfVersion against a key's current object.
// version is zero if there is none.
func (c Condition) CheckVersion(version model.VersionID, etag string) error {
	switch {
	case version == 0 && (c.IfMatch != "" || c.IfVersion != 0):
		return model.Errorf(model.CodeNoSuchKey, "the key does not exist")
	case version == 0:
		return nil
	case c.IfAbsent:
		return ErrKeyExists
	case c.IfMatch != "" && c.IfMatch != "*" && c.IfMatch != etag:
		return ErrETagDiffers
	case c.IfVersion != 0 && c.IfVersion != version:
		return model.Errorf(model.CodePreconditionFailed, "the object was replaced during the request")
	}
	return nil
}
