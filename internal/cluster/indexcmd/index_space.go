package indexcmd

import "photostore/internal/cluster/model"

// ErrIndexFull refuses a command while model.Settings.IndexFull is set.
var ErrIndexFull = model.Errorf(model.CodeDiskFull, "a metadata disk is nearly full: the index takes only deletes")

// NeedsIndexSpace reports whether c uploads data, which the index refuses while model.Settings.IndexFull is set.
func (c *Command) NeedsIndexSpace() bool {
	return c.PutObject != nil || c.CreateUpload != nil || c.PutPart != nil ||
		(c.StageBlob != nil && c.StageBlob.Placement != nil)
}
