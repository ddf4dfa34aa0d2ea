package simulation

import (
	"time"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/meta/commit"
	"photostore/internal/meta/controller"
)

const statusInterval = 200 * time.Millisecond

// buildStatus reports every metadata node as up, so that only the copies decide the safety.
func (m *metaProcess) buildStatus() *statusapi.Status {
	status := m.getController().BuildStatus(m.readMonotonicClock().Add(m.leadership.clockOffset), m.getView())
	status.MetaNodes = []statusapi.MetaNodeStatus{{Name: m.host.name, Role: "leader", IsUp: true}}
	status.IsRecoverable = m.index.GetRecoveryChain().RecoverableFrom != 0
	controller.Summarize(status)
	return status
}

// requestStatus checks the status that the leader gives after a read barrier, as package metanode does.
func (s *simulation) requestStatus() {
	leader := s.findLeader()
	if leader == nil {
		return
	}
	leader.runAfter(0, func() {
		leader.core.Read(func(err error) {
			if err != nil {
				return
			}
			leader.commits.AwaitStored(0, commit.WaitTimeout, func(err error) {
				if err == nil && leader.getController() != nil {
					leader.runAfter(0, func() { s.oracle.checkStatus(leader) })
				}
			})
		})
	})
}

// listLiveBlobs returns the blobs of all versions in the member's index.
func (m *metaProcess) listLiveBlobs() (blobs []model.BlobID) {
	query := indexquery.ManifestsQuery{Limit: model.MaxListCount}
	for {
		results, _, err := m.index.Read([]indexquery.Query{{Manifests: &query}})
		requireSuccess(err, "list the manifests of "+m.host.name)
		for _, manifest := range results[0].Manifests.Manifests {
			for _, blob := range manifest.Blobs {
				blobs = append(blobs, blob.ID)
			}
		}
		query.Cursor = results[0].Manifests.Next
		if len(query.Cursor) == 0 {
			return blobs
		}
	}
}

// checkStatus requires that whenever the status says SAFE, every blob of every version is on the disks
// of N nodes that are not down, in as many of the stated failure domains as possible. It uses neither
// the owners nor the confirmations in the map.
func (o *oracle) checkStatus(leader *metaProcess) {
	if leader.getController() == nil {
		return
	}
	status := leader.buildStatus()
	if status.Safety != statusapi.SafetySafe {
		return
	}
	o.countPath(pathSafeStatus)
	kind := status.Spread.FailureDomain
	for _, id := range leader.listLiveBlobs() {
		if o.hasStripes && o.checkSafeStripe(leader, id) {
			continue
		}
		var holders []string
		domains := map[string]bool{}
		for node := range leader.index.GetMap().Nodes() {
			if node.Health.IsDown || !o.mayHoldBlob(node, id) {
				continue
			}
			holders = append(holders, node.Name)
			if kind == "rack" && node.Rack != "" {
				domains[node.Rack] = true
			} else {
				domains[node.Host] = true
			}
		}
		count := max(o.replicaCount, status.ReplicaCount)
		if len(holders) < count || len(domains) < min(count, status.Spread.FailureDomainCount) {
			reportViolation("the status says SAFE with failure domain %q, but blob %s of partition %d is on %v",
				kind, id, leader.index.GetMap().LocateBlob(id).ID, holders)
		}
	}
}

// mayHoldBlob reports whether the node's disk holds the blob, or has lost it in a way that the leader
// cannot know yet: the process that opened the damaged disk has not registered.
func (o *oracle) mayHoldBlob(node *ring.Node, id model.BlobID) bool {
	disk, running := o.disks[node.Disk], o.findDataNode(node.Address).running
	isRegistered := running != nil && running.registration.StartID == node.StartID
	return disk.blobs[id] || (!isRegistered && (disk.lost[id] || disk.flipped[id]))
}

// countCopies returns the number of data nodes that hold the blob.
func (s *simulation) countCopies(id model.BlobID, countsRemovedNodes bool) (count int) {
	for _, node := range s.dataNodes {
		if (countsRemovedNodes || !node.isRemoved) && node.disk.blobs[id] {
			count++
		}
	}
	return count
}

// checkDeletionAfterDisaster requires that only a surplus copy of a protected blob is deleted (P5, I10).
// A removed node counts, because the copy may have become surplus before the removal.
func (o *oracle) checkDeletionAfterDisaster(d *dataProcess, id model.BlobID) {
	if count := o.countCopies(id, true); o.protectedBlobs[id] && count < o.replicaCount {
		reportViolation("I10: %s deleted blob %s of an acknowledged object, of which %d copies remain",
			d.host.name, id, count)
	}
}
