package fsck

import (
	"cmp"
	"context"
	"slices"
	"time"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/wire"
	"photostore/internal/ops/indexread"
)

// MaxVerifiedObjectBytes is the largest object whose bytes LocateObject verifies without being asked.
const MaxVerifiedObjectBytes = 64 << 20

// Location says where a version of an object is stored. Its JSON form is the output of
// `object locate --json`.
type Location struct {
	Bucket     string    `json:"bucket"`
	Key        string    `json:"key"`
	VersionID  string    `json:"version_id"`
	Size       int64     `json:"size"`
	ETag       string    `json:"etag"`
	ModifiedAt time.Time `json:"modified_at"`
	// Nodes are the sorted names of the data nodes that have shown an intact copy of one of the blobs.
	Nodes        []string `json:"nodes"`
	ReplicaCount int      `json:"replicas"`
	// IntactCopyCount is the fewest intact copies that a blob has, or ReplicaCount for an empty object.
	IntactCopyCount int `json:"intact_copies"`
	// IsVerified means that the nodes have read every byte, and not only looked the blobs up.
	IsVerified bool           `json:"verified"`
	Blobs      []BlobLocation `json:"blobs"`
}

// BlobLocation lists the copies of one blob.
type BlobLocation struct {
	ID        string            `json:"id"`
	Size      int64             `json:"size"`
	Partition model.PartitionID `json:"partition"`
	Copies    []CopyLocation    `json:"copies"`
}

// CopyLocation is what one holder of a blob's partition answered.
type CopyLocation struct {
	Node string `json:"node"`
	Zone string `json:"zone"`
	Rack string `json:"rack"`
	Host string `json:"host"`
	// State is "intact", "corrupt", "missing" or "unreachable".
	State string `json:"state"`
}

var copyStateNames = map[wire.CopyState]string{
	wire.CopyPresent: "intact", wire.CopyCorrupt: "corrupt", wire.CopyMissing: "missing", copyUnknown: "unreachable",
}

// LocateObject asks every holder of the object's blobs for the state of its copy. The holders verify
// every byte if isDeep is set or the object has at most MaxVerifiedObjectBytes. An absent bucket or
// key gives model.CodeNotFound. An empty versionID selects the current version.
func LocateObject(ctx context.Context, index Index, bucket, key, versionID string, isDeep bool) (*Location, error) {
	object, ids, err := resolveVersion(ctx, index, bucket, key, versionID)
	if err != nil {
		return nil, err
	}
	placementMap, err := index.RefreshMap(ctx)
	if err != nil {
		return nil, err
	}
	location := &Location{
		Bucket:          bucket,
		Key:             key,
		VersionID:       formatVersionID(ids, object),
		Size:            object.Size,
		ETag:            object.FormatETag(),
		ModifiedAt:      time.UnixMilli(object.ModifiedAt).UTC(),
		ReplicaCount:    placementMap.GetReplicaCount(),
		IntactCopyCount: placementMap.GetReplicaCount(),
		IsVerified:      isDeep || object.Size <= MaxVerifiedObjectBytes,
		Nodes:           []string{},
		Blobs:           []BlobLocation{},
	}
	blobs := make([]*blobCopies, len(object.Blobs))
	for position, ref := range object.Blobs {
		blobs[position] = &blobCopies{ref: ref, nodes: placementMap.LocateBlob(ref.ID).ListHolders()}
	}
	newNodeClient(index.GetTransport()).checkCopies(ctx, placementMap, blobs, location.IsVerified)
	// A cancelled call looks like an unreachable node.
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	for _, blob := range blobs {
		location.addBlob(placementMap, blob)
	}
	slices.Sort(location.Nodes)
	location.Nodes = slices.Compact(location.Nodes)
	return location, nil
}

func resolveVersion(
	ctx context.Context, index Index, bucket, key, versionID string,
) (*model.Object, *model.IDCodec, error) {
	query := indexquery.ResolveQuery{Bucket: bucket, Key: key, IncludeConfig: true}
	result, state, err := indexread.RunQuery(ctx, index, indexquery.Query{Resolve: new(query)})
	ids := model.NewIDCodec(state.IDKey)
	if err == nil && versionID != "" {
		query.Version = model.NullVersion
		if versionID != nullVersionID {
			query.Version = model.VersionID(cmp.Or(ids.ParseID(versionID), model.UnassignedID))
		}
		result, _, err = indexread.RunQuery(ctx, index, indexquery.Query{Resolve: &query})
	}
	switch {
	case err != nil:
	case result.Bucket == nil:
		err = model.Errorf(model.CodeNotFound, "no bucket is named %q", bucket)
	case result.Object == nil && versionID != "":
		err = model.Errorf(model.CodeNotFound, "%q in bucket %q has no version %q", key, bucket, versionID)
	case result.Object == nil:
		err = model.Errorf(model.CodeNotFound, "bucket %q has no object with the key %q", bucket, key)
	case result.Object.IsDeleteMarker:
		err = model.Errorf(model.CodeNotFound, "the %s version of %q in bucket %q is a delete marker",
			cmp.Or(versionID, "current"), key, bucket)
	}
	return result.Object, ids, err
}

func (l *Location) addBlob(placementMap *ring.Map, blob *blobCopies) {
	added := BlobLocation{
		ID:        blob.ref.ID.String(),
		Size:      int64(blob.ref.Size),
		Partition: placementMap.LocateBlob(blob.ref.ID).ID,
	}
	for position, id := range blob.nodes {
		node, state := placementMap.GetNode(id), blob.states[position]
		added.Copies = append(added.Copies, CopyLocation{
			Node: node.Name, Zone: node.Zone, Rack: node.Rack, Host: node.Host, State: copyStateNames[state],
		})
		if state == wire.CopyPresent {
			l.Nodes = append(l.Nodes, node.Name)
		}
	}
	l.IntactCopyCount = min(l.IntactCopyCount, blob.countState(wire.CopyPresent))
	l.Blobs = append(l.Blobs, added)
}
