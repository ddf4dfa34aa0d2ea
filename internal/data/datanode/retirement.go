package datanode

import "photostore/internal/cluster/wire"

// addErasure completes a report that describes the disk, the logs and the cache. It performs no I/O.
func (n *node) addErasure(report *wire.NodeReport) {
	if n.reconciler.IsRetired() {
		report.ErasureObstacle = n.findErasureObstacle(report)
	}
	report.IsErased = report.IsErased && !report.NeedsErasure && report.ErasureObstacle == ""
}

func (n *node) findErasureObstacle(report *wire.NodeReport) string {
	switch foreignErr := n.logDirectory.CheckNoForeignFiles(); {
	case report.DiskError != "":
		return report.DiskError
	case report.UploadLog != nil && report.UploadLog.Error != "" && n.logDirectory.Path != "":
		return "its upload log has failed: " + report.UploadLog.Error
	case report.Tail.Error+report.Tail.LogDirectoryError != "":
		return "its part of the recovery log has failed: " + report.Tail.Error + report.Tail.LogDirectoryError
	case foreignErr != nil:
		return foreignErr.Error()
	case n.formerLogErr != nil:
		return n.formerLogErr.Error()
	case report.Flash != nil && report.Flash.Error != "":
		return "its flash cache has failed: " + report.Flash.Error
	case !n.isFormerFlashErased.Load():
		return "a former --flash-dir is not erased"
	}
	return ""
}
