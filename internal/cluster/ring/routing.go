package ring

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"photostore/internal/cluster/model"
)

// minPreferredDivisor sets the share of partitions, 1/32, below which writes also go to slow and
// retiring nodes, because the remaining partitions would concentrate the load on too few disks.
const minPreferredDivisor = 32

// Writability ranks a partition as the destination of a new blob.
type Writability uint8

// The ranks, from worst to best.
const (
	// Unwritable has no owners, or one that is down or full.
	Unwritable Writability = iota
	// Degraded has an owner that is slow or retiring.
	Degraded
	// Writable has no such owner.
	Writable
)

// GetWritability ranks the partition by the worst of its owners.
func (m *Map) GetWritability(partition *Partition) Writability {
	if len(partition.Owners) == 0 {
		return Unwritable
	}
	rank := Writable
	for _, owner := range partition.Owners {
		node := m.GetNode(owner.Node)
		if !node.CanStore() {
			return Unwritable
		}
		if node.Health.IsSlow || node.State != NodeActive {
			rank = Degraded
		}
	}
	return rank
}

// ListWritablePartitions returns the partitions from which a gateway draws blob IDs. It includes
// the Degraded ones only if too few are Writable. It scans the whole map.
func (m *Map) ListWritablePartitions() []model.PartitionID {
	var byRank [Writable + 1][]model.PartitionID
	for partition := range m.Partitions() {
		rank := m.GetWritability(partition)
		byRank[rank] = append(byRank[rank], partition.ID)
	}
	if !m.UsesDegradedPartitions(len(byRank[Writable])) {
		return byRank[Writable]
	}
	return append(byRank[Writable], byRank[Degraded]...)
}

// UsesDegradedPartitions reports whether preferredCount partitions of the rank Writable are too few for all writes.
func (m *Map) UsesDegradedPartitions(preferredCount int) bool {
	return preferredCount*minPreferredDivisor < m.GetPartitionCount()
}

// AppendReadOrder appends the partition's holders to nodes in the order in which reads try them:
// confirmed owners, the other owners, former owners (invariant I3), and last those that are down,
// because that verdict may be out of date. The first confirmedCount are equally good.
func (m *Map) AppendReadOrder(nodes []*Node, partition *Partition) (order []*Node, confirmedCount int) {
	start := len(nodes)
	for _, isConfirmed := range []bool{true, false} {
		for _, owner := range partition.Owners {
			if m.IsConfirmed(owner) == isConfirmed {
				nodes = append(nodes, m.GetNode(owner.Node))
			}
		}
	}
	for _, id := range partition.FormerOwners {
		nodes = append(nodes, m.GetNode(id))
	}
	rankDown := func(node *Node) int {
		if node.Health.IsDown {
			return 1
		}
		return 0
	}
	slices.SortStableFunc(nodes[start:], func(a, b *Node) int { return rankDown(a) - rankDown(b) })
	return nodes, m.CountConfirmedOwners(partition)
}

// GetPreferredReader returns the owner that readers of a blob ask first, so that only one owner needs to
// cache it. It returns zero if no owner is live and confirmed. The choice is a rendezvous hash, so all
// gateways replace an owner that is down by the same other one, and no other blob's choice changes.
func (m *Map) GetPreferredReader(blob model.BlobID) model.NodeID {
	return m.LocateBlob(blob).SelectPreferredReader(blob, func(owner Owner) bool {
		return m.IsConfirmed(owner) && !m.GetNode(owner.Node).Health.IsDown
	})
}

// SelectPreferredReader is Map.GetPreferredReader among the owners that satisfy isEligible.
func (p *Partition) SelectPreferredReader(blob model.BlobID, isEligible func(Owner) bool) (preferred model.NodeID) {
	const oddMultiplier = 0x9e3779b97f4a7c15
	randomPart := binary.LittleEndian.Uint64(blob[len(blob)-8:])
	var bestScore uint64
	for _, owner := range p.Owners {
		high, low := bits.Mul64(randomPart^(uint64(owner.Node)*oddMultiplier), randomPart|1)
		if score := high ^ low; (preferred == 0 || score > bestScore) && isEligible(owner) {
			preferred, bestScore = owner.Node, score
		}
	}
	return preferred
}

// CheckAcks enforces invariant I1: acks must be exactly the current owners of the blob's partition
// in their current incarnations, chosen from a map no older than the partition's ChangedEpoch.
// An error has model.CodeStalePlacement.
func (m *Map) CheckAcks(blob model.BlobID, acks []model.Ack, epoch model.Epoch) error {
	partition := m.LocateBlob(blob)
	if epoch < partition.ChangedEpoch || epoch > m.GetEpoch() {
		return model.Errorf(model.CodeStalePlacement,
			"blob %s was placed at epoch %d; partition %d accepts epochs %d to %d",
			blob, epoch, partition.ID, partition.ChangedEpoch, m.GetEpoch())
	}
	if len(partition.Owners) == 0 || len(acks) != len(partition.Owners) {
		return model.Errorf(model.CodeStalePlacement, "blob %s has %d acknowledgements; partition %d has %d owners",
			blob, len(acks), partition.ID, len(partition.Owners))
	}
	for _, owner := range partition.Owners {
		node := m.GetNode(owner.Node)
		if !slices.Contains(acks, model.Ack{Node: node.ID, Incarnation: node.Incarnation}) {
			return model.Errorf(model.CodeStalePlacement,
				"blob %s has no acknowledgement from incarnation %d of %s, an owner of partition %d",
				blob, node.Incarnation, node.Name, partition.ID)
		}
	}
	return nil
}
