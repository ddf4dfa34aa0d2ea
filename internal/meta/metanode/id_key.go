package metanode

import (
	"crypto/rand"

	"photostore/internal/cluster/indexcmd"
)

// planIDKey returns the command that gives the cluster its model.IDKey, if that is due. The state
// machine is deterministic, so the leader draws the secret.
func (n *node) planIDKey() []indexcmd.Command {
	if state := n.index.GetState(); !state.IDKey.IsZero() {
		return nil
	}
	secret := new([16]byte)
	rand.Read(secret[:])
	return []indexcmd.Command{{Maintenance: &indexcmd.Maintenance{SetIDSecret: secret}}}
}
