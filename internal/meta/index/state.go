package index

import (
	"fmt"
	"maps"
	"time"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

// header is the one row of tableHeader. Every Apply rewrites it.
type header struct {
	Format   model.Format          `cbor:"1,keyasint"`
	Position model.AppliedPosition `cbor:"2,keyasint"`
	// Cluster is zero until Initialize has been applied.
	Cluster   model.ClusterID `cbor:"3,keyasint,omitempty"`
	Lineage   model.Lineage   `cbor:"4,keyasint,omitempty"`
	Settings  model.Settings  `cbor:"5,keyasint"`
	MapHeader ring.Header     `cbor:"6,keyasint"`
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

	// The rows of tablePendingDeletion are numbered from PendingDeletionHead to before PendingDeletionTail,
	// so finding the head of the queue never steps over removed rows.
	PendingDeletionHead uint64 `cbor:"14,keyasint,omitempty"`
	PendingDeletionTail uint64 `cbor:"15,keyasint,omitempty"`
	// DeletionFloor is the oldest generation that the deletion log still covers.
	DeletionFloor model.Generation `cbor:"16,keyasint,omitempty"`

	// The remaining fields are zero in model.Format1.

	// tableRecentChange has every change after RecentChangesStart. Its current period began at
	// ChangePeriodStart.
	RecentChangesStart model.LogIndex `cbor:"40,keyasint,omitempty"`
	ChangePeriodStart  model.LogIndex `cbor:"41,keyasint,omitempty"`
	// LeaderTime is the leader's clock at the last advance of WallTime.
	LeaderTime int64       `cbor:"42,keyasint,omitempty"`
	IDKey      model.IDKey `cbor:"43,keyasint,omitzero"`
	// UsageCursor and IsUsageComplete say which versions tableUsage counts. See apply_usage.go.
	UsageCursor     string `cbor:"44,keyasint,omitempty"`
	IsUsageComplete bool   `cbor:"45,keyasint,omitempty"`

	// RestorePoints has at most maxRestorePointCount elements, oldest first.
	RestorePoints []indexquery.RestorePoint `cbor:"55,keyasint,omitempty"`
	// SharedListCount is the number of rows in tableSharedBlobs.
	SharedListCount int64 `cbor:"56,keyasint,omitempty"`
}

// state is the part of the index that is also held in memory. Its size does not depend on the
// number of objects. A copy shares only immutable values with the original.
type state struct {
	header
	// placementMap is nil until Initialize has been applied.
	placementMap *ring.Map
	*configRecords
	dataKeys dataKeySet
}

func (s *state) getFloor() model.Generation {
	return max(s.Generation, model.GenerationsPerGrace) - model.GenerationsPerGrace
}

func (s *state) getGenerationInterval() time.Duration {
	return s.Settings.GCGrace / model.GenerationsPerGrace
}

func (s *state) locateBlob(id model.BlobID) model.PartitionID {
	return id.Partition(s.MapHeader.PartitionCount)
}

func (s *state) buildWireState() indexquery.State {
	return indexquery.State{
		Cluster:       s.Cluster,
		Lineage:       s.Lineage,
		Index:         s.Position.Index,
		Epoch:         s.MapHeader.Epoch,
		Generation:    s.Generation,
		Floor:         s.getFloor(),
		ConfigVersion: s.ConfigVersion,
		IDKey:         s.IDKey,
		Format:        s.Format,
		SealingKey:    s.dataKeys.getSealingKey(),
		IsClosed:      s.Settings.IsClosed,
		DataKeyCount:  len(s.dataKeys.keys),
	}
}

// configRecords holds the buckets and the access keys. It is replaced, never modified, once published.
type configRecords struct {
	bucketsByName map[string]*model.Bucket
	bucketsByID   map[model.BucketID]*model.Bucket
	accessKeys    map[string]*model.AccessKey
}

func (c *configRecords) clone() *configRecords {
	return &configRecords{maps.Clone(c.bucketsByName), maps.Clone(c.bucketsByID), maps.Clone(c.accessKeys)}
}

func (c *configRecords) addBucket(bucket *model.Bucket) {
	c.bucketsByName[bucket.Name] = bucket
	c.bucketsByID[bucket.ID] = bucket
}

func (c *configRecords) findBucket(id model.BucketID) (*model.Bucket, error) {
	if bucket := c.bucketsByID[id]; bucket != nil {
		return bucket, nil
	}
	return nil, model.Errorf(model.CodeNoSuchBucket, "the bucket does not exist")
}

// loadState reads the state from its rows. An empty database gives an uninitialized state.
func loadState(rows *rowReader) *state {
	loaded := &state{
		header: header{Format: model.Format1},
		configRecords: &configRecords{
			bucketsByName: map[string]*model.Bucket{},
			bucketsByID:   map[model.BucketID]*model.Bucket{},
			accessKeys:    map[string]*model.AccessKey{},
		},
	}
	if stored := decodeRecord[header](rows, rows.get(tableHeader.encodePrefix())); stored != nil {
		loaded.header = *stored
	}
	if loaded.Format < model.Format1 || loaded.Format > model.NewestFormat {
		rows.recordError(fmt.Errorf("the index has format %d, expected at most %d", loaded.Format, model.NewestFormat))
	}
	if loaded.Cluster == 0 || rows.err != nil {
		return loaded
	}
	for _, bucket := range loadRecords[model.Bucket](rows, tableBucket) {
		loaded.addBucket(bucket)
	}
	for _, key := range loadRecords[model.AccessKey](rows, tableAccessKey) {
		loaded.accessKeys[key.ID] = key
	}
	loaded.dataKeys = loadDataKeys(rows)
	placementMap, err := ring.LoadMap(&ring.Delta{
		Header:     loaded.MapHeader,
		Nodes:      loadRecords[ring.Node](rows, tableNode),
		Partitions: loadRecords[ring.Partition](rows, tablePartition),
	})
	rows.recordError(err)
	loaded.placementMap = placementMap
	return loaded
}

func loadRecords[Record any](rows *rowReader, source table) (records []*Record) {
	for _, value := range rows.scanPrefix(source.encodePrefix()) {
		records = append(records, decodeRecord[Record](rows, value))
	}
	return records
}

// applyCaches are what only Apply reads from memory, and modifies in place.
type applyCaches struct {
	// digests is indexed by partition.
	digests []partitionDigest
	// changeIndexes is indexed by changeHash.getSlot.
	changeIndexes []model.LogIndex
	sessions      map[uint64]*session
	// storedUsage has the rows of tableUsage that were written since the start.
	storedUsage map[model.BucketID]indexquery.Usage
	newBlobs    *blobFilter
	gaps        historyGaps
}

func loadApplyCaches(rows *rowReader, stored *header, cacheBytes int64) *applyCaches {
	loaded := &applyCaches{
		digests:       make([]partitionDigest, stored.MapHeader.PartitionCount),
		changeIndexes: make([]model.LogIndex, changeSlotCount),
		sessions:      map[uint64]*session{},
		storedUsage:   map[model.BucketID]indexquery.Usage{},
		newBlobs:      newBlobFilter(cacheBytes/blobFilterDivisor, stored.Generation),
		gaps:          historyGaps{},
	}
	for key, value := range rows.scanPrefix(tableDigest.encodePrefix()) {
		row := rows.decodeDigestRow(value)
		// loadRecentBlobs completes the total.
		loaded.digests[decodeNumber(key)] = partitionDigest{row: row, total: row.digest}
	}
	for key, value := range rows.scanPrefix(tableChange.encodePrefix()) {
		index, _ := rows.decodeUvarint(value)
		loaded.changeIndexes[decodeNumber(key)] = model.LogIndex(index)
	}
	return loaded
}
