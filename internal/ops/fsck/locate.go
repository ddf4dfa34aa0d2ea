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
	Bucket       string    `json:"bucket"`
	Key          string    `json:"key"`
	VersionID    string    `json:"version_id"`
	Size         int64     `json:"size"`
	ETag         string    `json:"etag"`
	ModifiedAt   time.Time `json:"modified_at"`
	StorageClass string    `json:"storage_class"`
	// Nodes are the sorted names of the data nodes that have shown an intact copy of a blob or of a fragment.
	Nodes        []string `json:"nodes"`
	ReplicaCount int      `json:"replicas"`
	// IntactCopyCount is the fewest intact copies that a blob has, and at most ReplicaCount. A coded blob has as many
	// as the fragments whose loss would make it unreadable.
	IntactCopyCount int `json:"intact_copies"`
	// UnknownCopyNodes maps the nodes that have neither shown nor ruled out a copy to the reason.
	UnknownCopyNodes map[string]string `json:"unknown_copy_nodes,omitempty"`
	// WeakestStripe has the fewest spare fragments. It is nil without a coded blob, or if another lacks replicas.
	WeakestStripe *StripeLocation `json:"weakest_stripe,omitempty"`
	// IsVerified means that the nodes have read every byte, and not only looked the blobs up.
	IsVerified bool           `json:"verified"`
	Blobs      []BlobLocation `json:"blobs"`
}

// BlobLocation lists the copies of one blob, or those of the fragments of its stripe.
type BlobLocation struct {
	ID   string `json:"id"`
	Size int64  `json:"size"`
	// Partition is that of a coded blob's own fragment.
	Partition model.PartitionID `json:"partition"`
	// Stripe is nil for a blob with replicas.
	Stripe *StripeLocation `json:"stripe,omitempty"`
	Copies []CopyLocation  `json:"copies"`
}

// StripeLocation describes the stripe of a coded blob.
type StripeLocation struct {
	ID   string `json:"id"`
	Code string `json:"code"`
	// Any RequiredFragmentCount of the fragments give the blob, and so does its own.
	FragmentCount         int `json:"fragments"`
	IntactFragmentCount   int `json:"intact_fragments"`
	RequiredFragmentCount int `json:"required_fragments"`
}

func (s *StripeLocation) countSpareFragments() int {
	return s.IntactFragmentCount - s.RequiredFragmentCount
}

// CopyLocation is what one holder of a partition answered.
type CopyLocation struct {
	// Content is "replica", or for a fragment "own", "parity" or "neighbour".
	Content   string            `json:"content"`
	Partition model.PartitionID `json:"partition"`
	Node      string            `json:"node"`
	Zone      string            `json:"zone"`
	Rack      string            `json:"rack"`
	Host      string            `json:"host"`
	// State is "intact", "corrupt", "missing", "unreachable", or "unknown" if the node cannot read its disk or SSD.
	State string `json:"state"`
}

var copyStateNames = map[wire.CopyState]string{
	wire.CopyPresent: "intact", wire.CopyCorrupt: "corrupt", wire.CopyMissing: "missing",
	wire.CopyUnknown: "unknown", copyUnanswered: "unreachable",
}

// LocateObject asks every holder of the object's blobs for the state of its copy. The holders verify
// every byte if isDeep is set or the object has at most MaxVerifiedObjectBytes, which a read-only credential does not
// allow. An absent bucket or key gives model.CodeNotFound. An empty versionID selects the current version.
func LocateObject(ctx context.Context, index Index, bucket, key, versionID string, isDeep bool) (*Location, error) {
	isReadOnly := index.GetTransport().IsReadOnly()
	if isDeep && isReadOnly {
		return nil, model.Errorf(model.CodeAccessDenied,
			"a read-only credential does not allow verifying the bytes; omit --deep, or use the cluster secret")
	}
	object, ids, err := resolveVersion(ctx, index, bucket, key, versionID)
	if err != nil {
		return nil, err
	}
	a := &audit{index: index, nodes: newNodeClient(index.GetTransport()), verifiesStripes: true}
	a.options.Deep = isDeep || (object.Size <= MaxVerifiedObjectBytes && !isReadOnly)
	blobs := newStoredBlobs(object.Blobs)
	placementMap, err := a.checkHolders(ctx, blobs)
	// A cancelled call looks like an unreachable node.
	if err := cmp.Or(err, ctx.Err()); err != nil {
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
		IsVerified:      a.options.Deep,
		StorageClass:    object.StorageClass.String(),
		Nodes:           []string{},
		Blobs:           []BlobLocation{},
	}
	location.UnknownCopyNodes = a.nodes.describeFailures()
	for _, blob := range blobs {
		location.addBlob(placementMap, blob)
	}
	if slices.ContainsFunc(blobs,
		func(blob *storedBlob) bool { return blob.stripe == nil && !blob.isComplete(placementMap) }) {
		location.WeakestStripe = nil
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

func (l *Location) addBlob(placementMap *ring.Map, blob *storedBlob) {
	added := BlobLocation{
		ID:        blob.ref.ID.String(),
		Size:      int64(blob.ref.Size),
		Partition: placementMap.LocateBlob(blob.parts[0].ref.ID).ID,
	}
	for index, part := range blob.parts {
		for position, id := range part.nodes {
			node, state := placementMap.GetNode(id), part.states[position]
			added.Copies = append(added.Copies, CopyLocation{
				Content: blob.describePart(index), Partition: placementMap.LocateBlob(part.ref.ID).ID,
				Node: node.Name, Zone: node.Zone, Rack: node.Rack, Host: node.Host, State: copyStateNames[state],
			})
			if state == wire.CopyPresent {
				l.Nodes = append(l.Nodes, node.Name)
			}
		}
	}
	intactCount := blob.parts[0].countState(wire.CopyPresent)
	if stripe := blob.stripe; stripe != nil {
		added.Stripe = &StripeLocation{
			ID: stripe.ID.String(), Code: stripe.Code.String(), FragmentCount: len(blob.parts),
			IntactFragmentCount: blob.countParts(hasIntactCopy), RequiredFragmentCount: len(stripe.Members),
		}
		intactCount = max(intactCount, added.Stripe.countSpareFragments()+1)
		if l.WeakestStripe == nil || added.Stripe.countSpareFragments() < l.WeakestStripe.countSpareFragments() {
			l.WeakestStripe = added.Stripe
		}
	}
	l.IntactCopyCount, l.Blobs = min(l.IntactCopyCount, intactCount), append(l.Blobs, added)
}

func (b *storedBlob) describePart(index int) string {
	switch {
	case b.stripe == nil:
		return "replica"
	case index == 0:
		return "own"
	case index <= int(b.stripe.Code.ParityCount):
		return "parity"
	}
	return "neighbour"
}
