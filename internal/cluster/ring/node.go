package ring

import (
	"fmt"

	"photostore/internal/cluster/model"
)

// NodeState is the membership state of a data node. The values are stored.
type NodeState uint8

// The membership states.
const (
	// NodeActive claims vnodes in proportion to its weight.
	NodeActive NodeState = iota
	// NodeRetiring is being drained. It still serves reads.
	NodeRetiring
	// NodeRetired is in no partition and is safe to switch off.
	NodeRetired
	// NodeReplaced lost its name to another disk. It is down and dead until its disk registers again.
	NodeReplaced
	// nodeForgotten is a tombstone, which keeps the ID from being reused. With WasRetiring it also keeps Disk.
	nodeForgotten
)

// Limits on a Registration.
const (
	// MaxWeight keeps the product of a weight and a vnode count far from overflow.
	MaxWeight = 1 << 30
	// MaxNodeCount bounds the nodes that are not forgotten.
	MaxNodeCount = 10_000
	// MaxLabelSize bounds the bytes of a name, an address and each label.
	MaxLabelSize = 255
)

// Registration is what a data node's process states about itself.
type Registration struct {
	// Disk is the node's identity. An empty disk is a new node, whatever its name or address.
	Disk model.DiskID `cbor:"1,keyasint"`
	// StartID is drawn at random by each start of the process. A new value gets a new incarnation.
	StartID uint64 `cbor:"2,keyasint"`
	Name    string `cbor:"3,keyasint"`
	Address string `cbor:"4,keyasint"`
	Host    string `cbor:"5,keyasint,omitempty"`
	Rack    string `cbor:"6,keyasint,omitempty"`
	// Weight is the node's relative share, by default its capacity in GiB. Only the first
	// registration of a disk sets it; later Change.SetWeight does.
	Weight uint32 `cbor:"7,keyasint,omitempty"`
	// Zone is never stored before format 5. If it is empty, the node keeps the zone that it has.
	Zone string `cbor:"640,keyasint,omitempty"`
	// HasFlash means that the node has a flash cache. Before format 6, it is stored only together with Zone.
	HasFlash bool `cbor:"643,keyasint,omitempty"`
	// BootID is equal for processes that run on one kernel, or zero if it is unknown. It is never stored before
	// format 6.
	BootID uint64 `cbor:"1871,keyasint,omitempty"`
}

// Health is the controller's verdict on a node.
type Health struct {
	// IsDown means that heartbeats have stopped or that the disk has failed.
	IsDown bool `cbor:"1,keyasint,omitempty"`
	// IsDead means that the node is being replaced in its partitions. It is down, or in a crash loop.
	IsDead bool `cbor:"2,keyasint,omitempty"`
	IsFull bool `cbor:"3,keyasint,omitempty"`
	IsSlow bool `cbor:"4,keyasint,omitempty"`
	// DownSince is the start of the node's outage, in milliseconds since the Unix epoch. It carries
	// the repair delay across a leader change, and decides nothing but the start of repair. An outage
	// ends when the controller finds the node stable, not when the node returns.
	DownSince int64 `cbor:"5,keyasint,omitempty"`
	// ReturnCount is how often the node has restarted or resumed its heartbeats during the outage.
	ReturnCount int `cbor:"6,keyasint,omitempty"`
	// HasFailedDisk means that the node is down only because of its disk: its process sends heartbeats and
	// serves what it can read. It is never set before format 4.
	HasFailedDisk bool `cbor:"7,keyasint,omitempty"`
}

// crashLoopReturnCount returns within one outage are a crash loop.
const crashLoopReturnCount = 3

// IsCrashLooping reports whether the node keeps failing before it is stable.
func (h Health) IsCrashLooping() bool { return h.ReturnCount >= crashLoopReturnCount }

// RecordReturn returns the health of a node that has just restarted or resumed its heartbeats. The
// outage continues, and a dead node in a crash loop stays dead. Format 1 ends the outage instead.
func (h Health) RecordReturn(format model.Format) Health {
	if format < model.Format2 {
		return Health{}
	}
	next := Health{DownSince: h.DownSince, ReturnCount: h.ReturnCount + 1}
	next.IsDead = h.IsDead && next.IsCrashLooping()
	return next
}

