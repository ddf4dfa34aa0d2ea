package rows

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"photostore/internal/cluster/change"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/ring"
)

// Header is the one row of TableHeader. Every Apply rewrites it.
type Header struct {
	Format   model.Format          `cbor:"1,keyasint"`
	Position model.AppliedPosition `cbor:"2,keyasint"`
	// Cluster is zero until Initialize has been applied.
	Cluster   model.ClusterID `cbor:"3,keyasint,omitempty"`
	Lineage   model.Lineage   `cbor:"4,keyasint,omitempty"`
	Settings  model.Settings  `cbor:"5,keyasint"`
	MapHeader ring.Header     `cbor:"6,keyasint"`
	// SealedTagReleaseTimes has, for each result of model.HashBucketName, when the last version with
	// model.AttributeHistory.SealedTagRemovedAt was removed, in milliseconds since the Unix epoch. It is stored from
	// Format4, and is replaced, never modified.
	SealedTagReleaseTimes map[uint8]int64 `cbor:"192,keyasint,omitempty"`
	// LastID is the last number that was assigned to a bucket, version, upload or part revision.
	LastID        uint64 `cbor:"7,keyasint,omitempty"`
	ConfigVersion uint64 `cbor:"8,keyasint,omitempty"`

	// Uptime never advances faster than real time. GenerationStart is its value at the last
	// increment of Generation.
	Uptime          time.Duration    `cbor:"9,keyasint,omitempty"`
	GenerationStart time.Duration    `cbor:"10,keyasint,omitempty"`
	Generation      model.Generation `cbor:"11,keyasint,omitempty"`
	// WallTime is the time by which lifecycle rules are evaluated, and GatewayTime the timestamp
	// of the last object, both in milliseconds since the Unix epoch. See advanceClock.
	WallTime    int64 `cbor:"12,keyasint,omitempty"`
	GatewayTime int64 `cbor:"13,keyasint,omitempty"`

	// The rows of TablePendingDeletion are numbered from PendingDeletionHead to before PendingDeletionTail,
	// so finding the head of the queue never steps over removed rows.
	PendingDeletionHead uint64 `cbor:"14,keyasint,omitempty"`
	PendingDeletionTail uint64 `cbor:"15,keyasint,omitempty"`
	// DeletionFloor is the oldest generation that the deletion log still covers.
	DeletionFloor model.Generation `cbor:"16,keyasint,omitempty"`

	// The remaining fields are zero in model.Format1.

	// TableRecentChange has every change after RecentChangesStart. Its current period began at
	// ChangePeriodStart.
	RecentChangesStart model.LogIndex `cbor:"40,keyasint,omitempty"`
	ChangePeriodStart  model.LogIndex `cbor:"41,keyasint,omitempty"`
	// LeaderTime is the last indexcmd.AdvanceClock.WallTime.
	LeaderTime int64       `cbor:"42,keyasint,omitempty"`
	IDKey      model.IDKey `cbor:"43,keyasint,omitzero"`
	// UsageCursor and IsUsageComplete say which versions TableUsage counts. See apply/usage.go.
	UsageCursor     string `cbor:"44,keyasint,omitempty"`
	IsUsageComplete bool   `cbor:"45,keyasint,omitempty"`

	// ChangeTime is the timestamp of the last change in TableChange.
	ChangeTime int64 `cbor:"70,keyasint,omitempty"`
	// RestorePoints has at most maxRestorePointCount elements, oldest first.
	RestorePoints []indexquery.RestorePoint `cbor:"55,keyasint,omitempty"`
	// OvertakingEdits needs model.Format5. It is replaced, never modified.
	OvertakingEdits []OvertakingEdits `cbor:"600,keyasint,omitempty"`
	// SharedListCount is the number of rows in TableSharedBlobs.
	SharedListCount int64 `cbor:"56,keyasint,omitempty"`

	// The remaining fields need model.Format4. See apply/timestamps.go.

	// MinTimestamp is the last indexcmd.Maintenance.LatestWallTime.
	MinTimestamp int64 `cbor:"110,keyasint,omitempty"`
	// VersionTime is the timestamp of the last batch that added a version, from model.Format4 on.
	VersionTime int64 `cbor:"140,keyasint,omitempty"`
	// UptimeSecondIndex is the log index at which Uptime last passed a whole second.
	UptimeSecondIndex model.LogIndex `cbor:"111,keyasint,omitempty"`
	// MaxMarkerTime bounds the timestamps of the delete markers.
	MaxMarkerTime int64 `cbor:"112,keyasint,omitempty"`
	// MaxHiddenDate bounds the values in TableHiddenDate.
	MaxHiddenDate int64 `cbor:"152,keyasint,omitempty"`
	// MaxWallTime is the highest WallTime since the group has had one voter, or zero if it has several.
	// A new lifecycle rule with a date between the two resets it.
	MaxWallTime int64 `cbor:"153,keyasint,omitempty"`
	// SingleClock replaces WallTime for the ages in lifecycle rules. It is nil if the group has several voters.
	SingleClock *SingleClock `cbor:"211,keyasint,omitempty"`
	// ForkTime, unless zero, is the LeaderTime before the first term in which the log may have forked.
	ForkTime int64 `cbor:"151,keyasint,omitempty"`
	// MinKeySequence is the lowest model.DataKey.Sequence that may seal a new blob. It is stored from model.Format4.
	MinKeySequence uint32 `cbor:"271,keyasint,omitempty"`

	// The remaining fields need model.Format5. It uses no VersionTime, UptimeSecondIndex or MaxMarkerTime.

	model.ClusterClock
	ChangeLogs [change.LogCount]ChangeLogState `cbor:"582,keyasint,omitzero"`
	// EventQueues has the queue of each of State.Destinations. It is replaced, never modified, once published.
	EventQueues []change.Queue          `cbor:"930,keyasint,omitempty"`
	Coding      indexquery.CodingCounts `cbor:"818,keyasint,omitzero"`
	// CodedBelow exceeds the generation of every blob that has entered a stripe.
	CodedBelow model.Generation `cbor:"819,keyasint,omitempty"`
	// LostBelow exceeds the generation of every blob that was purged before its grace period had ended.
	LostBelow model.Generation `cbor:"1214,keyasint,omitempty"`
	// StaleLabelCount is the number of rows in TableStaleLabel.
	StaleLabelCount int64 `cbor:"871,keyasint,omitempty"`
	// OldestReleasedLabel becomes indexquery.GenerationEnd.OldestReleasedLabel. It is replaced, never modified.
	OldestReleasedLabel *model.Generation `cbor:"872,keyasint,omitempty"`
	// LifecycleProgress is the last indexcmd.LifecycleProgress. It is replaced, never modified.
	LifecycleProgress []uint32 `cbor:"1121,keyasint,omitempty"`

	// AgeLimits and UnconfirmedWrites need model.Format6.
	AgeLimits         AgeLimits         `cbor:"1450,keyasint,omitempty"`
	UnconfirmedWrites UnconfirmedWrites `cbor:"2470,keyasint,omitzero"`
	// UsedReserveBytes estimates the growth since model.Settings.IndexFull was set, and needs model.Format6.
	UsedReserveBytes int64 `cbor:"1453,keyasint,omitempty"`
	// Branch, unless zero, numbers the history after the last entries that the lineage may have lost. Like a lineage
	// it is a time, and it exceeds the lineage in which it was set. It needs model.Format6.
	Branch model.Lineage `cbor:"1520,keyasint,omitempty"`
	// DeletedDates and the next two fields need model.Format6. MaxDeletedDate is the highest date of a deleted object
	// since the last reset, in seconds. LargestStep is the cluster time before and after a forward step since then.
	DeletedDates   model.DeletedDates `cbor:"1454,keyasint,omitzero"`
	MaxDeletedDate int64              `cbor:"1455,keyasint,omitempty"`
	LargestStep    [2]int64           `cbor:"1456,keyasint,omitzero"`
	// CommandCount counts the commands that sessions have run since model.Format6, rejected ones included.
	CommandCount uint64 `cbor:"1780,keyasint,omitempty"`
	// Rewinds needs model.Format6. It is replaced, never modified.
	Rewinds []Rewind `cbor:"1400,keyasint,omitempty"`
}

