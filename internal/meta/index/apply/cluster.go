package apply

import (
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/meta/index/rows"
)

// minGCGrace keeps a change of the grace period from fencing ordinary writes.
const minGCGrace = time.Second

func (t *Transaction) initializeCluster(cluster model.ClusterID, command *indexcmd.Initialize) error {
	if cluster == 0 {
		return model.Errorf(model.CodeInvalidArgument, "the cluster ID is zero")
	}
	placementMap, err := ring.NewMap(command.PartitionCount, command.ReplicaCount)
	if err != nil {
		return err
	}
	settings := command.Settings
	if err := settings.Validate(); err != nil {
		return err
	}
	if err := t.createAccessKey(command.AccessKey); err != nil {
		return err
	}
	t.Cluster, t.Settings, t.WallTime = cluster, settings, t.batch.time
	if command.Adoption != nil {
		t.adoptDisks(command.Adoption, command.Format)
	}
	t.digests = make([]partitionDigest, command.PartitionCount)
	t.storeMap(placementMap)
	return t.upgradeFormat(command.Format)
}

func (t *Transaction) updateSettings(command *indexcmd.UpdateSettings) error {
	settings := t.Settings
	assignIfSet(&settings.RepairDelay, command.RepairDelay)
	assignIfSet(&settings.GCGrace, command.GCGrace)
	assignIfSet(&settings.UploadExpiry, command.UploadExpiry)
	assignIfSet(&settings.BackgroundBytesPerSecond, command.BackgroundBytesPerSecond)
	assignIfSet(&settings.BackgroundPaused, command.BackgroundPaused)
	assignIfSet(&settings.CollectionEnabled, command.CollectionEnabled)
	assignIfSet(&settings.IndexFull, command.IndexFull)
	if t.Format >= model.Format2 {
		assignIfSet(&settings.MovementVnodes, command.MovementVnodes)
	}
	if err := settings.Validate(); err != nil {
		return err
	}
	// Invariants I4 and I5 compare generations and never durations, so the grace period may change at
	// any time. It only sets how soon the next generation starts and how long deleted blobs remain.
	if t.Format >= model.Format2 && command.GCGrace != nil && settings.GCGrace < minGCGrace {
		return model.Errorf(model.CodeInvalidArgument,
			"the collection grace period is %v, expected at least %v: a write that takes longer is refused",
			settings.GCGrace, minGCGrace)
	}
	isCollectionStarting := settings.CollectionEnabled && !t.Settings.CollectionEnabled
	if t.Format >= model.Format2 && isCollectionStarting && !command.AllowUnverifiedCopies {
		if err := t.PlacementMap.CheckCollectionSafety(); err != nil {
			return err
		}
	}
	if err := t.updateRecoverySettings(command, &settings); err != nil {
		return err
	}
	if isCollectionStarting {
		settings.PossibleLossAt = 0
	}
	if !t.Settings.IndexFull {
		t.UsedReserveBytes = 0
	}
	previous := t.Settings
	t.Settings = settings
	t.updateClosure(command)
	if command.RefuseFormerKeys {
		t.refuseFormerKeys()
	}
	t.recordResumptionTimes(&previous)
	return nil
}

func assignIfSet[Value any](destination, source *Value) {
	if source != nil {
		*destination = *source
	}
}

func (t *Transaction) changeMap(change *ring.Change) error {
	next, err := t.PlacementMap.Apply(change, ring.Environment{
		Format:           t.Format,
		IsCollectionOff:  !t.Settings.CollectionEnabled,
		Time:             t.batch.time,
		IsPartitionEmpty: func(partition model.PartitionID) bool { return t.getDigest(partition).total.Count == 0 },
	})
	if next != t.PlacementMap {
		for _, id := range change.Forget {
			node := t.PlacementMap.GetNode(id)
			if t.Format >= model.Format4 && node != nil && node.State == ring.NodeReplaced && next.GetNode(id) == nil {
				t.Settings.LastReplacedDisk = node.Name
			}
		}
		t.storeMap(next)
	}
	return err
}

func (t *Transaction) storeMap(next *ring.Map) {
	delta := next.DeltaSince(t.MapHeader.Epoch)
	for _, node := range delta.Nodes {
		t.setRecord(rows.TableNode.EncodeNumber(uint64(node.ID)), node)
	}
	for _, partition := range delta.Partitions {
		t.setRecord(rows.TablePartition.EncodeNumber(uint64(partition.ID)), partition)
	}
	t.PlacementMap, t.MapHeader = next, delta.Header
}
