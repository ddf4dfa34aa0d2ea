package commit

import "photostore/internal/cluster/wire"

// ObserveAnnouncement records the address of a data node whose heartbeats no leader answers.
//
// A data node that knows of a later group sends this member no heartbeat that it accepts. The search must still find
// that node, whose frames then fence the member.
func (c *Core) ObserveAnnouncement(announcement *wire.DiskAnnouncement) {
	if announcement.Cluster != c.config.Index.GetState().Cluster {
		return
	}
	c.runLocked(func() {
		report := c.reports[announcement.Disk]
		report.address = announcement.Address
		c.reports[announcement.Disk] = report
	})
}