// GetBranch returns a number that grows whenever acknowledged entries may have been given up. The IDs and the
// sequencers of events derive from it, because clients keep those of the lost entries.
func (h *Header) GetBranch() model.Lineage { return max(h.Lineage, h.Branch) }

// LimitByClusterTime returns timestamp, but from model.Format5 on at most the cluster time.
func (h *Header) LimitByClusterTime(timestamp int64) int64 {
	if h.Format < model.Format5 {
		return timestamp
	}
	return min(timestamp, h.Time)
}

// IsClusterTimeLagging reports whether a timestamp may be much too early, by the clock of a voter that the last
// majority needed, or by a newer reading, which may be zero.
func (h *Header) IsClusterTimeLagging(reading int64) bool {
	latest := max(h.LeaderTime, h.MinTimestamp, reading)
	return latest-h.LimitByClusterTime(latest) > model.MaxUnconfirmedClockStep.Milliseconds()
}

// State is the part of the index that is also held in memory. Its size does not depend on the
// number of objects. A copy shares only immutable values with the original.
type State struct {
	Header
	// PlacementMap is nil until Initialize has been applied.
	PlacementMap *ring.Map
	*ConfigRecords
	DataKeys DataKeySet
	// Gateways is the one row of TableGateways, oldest first.
	Gateways []model.GatewayID
	// Mirrors is the one row of TableMirrors, in name order.
	Mirrors []model.MirrorReport
	// Destinations is the one row of TableDestinations, oldest first.
	Destinations []*model.Destination
	// LogNodes is the one row of TableLogNodes.
	LogNodes indexcmd.LogNodes
	// RecoveryChain is the one row of TableRecoveryChain.
	RecoveryChain recoverylog.Chain
	// RecentPlacements ends with PlacementMap and LogNodes. It begins no earlier than the loading of the state.
	RecentPlacements indexcmd.RecentPlacements
}

