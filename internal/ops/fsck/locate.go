package fsck

import (
	"context"
	"slices"
	"time"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/wire"
)

// MaxVerifiedObjectBytes is the largest object whose bytes LocateObject verifies without being asked.
const MaxVerifiedObjectBytes = 64 << 20

// Location says where the current version of an object is stored. Its JSON form is the output of
// `object locate --json`.
type Location struct {
	Bucket     string    `json:"bucket"`
	Key        string    `json:"key"`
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
// key gives model.CodeNotFound.
func LocateObject(ctx context.Context, index Index, bucket, key string, isDeep bool) (*Location, error) {
	object, err := resolveCurrentVersion(ctx, index, bucket, key)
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

func resolveCurrentVersion(ctx context.Context, index Index, bucket, key string) (*model.Object, error) {
	query := &indexquery.ResolveQuery{Bucket: bucket, Key: key, Version: model.LatestVersion, IncludeConfig: true}
	results, _, err := index.QueryAll(ctx, []indexquery.Query{{Resolve: query}})
	if err != nil {
		return nil, err
	}
	switch result := results[0]; {
	case result.Error != nil:
		return nil, result.Error
	case result.Bucket == nil:
		return nil, model.Errorf(model.CodeNotFound, "no bucket is named %q", bucket)
	case result.Object == nil:
		return nil, model.Errorf(model.CodeNotFound, "bucket %q has no object with the key %q", bucket, key)
	case result.Object.IsDeleteMarker:
		return nil, model.Errorf(model.CodeNotFound, "the current version of %q in bucket %q is a delete marker",
			key, bucket)
	default:
		return result.Object, nil
	}
}

func (l *Location) addBlob(placementMap *ring.Map, blob *blobCopies) {
	added := BlobLocation{
		ID:        blob.ref.ID.String(),
		Size:      int64(blob.ref.Size),
		Partition: placementMap.LocateBlob(blob.ref.ID).ID,
	}
	for position, id := range blob.nodes {
		node, state := placementMap.GetNode(id), blob.states[position]
		added.Copies = append(added.Copies,
			CopyLocation{Node: node.Name, Rack: node.Rack, Host: node.Host, State: copyStateNames[state]})
		if state == wire.CopyPresent {
			l.Nodes = append(l.Nodes, node.Name)
		}
	}
	l.IntactCopyCount = min(l.IntactCopyCount, blob.countState(wire.CopyPresent))
	l.Blobs = append(l.Blobs, added)
}
