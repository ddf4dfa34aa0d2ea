package simulation

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/wire"
)

// runRestore runs 'restore --accept-loss' with a backup that predates joins and retirements, and in some seeds
// also writes and deletes. The operator turns collection on as early as it can.
func (s *simulation) runRestore() {
	s.partitionCount, s.dataNodeCount = 8, s.replicaCount+s.random.IntN(2)
	s.formCluster()
	s.waitUntil(s.checkSettled)
	const lastKey = 30
	s.putObjects(0, lastKey)
	// The backup holds a low cap in most seeds, so that copying after the restore takes time.
	s.setBackgroundCap(drawElement[int64](&s.scheduler, 0, 1<<10, 32<<10))
	backup, err := s.waitForLeader().createSnapshot()
	requireSuccess(err, "take a backup")
	backedUpBlobs := s.findLeader().listLiveBlobs()
	s.setBackgroundCap(0)

	oldNodes := slices.Clone(s.dataNodes)
	for range 2 {
		for range 2 + s.random.IntN(2) {
			s.addDataNode()
		}
		s.runUntil(s.now + time.Second)
		s.waitUntil(s.checkSettled)
	}
	retiredNodes := oldNodes[s.random.IntN(2):]
	s.retireNodes(retiredNodes)
	hasLaterDeletes := s.drawChance(0.3)
	if hasLaterDeletes {
		s.runLoad(2 * time.Second)
	}
	s.waitUntil(s.checkSettled)
	s.runUntil(s.now + s.drawDuration(0, 3*s.settings.GCGrace))

	s.protectLiveBlobs()
	s.oracle.isHistoryAbandoned = true
	maps.DeleteFunc(s.oracle.protectedBlobs, func(id model.BlobID, _ bool) bool {
		return !slices.Contains(backedUpBlobs, id)
	})
	s.restoreBackup(backup)
	s.runUntil(s.now + s.drawDuration(0, 3*time.Second))
	if s.drawChance(0.7) {
		s.retireNodes(retiredNodes)
	}
	s.runTransientFaults(s.enableCollection)
	for end := s.now + 2*faultPeriod; s.now < end; s.runUntil(s.now + pollInterval) {
		s.enableCollection()
		s.checkAcknowledgedKey(formatKey(s.random.IntN(lastKey + 1)))
	}
	s.setBackgroundCap(0)
	s.waitAtMost(repairTimeout, s.checkRepair)
	// An object whose blobs were collected after the backup keeps collection off until it is deleted.
	s.waitUntil(func() error {
		s.enableCollection()
		if !hasLaterDeletes && !s.waitForLeader().index.GetSettings().CollectionEnabled {
			return errors.New("collection cannot be turned on")
		}
		return nil
	})
	s.runUntil(s.now + 3*s.settings.GCGrace)
	s.waitUntil(s.checkProtectedBlobsAreReadable)
}

func (s *simulation) setBackgroundCap(bytesPerSecond int64) {
	s.waitUntil(func() error {
		return s.commitAsOperator(indexcmd.Command{
			UpdateSettings: &indexcmd.UpdateSettings{BackgroundBytesPerSecond: &bytesPerSecond},
		})
	})
}

func (s *simulation) retireNodes(nodes []*dataNode) {
	s.recordFault("retire %d data nodes", len(nodes))
	s.waitUntil(func() error {
		var ids []model.NodeID
		for _, node := range nodes {
			record := s.waitForLeader().index.GetMap().FindNodeByName(node.name)
			if record == nil {
				return fmt.Errorf("%s is not registered", node.name)
			}
			ids = append(ids, record.ID)
		}
		return s.commitAsOperator(indexcmd.Command{MapChange: &ring.Change{Retire: ids}})
	})
}

// restoreBackup starts every member on an empty disk, and creates the group as package consensus does.
func (s *simulation) restoreBackup(backup snapshot) {
	s.recordFault("restore the backup of log index %d", backup.record.Applied.Index)
	var reports []wire.MemberReport
	for _, node := range s.metaNodes {
		s.stopMetaNode(node, false)
		node.disk = vfs.NewCrashableMem()
		s.startMetaNode(node)
		reports = append(reports, node.running.core.GetReport())
	}
	first := s.metaNodes[0].running
	first.stageFiles(backup.files)
	record, err := first.core.BeginBootstrap(reports[1:], backup.record.Applied)
	requireSuccess(err, "begin the restore")
	requireSuccess(first.storage.RestoreGroup(record, model.RestoreBackup), "restore the group")
	first.completeBootstrap(record)
	s.waitUntil(s.checkMembers)
	s.openCluster()
}

// openCluster lets the clients into a new lineage.
func (s *simulation) openCluster() {
	s.waitUntil(func() error {
		return s.commitAsOperator(indexcmd.Command{UpdateSettings: &indexcmd.UpdateSettings{Open: true}})
	})
}

// enableCollection tries to turn collection on, without force. It discards the uploads after the backup.
func (s *simulation) enableCollection() {
	leader := s.findLeader()
	if leader == nil {
		return
	}
	for _, node := range s.dataNodes {
		if d := node.running; d != nil {
			d.reconciler.ReportSalvage(leader.index.GetState().Lineage)
		}
	}
	if leader.index.GetSettings().CollectionEnabled {
		return
	}
	update := &indexcmd.UpdateSettings{CollectionEnabled: new(true), SalvagedLineage: leader.index.GetState().Lineage}
	err := s.commitAsOperator(indexcmd.Command{UpdateSettings: update})
	s.writeTrace("turn collection on: %v", err)
}

// checkProtectedBlobsAreReadable returns nil if a gateway with the newest map finds every protected blob.
func (s *simulation) checkProtectedBlobsAreReadable() (err error) {
	object := &model.Object{}
	for _, id := range slices.SortedFunc(maps.Keys(s.oracle.protectedBlobs), model.BlobID.Compare) {
		object.Blobs = append(object.Blobs, model.BlobRef{ID: id, Size: uint32(len(s.oracle.contents[id]))})
	}
	s.operator.cachedMap = &metaclient.CachedMap{Map: s.waitForLeader().index.GetMap()}
	s.runOperatorTask(func() error {
		err = s.operator.readObject(object)
		return nil
	})
	return err
}