// RecordPlacement updates RecentPlacements after the entry at index.
func (s *State) RecordPlacement(index model.LogIndex) {
	s.RecentPlacements = s.RecentPlacements.RecordEntry(index, s.PlacementMap, &s.LogNodes)
}

// GetFloor returns the oldest generation that a new blob may have (invariant I4).
func (s *State) GetFloor() model.Generation {
	return max(s.Generation, model.GenerationsPerGrace) - model.GenerationsPerGrace
}

// GetGenerationInterval returns the least uptime between two generations.
func (s *State) GetGenerationInterval() time.Duration {
	return s.Settings.GCGrace / model.GenerationsPerGrace
}

// maxClockStep bounds the uptime that a leader change loses.
const maxClockStep = time.Second

// GetClockStep returns how often the leader advances the clocks.
func (s *State) GetClockStep() time.Duration { return min(maxClockStep, s.GetGenerationInterval()) }

// LocateBlob returns the partition of id.
func (s *State) LocateBlob(id model.BlobID) model.PartitionID {
	return id.Partition(s.MapHeader.PartitionCount)
}

// BuildWireState returns what an answer tells its client about the state.
func (s *State) BuildWireState() indexquery.State {
	return indexquery.State{
		Cluster:          s.Cluster,
		Lineage:          s.Lineage,
		Index:            s.Position.Index,
		Epoch:            s.MapHeader.Epoch,
		Generation:       s.Generation,
		Floor:            s.GetFloor(),
		ConfigVersion:    s.ConfigVersion,
		IDKey:            s.IDKey,
		Format:           s.Format,
		SealingKey:       s.DataKeys.GetSealingKey(),
		IsClosed:         s.Settings.IsClosed,
		HasStaleLabels:   s.StaleLabelCount > 0,
		IsIndexFull:      s.Settings.IndexFull,
		LostVersionCount: s.Settings.LostVersionCount,
		DeletedDates:     s.DeletedDates,
		DataKeyCount:     len(s.DataKeys.Keys),
	}
}

// ConfigRecords holds the buckets and the access keys. It is replaced, never modified, once published.
type ConfigRecords struct {
	BucketsByName map[string]*model.Bucket
	BucketsByID   map[model.BucketID]*model.Bucket
	AccessKeys    map[string]*model.AccessKey
	// BucketNames has the sorted keys of BucketsByName.
	BucketNames []string
}

