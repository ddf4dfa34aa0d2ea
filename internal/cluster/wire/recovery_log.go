package wire

import (
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/rpc"
)

// The methods of a data node's tail file, from model.Format5 on. They need no registration, since a cold start
// calls them before the group serves. Each fails with model.CodeWrongCluster if the disk belongs to another cluster.
var (
	// MethodAppendFrame syncs a frame and promises its epoch, unless the node has promised a higher one.
	MethodAppendFrame = rpc.Method[AppendFrameRequest, TailState]{Name: "tail.append", Lane: rpc.LaneControl}
	// MethodSealTail syncs the promise to refuse every lower epoch, unless the node has promised a higher one.
	// With epoch 0 it only reads the state.
	MethodSealTail = rpc.Method[SealTailRequest, TailState]{Name: "tail.seal", Lane: rpc.LaneControl}
	// MethodReadTail returns frames that the file still holds.
	MethodReadTail = rpc.Method[ReadTailRequest, TailPage]{Name: "tail.read", Lane: rpc.LaneBackground}
)

// AppendFrameRequest fails with model.CodeNotFound unless the node's file is Tail.
type AppendFrameRequest struct {
	Tail  recoverylog.TailID `cbor:"1,keyasint"`
	Frame recoverylog.Frame  `cbor:"2,keyasint"`
	// Key is the one that seals the frame. A node that lacks it stores it first (invariant I11).
	Key *model.DataKey `cbor:"520,keyasint,omitempty"`
	// MaxQueueTime, unless zero, makes the node answer CodeOverloaded if the frame would wait longer for the disk.
	MaxQueueTime time.Duration `cbor:"760,keyasint,omitempty"`
	// CoveredIndex ends a segment that a stored frame names, so no restore reads a frame that ends at or before it.
	CoveredIndex uint64 `cbor:"1760,keyasint,omitempty"`
}

// SealTailRequest addresses whichever file the node has.
type SealTailRequest struct {
	// Cluster may be zero if Epoch is.
	Cluster model.ClusterID   `cbor:"1,keyasint,omitempty"`
	Epoch   recoverylog.Epoch `cbor:"2,keyasint,omitempty"`
	// InventoryAfter, unless zero, asks for the TailInventory of the frames that end after it. Epoch must be zero.
	InventoryAfter uint64 `cbor:"1740,keyasint,omitempty"`
}

// TailInventory states which entries MethodReadTail would return.
type TailInventory struct {
	// While these two stay the same, the file has lost no frame that its newest segment does not cover. LoadID is
	// drawn whenever the file is opened. DroppedIndex, unless zero, ends the last such frame that it has given up.
	LoadID       uint64 `cbor:"1,keyasint"`
	DroppedIndex uint64 `cbor:"2,keyasint,omitempty"`
	// Ranges belong to the lineage of TailState.Newest. They are in the order of their arrival, and may overlap.
	Ranges []EntryRange `cbor:"3,keyasint,omitempty"`
}

// EntryRange names the entries after the index Previous through the index Last.
type EntryRange struct {
	_              struct{} `cbor:",toarray"`
	Previous, Last uint64
}

// TailState is durable on the node. A request was refused if PromisedEpoch exceeds its epoch.
type TailState struct {
	Tail          recoverylog.TailID `cbor:"1,keyasint"`
	PromisedEpoch recoverylog.Epoch  `cbor:"2,keyasint,omitempty"`
	// Newest is the greatest header that the node was ever sent, even if its entries are erased. It is nil if there
	// was none, and in the answer to an accepted MethodAppendFrame.
	Newest *recoverylog.FrameHeader `cbor:"3,keyasint,omitempty"`
	// UncoveredShare is the share of the file's greatest size that the frames after the newest segment take. It is 1
	// if the file has given up such a frame, and otherwise less.
	UncoveredShare float64 `cbor:"520,keyasint,omitempty"`
	// HasBusyDisk, in the answer to MethodAppendFrame, means that the file shares a hard disk with many reads.
	HasBusyDisk bool `cbor:"760,keyasint,omitempty"`
	// Inventory answers SealTailRequest.InventoryAfter. A program that precedes model.Format6 omits it.
	Inventory *TailInventory `cbor:"1740,keyasint,omitempty"`
	// Space is nil in the answer of a release that overwrites its frames.
	Space *TailSpace `cbor:"1760,keyasint,omitempty"`
	// Disk is the node's data disk. A program that precedes model.Format6 omits it.
	Disk model.DiskID `cbor:"2360,keyasint,omitempty"`
}

// ReadTailRequest selects the frames that end after AfterIndex.
type ReadTailRequest struct {
	Cluster    model.ClusterID `cbor:"1,keyasint"`
	AfterIndex uint64          `cbor:"2,keyasint,omitempty"`
	// Cursor is zero, or the NextCursor of the previous page.
	Cursor uint64 `cbor:"3,keyasint,omitempty"`
}

// TailPage has frames in the order of their arrival. They may overlap, leave gaps and belong to several epochs.
type TailPage struct {
	Frames []recoverylog.Frame `cbor:"1,keyasint,omitempty"`
	// NextCursor is zero on the last page.
	NextCursor uint64 `cbor:"2,keyasint,omitempty"`
}
