package simulation

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/meta/index/indextest"
)

var errNoLeader = errors.New("the metadata group has no leader")

// requireConvergence runs after the last fault and the last request.
func (s *simulation) requireConvergence() {
	s.waitUntil(func() error {
		s.addMissingMembers()
		s.emptyFormerMembers()
		s.confirmLostLogNodes()
		s.resumeCollection()
		for _, check := range []func() error{
			s.checkMembers, s.checkLogNodes, s.checkStripesRewritten, s.checkIndexCollected, s.checkSettled,
			s.checkDisks,
		} {
			if err := check(); err != nil {
				return err
			}
		}
		return nil
	})
	s.runOperatorTask(s.readAllObjects)

	var checksumEntry model.EntryID
	s.waitUntil(func() error {
		if len(s.oracle.checksums[checksumEntry]) == len(s.metaNodes) {
			return nil
		}
		if leader := s.findLeader(); leader != nil {
			leader.core.RequestChecksum(func(_ []byte, logIndex model.LogIndex, err error) {
				if err == nil {
					checksumEntry = leader.findEntry(logIndex)
				}
			})
		}
		return errors.New("not every member has computed a state checksum")
	})
	requireSuccess(indextest.Audit(s.metaNodes[0].running.index), "audit the index")
}

func (s *simulation) addMissingMembers() {
	leader := s.findLeader()
	for _, node := range s.metaNodes {
		if leader != nil && !leader.hasMember(node) {
			leader.addMember(node)
		}
	}
}

// checkMembers returns nil if every metadata node runs and votes.
func (s *simulation) checkMembers() error {
	leader := s.findLeader()
	if leader == nil {
		return errNoLeader
	}
	members := leader.core.GetMembers()
	for _, node := range s.metaNodes {
		if node.running == nil || node.running.core.GetStatus().Leader != leader.host.name ||
			!slices.Contains(members,
				model.Member{ID: node.running.core.GetReport().ID, Name: node.name, Address: node.name}) {
			return fmt.Errorf("%s is no voter that follows %s; the members are %v",
				node.name, leader.host.name, members)
		}
	}
	return nil
}

// checkLogNodes returns nil if the leader takes commits, and stores them in the recovery log.
func (s *simulation) checkLogNodes() error {
	leader := s.findLeader()
	if leader == nil {
		return errNoLeader
	}
	if logNodes, _ := leader.index.GetLogNodes(); logNodes.ChangedAt == 0 {
		return errors.New("the index names no log nodes")
	}
	return leader.commits.CheckWriteQuorum()
}

func (s *simulation) checkIndexCollected() error {
	for _, record := range s.oracle.indexed {
		if record.state != blobLive {
			return fmt.Errorf("blob %s is still staged or pending deletion", record.id)
		}
	}
	return nil
}

func (s *simulation) checkSettled() error {
	leader := s.findLeader()
	if leader == nil {
		return errNoLeader
	}
	if status := leader.buildStatus(); !status.IsSettled {
		return fmt.Errorf("the cluster is not settled: %+v", *status)
	}
	return nil
}

// checkDisks returns nil if each blob has N intact copies on running owners, and no disk holds anything else.
func (s *simulation) checkDisks() error {
	placementMap := s.oracle.reference.GetMap()
	copyCount := 0
	for _, node := range s.dataNodes {
		if node.isRemoved {
			continue
		}
		var record *ring.Node
		if node.running != nil {
			record = placementMap.FindNodeByDisk(node.running.registration.Disk)
		}
		if record == nil || record.StartID != node.running.registration.StartID {
			return fmt.Errorf("%s is not registered", node.name)
		}
		if record.Health.IsDown {
			return fmt.Errorf("%s is running, and the map still shows it as down", node.name)
		}
		if record.Health.IsFull {
			return fmt.Errorf("%s has room again, and the map still shows it as full", node.name)
		}
		var flipped []model.BlobID
		for _, id := range slices.SortedFunc(maps.Keys(node.disk.blobs), model.BlobID.Compare) {
			if blob := s.oracle.blobs[id]; blob == nil || blob.state != blobLive || blob.stripe != nil ||
				placementMap.LocateBlob(id).FindOwner(record.ID) == nil {
				return fmt.Errorf("%s keeps the orphan %s of partition %d",
					node.name, id, placementMap.LocateBlob(id).ID)
			}
			if node.disk.flipped[id] {
				flipped = append(flipped, id)
			}
			copyCount++
		}
		if err := node.disk.verifyBlobs(flipped); err != nil {
			return fmt.Errorf("%s keeps a corrupt copy: %w", node.name, err)
		}
	}
	expected := 0
	for _, record := range s.oracle.indexed {
		expected += placementMap.GetExpectedCopyCount(placementMap.LocateBlob(record.id))
	}
	if copyCount != expected {
		return fmt.Errorf("the disks hold %d copies; expected %d", copyCount, expected)
	}
	return nil
}

// readAllObjects reads every key, and shows that the cluster still takes a write.
func (s *simulation) readAllObjects() error {
	for number := range s.keyCount {
		object, err := s.operator.resolveKey(formatKey(number))
		if err == nil && object != nil {
			err = s.operator.readObject(object)
		}
		if err != nil {
			return err
		}
	}
	err := s.operator.putObject(formatKey(0), 1)
	if err != nil {
		return fmt.Errorf("write %s: %w", formatKey(0), err)
	}
	return nil
}
