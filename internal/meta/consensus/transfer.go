package consensus

import (
	"photostore/internal/meta/consensus/replica"
)

// StartTransfer starts to move leadership to the member at address, if this member leads and that one can.
func (n *Node) StartTransfer(address string) {
	_, err := queryCore(n, func(core *replica.Core) (struct{}, error) {
		for _, member := range core.GetMembers() {
			if member.Address == address {
				return struct{}{}, core.TransferLeadership(member.Name)
			}
		}
		return struct{}{}, nil
	})
	if err != nil {
		n.config.Logger.Warn("cannot transfer leadership", "address", address, "error", err)
	}
}
