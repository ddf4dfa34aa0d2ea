package indexcmd

import "photostore/internal/cluster/model"

// ErrIndexFull refuses a command while model.Settings.IndexFull is set.
var ErrIndexFull = model.Errorf(model.CodeDiskFull, "a metadata disk is nearly full: the index takes only deletes")

// NeedsIndexSpace reports whether c uploads data, which the index refuses while model.Settings.IndexFull is set,
// or adds attributes to an object, which only clients refuse. Removing all tags or public access counts as a delete.
func (c *Command) NeedsIndexSpace() bool {
	if update := c.UpdateObject; update != nil {
		return len(update.Tags) > 0 || (update.IsPublic != nil && *update.IsPublic)
	}
	return c.PutObject != nil || c.CreateUpload != nil || c.PutPart != nil || c.RewriteObject != nil ||
		(c.StageBlob != nil && c.StageBlob.Placement != nil)
}