// Node is a data node's record. A Node that came from a Map is immutable.
type Node struct {
	Registration
	ID          model.NodeID      `cbor:"8,keyasint"`
	Incarnation model.Incarnation `cbor:"9,keyasint,omitempty"`
	State       NodeState         `cbor:"10,keyasint,omitempty"`
	Health      Health            `cbor:"11,keyasint,omitzero"`
	// Version is the epoch at which this record last changed.
	Version model.Epoch `cbor:"12,keyasint"`
	// CopiedBytes is the highest Confirm.CopiedBytes. It outlives the node's process and the leader.
	CopiedBytes int64 `cbor:"13,keyasint,omitempty"`
	// IncarnationSince is the epoch at which Incarnation began, or zero if that was in format 1.
	IncarnationSince model.Epoch `cbor:"14,keyasint,omitempty"`
	// WasRetiring means that the node was retiring or retired when it was replaced. It is never set before format 4.
	WasRetiring bool `cbor:"15,keyasint,omitempty"`
	// WasRemovedBeforeBackup means that the node was retired or replaced in the last backup that was restored. It is
	// never set before format 4.
	WasRemovedBeforeBackup bool `cbor:"16,keyasint,omitempty"`
	// NeedsZone means that the node joined without a zone while zones were in effect. It gets no share.
	NeedsZone bool `cbor:"641,keyasint,omitempty"`
	// RackBeforeZones is the rack label that the node had when it got its first zone, or nil if it joined with one.
	RackBeforeZones *string `cbor:"642,keyasint,omitempty"`
	// MaintenanceUntil is the cluster's time before which the node's outage starts no repair, in milliseconds since
	// the Unix epoch, or zero.
	MaintenanceUntil int64 `cbor:"645,keyasint,omitempty"`
}

// CanStore reports whether a write to the node is expected to succeed.
func (n *Node) CanStore() bool { return !n.Health.IsDown && !n.Health.IsFull }

// IsRunning reports whether the node's process is expected to answer a read.
func (n *Node) IsRunning() bool { return !n.Health.IsDown || n.Health.HasFailedDisk }

// IsMember reports whether the node keeps a share of the ring, even if it is briefly down.
func (n *Node) IsMember() bool { return n.State == NodeActive && !n.Health.IsDead && !n.NeedsZone }

// NeedsRepair reports whether the node has failed and is not expected back.
func (n *Node) NeedsRepair() bool { return n.Health.IsDead || (n.Health.IsDown && !n.IsMember()) }

// FormatState returns the one word that describes the node to an operator.
func (n *Node) FormatState() string {
	switch {
	case n.State == NodeRetired:
		return "retired"
	case n.State == NodeReplaced:
		return "replaced"
	case n.Health.IsDead:
		return "dead"
	case n.Health.IsDown:
		return "down"
	case n.State == NodeRetiring:
		return "retiring"
	case n.Health.IsFull:
		return "full"
	case n.Health.IsSlow:
		return "slow"
	}
	return "up"
}

// FormatAlternativeName returns the name under which a disk joins while another disk has its own.
func (r *Registration) FormatAlternativeName() string {
	return fmt.Sprintf("%s-%08x", r.Name, uint32(r.Disk))
}

func (r *Registration) validate() error {
	if r.Disk == 0 || r.StartID == 0 || r.Name == "" || r.Address == "" {
		return model.Errorf(model.CodeInvalidArgument,
			"registration of data node %q needs a disk ID, a start ID, a name and an address",
			r.Name)
	}
	if size := max(len(r.Name), len(r.Address), len(r.Host), len(r.Rack), len(r.Zone)); size > MaxLabelSize {
		return model.Errorf(model.CodeInvalidArgument,
			"a data node's name, address, host, rack or zone has %d bytes; the limit is %d",
			size, MaxLabelSize)
	}
	return validateWeight(r.Weight)
}

func validateWeight(weight uint32) error {
	if weight < 1 || weight > MaxWeight {
		return model.Errorf(model.CodeInvalidArgument, "weight %d is outside the range 1 to %d", weight, MaxWeight)
	}
	return nil
}
