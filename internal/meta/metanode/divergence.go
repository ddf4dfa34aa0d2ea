package metanode

import "photostore/internal/cluster/model"

// checkIndexesAgree refuses a request while the members' indexes are known to differ. Several members can diverge
// in the same way, through a snapshot or a common defect, so a majority does not show which index is right.
func (n *node) checkIndexesAgree() error {
	name := n.group.GetStatus().OutvotedMember
	if name == "" {
		return nil
	}
	return model.Errorf(model.CodeUnavailable, "the index of metadata node %[1]s differs from the majority's, "+
		"and either may be wrong; run 'photostore member remove %[1]s' to keep the majority's, "+
		"or restore a backup of %[1]s", name)
}
