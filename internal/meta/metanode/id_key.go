package metanode

import (
	"crypto/rand"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

// planIDKey returns the command that gives the cluster its model.IDKey, if that is due. The state
// machine is deterministic, so the leader draws the secret.
func (n *node) planIDKey() []indexcmd.Command {
	state := n.index.GetState()
	if state.Format < model.Format2 || !state.IDKey.IsZero() {
		return nil
	}
	secret := new([16]byte)
	rand.Read(secret[:])
	return []indexcmd.Command{{Maintenance: &indexcmd.Maintenance{SetIDSecret: secret}}}
}
