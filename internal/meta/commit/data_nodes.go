package commit

import (
	"slices"

	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
)

// diskReport is a data node's statement about itself. It arrives even while the node cannot register.
type diskReport struct {
	address string
	tail    statusapi.Tail
	// term is the one in which this member has found the disk's witness in its log.
	term uint64
}

// ObserveHeartbeat returns an error unless this member leads, and its log holds the data node's witness.
func (c *Core) ObserveHeartbeat(request *wire.HeartbeatRequest) error {
	status := c.config.Member.GetStatus()
	if !status.IsLeader {
		return errNotLeader
	}
	if err := c.config.Member.CheckWitness(request.Witness); err != nil {
		return err
	}
	report := diskReport{address: request.Registration.Address, term: status.Term}
	if request.Report.Tail != nil {
		report.tail = *request.Report.Tail
	}
	if request.Cluster == 0 || request.Cluster == c.config.Index.GetState().Cluster {
		c.runLocked(func() { c.reports[request.Registration.Disk] = report })
	}
	return nil
}

// DrawFirstEpoch returns indexcmd.SetLogNodes.FirstEpoch for nodes that have sent heartbeats to this leader. It is
// zero if one of them has a frame of this lineage or of a later one, which only a search can compare with the log.
func (c *Core) DrawFirstEpoch() (epoch recoverylog.Epoch) {
	c.runLocked(func() {
		var highest recoverylog.Epoch
		for _, report := range c.reports {
			if lineage := report.tail.Lineage; lineage != nil && *lineage >= c.config.Index.GetState().Lineage {
				return
			}
			highest = max(highest, report.tail.PromisedEpoch)
		}
		epoch = drawEpoch(highest, c.config.ReadClock(), c.config.Random)
	})
	return epoch
}

// locateNode does not rely on the placement map alone, which a cold start cannot update.
func (c *Core) locateNode(node recoverylog.Node) []string {
	addresses := []string{node.Address}
	if registered := c.config.Index.GetMap().FindNodeByDisk(node.Disk); registered != nil {
		addresses[0] = registered.Address
	}
	if reported := c.reports[node.Disk].address; reported != "" && reported != addresses[0] {
		addresses = append(addresses, reported)
	}
	return addresses
}

func (c *Core) listDataAddresses() (addresses []string) {
	for node := range c.config.Index.GetMap().Nodes() {
		addresses = append(addresses, node.Address)
	}
	for _, report := range c.reports {
		addresses = append(addresses, report.address)
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

// isLost reports whether the log may go on without the node, although the others are no write quorum.
//
// A tail file that was replaced never answers a seal again. A node that is only dead may, so the log leaves it only
// for a new set, and only while the cluster has the nodes with which it must take writes (promise P6). A rollback to
// before that change then goes unnoticed if the dead nodes return, and answer before any other. So the
// repair delay remains only where too few nodes are up to rule that out (notices.go).
func (c *Core) isLost(node recoverylog.Node) bool {
	placementMap := c.config.Index.GetMap()
	registered, report := placementMap.FindNodeByDisk(node.Disk), c.reports[node.Disk]
	hasOtherTail := report.term == c.status.Term && report.tail.ID != 0 && report.tail.ID != node.Tail
	if registered == nil || !hasJoined(registered) || hasOtherTail {
		return true
	}
	upCount := 0
	for other := range placementMap.Nodes() {
		if hasJoined(other) && !other.Health.IsDown {
			upCount++
		}
	}
	isChanging := c.getLogNodes().ChangedAt > c.GetStoredIndex()
	return registered.Health.IsDead && isChanging && upCount >= placementMap.GetReplicaCount()
}

func (c *Core) isDown(node recoverylog.Node) bool {
	registered := c.config.Index.GetMap().FindNodeByDisk(node.Disk)
	return registered == nil || registered.Health.IsDown
}

func hasJoined(node *ring.Node) bool {
	return node.State == ring.NodeActive || node.State == ring.NodeRetiring
}