// Clone returns a copy whose maps may be modified.
func (c *ConfigRecords) Clone() *ConfigRecords {
	return &ConfigRecords{
		BucketsByName: maps.Clone(c.BucketsByName), BucketsByID: maps.Clone(c.BucketsByID),
		AccessKeys: maps.Clone(c.AccessKeys), BucketNames: slices.Clone(c.BucketNames),
	}
}

// AddBucket adds or replaces bucket.
func (c *ConfigRecords) AddBucket(bucket *model.Bucket) {
	c.BucketsByName[bucket.Name] = bucket
	c.BucketsByID[bucket.ID] = bucket
	if index, isPresent := slices.BinarySearch(c.BucketNames, bucket.Name); !isPresent {
		c.BucketNames = slices.Insert(c.BucketNames, index, bucket.Name)
	}
}

// RemoveBucket removes bucket.
func (c *ConfigRecords) RemoveBucket(bucket *model.Bucket) {
	delete(c.BucketsByName, bucket.Name)
	delete(c.BucketsByID, bucket.ID)
	c.BucketNames = slices.DeleteFunc(c.BucketNames, func(name string) bool { return name == bucket.Name })
	if len(c.BucketNames) == 0 {
		c.BucketNames = nil // As after LoadState.
	}
}

// FindBucket fails with model.CodeNoSuchBucket if no bucket has id.
func (c *ConfigRecords) FindBucket(id model.BucketID) (*model.Bucket, error) {
	if bucket := c.BucketsByID[id]; bucket != nil {
		return bucket, nil
	}
	return nil, model.Errorf(model.CodeNoSuchBucket, "the bucket does not exist")
}

// LoadState reads the state from its rows. An empty database gives an uninitialized state.
func LoadState(reader *Reader) *State {
	loaded := &State{
		Header: Header{Format: model.Format1},
		ConfigRecords: &ConfigRecords{
			BucketsByName: map[string]*model.Bucket{},
			BucketsByID:   map[model.BucketID]*model.Bucket{},
			AccessKeys:    map[string]*model.AccessKey{},
		},
	}
	if stored := DecodeRecord[Header](reader, reader.Get(TableHeader.EncodePrefix())); stored != nil {
		loaded.Header = *stored
	}
	if loaded.Format < model.Format1 || loaded.Format > model.NewestFormat {
		reader.RecordError(fmt.Errorf("the index has format %d, expected at most %d",
			loaded.Format, model.NewestFormat))
	}
	if loaded.Cluster == 0 || reader.err != nil {
		return loaded
	}
	for _, bucket := range LoadRecords[model.Bucket](reader, TableBucket) {
		loaded.AddBucket(bucket)
	}
	for _, key := range LoadRecords[model.AccessKey](reader, TableAccessKey) {
		loaded.AccessKeys[key.ID] = key
	}
	loaded.DataKeys = loadDataKeys(reader)
	if stored := DecodeRecord[[]model.GatewayID](reader, reader.Get(TableGateways.EncodePrefix())); stored != nil {
		loaded.Gateways = *stored
	}
	if stored := DecodeRecord[[]model.MirrorReport](reader, reader.Get(TableMirrors.EncodePrefix())); stored != nil {
		loaded.Mirrors = *stored
	}
	destinations := reader.Get(TableDestinations.EncodePrefix())
	if stored := DecodeRecord[[]*model.Destination](reader, destinations); stored != nil {
		loaded.Destinations = *stored
	}
	if stored := DecodeRecord[indexcmd.LogNodes](reader, reader.Get(TableLogNodes.EncodePrefix())); stored != nil {
		loaded.LogNodes = *stored
	}
	if stored := DecodeRecord[recoverylog.Chain](reader, reader.Get(TableRecoveryChain.EncodePrefix())); stored != nil {
		loaded.RecoveryChain = *stored
	}
	placementMap, err := ring.LoadMap(&ring.Delta{
		Header:     loaded.MapHeader,
		Nodes:      LoadRecords[ring.Node](reader, TableNode),
		Partitions: LoadRecords[ring.Partition](reader, TablePartition),
	})
	reader.RecordError(err)
	loaded.PlacementMap = placementMap
	return loaded
}
