package salvage

import (
	"context"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/seal"
	"photostore/internal/ops/indexread"
)

// The other blobs of a fragment's upload may be on a disk that returns late. A fragment therefore keeps
// its descriptor, and a later run joins it with the blobs that it finds.

// descriptorHeader has a fragment's descriptor, except for the headers and tags, which the fragment has as its
// own. It lacks metadataPrefix, so it survives if another restore salvages the fragment itself.
const descriptorHeader = "x-amz-meta-fragment-descriptor"

// copiesHeader has the result of listCopyNames for a fragment, unless its request has failed. Collection removes those
// copies, and they still count if a late disk has another.
const copiesHeader = metadataPrefix + "copies"

// formatOrigin names the multipart upload, or else the request, that wrote a blob.
func formatOrigin(descriptor *seal.Descriptor) string {
	if descriptor.Upload != 0 {
		return fmt.Sprintf("upload-%016x", uint64(descriptor.Upload))
	}
	return fmt.Sprintf("request-%016x", descriptor.Transfer)
}

// newFragment returns a fragment whose position begins with formatOrigin, and has the same length for all
// blobs of that origin.
func newFragment(found *piece) *upload {
	descriptor, position := found.descriptor, formatOrigin(found.descriptor)
	if descriptor.Upload != 0 {
		position += fmt.Sprintf("-part-%05d-request-%016x", descriptor.PartNumber, descriptor.Transfer)
	}
	return &upload{
		id: fmt.Sprintf("%016x-%d", descriptor.Transfer, descriptor.Index), pieces: []*piece{found},
		position:  fmt.Sprintf("%s-offset-%012d", position, int64(descriptor.Index)*model.MaxContentSize),
		writtenAt: descriptor.WrittenAt,
	}
}

func encodeFragmentDescriptor(descriptor seal.Descriptor) (attributes model.Attributes) {
	if descriptor.Summary != nil {
		summary := *descriptor.Summary
		attributes.Headers, attributes.Tags = removeSalvageHeaders(summary.Attributes.Headers), summary.Attributes.Tags
		summary.Attributes.Tags = nil
		summary.Attributes.Headers = slices.DeleteFunc(slices.Clone(summary.Attributes.Headers),
			func(header model.Pair) bool { return !strings.HasPrefix(header.Name, metadataPrefix) })
		descriptor.Summary = &summary
	}
	encoded := base64.RawURLEncoding.EncodeToString(codec.Marshal(&descriptor))
	attributes.Headers = slices.Insert(attributes.Headers, 0, model.Pair{Name: descriptorHeader, Value: encoded})
	return attributes
}

// decodeFragmentDescriptor returns nil for an object that encodeFragmentDescriptor has not described.
func decodeFragmentDescriptor(attributes model.Attributes) *seal.Descriptor {
	if len(attributes.Headers) == 0 || attributes.Headers[0].Name != descriptorHeader {
		return nil
	}
	descriptor := &seal.Descriptor{}
	encoded, err := base64.RawURLEncoding.DecodeString(attributes.Headers[0].Value)
	if err != nil || codec.Unmarshal(encoded, descriptor) != nil {
		return nil
	}
	if descriptor.Summary != nil {
		original := &descriptor.Summary.Attributes
		original.Headers = append(removeSalvageHeaders(attributes.Headers[1:]), original.Headers...)
		original.Tags = attributes.Tags
	} else if descriptor.Upload != 0 && descriptor.PartNumber == 0 {
		return nil
	}
	return descriptor
}

// storedFragments has the objects of a bucket of fragments that belong to one key, by formatOrigin.
type storedFragments struct {
	bucket   *model.Bucket
	versions map[string][]*model.Object
}

// readFragments finds the fragments that have the origin of one of pieces.
func (s *salvager) readFragments(
	ctx context.Context, bucket, key string, pieces []*piece,
) (stored storedFragments, err error) {
	stored.bucket, err = s.buckets.findBucket(ctx, formatBucketName(fragmentBucketPrefix, bucket))
	if stored.bucket == nil || !HoldsCopies(stored.bucket) {
		return stored, err
	}
	stored.versions = map[string][]*model.Object{}
	for _, found := range pieces {
		if !found.hasSiblings() {
			continue
		}
		origin, fragment := formatOrigin(found.descriptor), newFragment(found)
		if _, isRead := stored.versions[origin]; isRead {
			continue
		}
		_, fragmentKey := fragment.formatDestination(bucket, key)
		var lookups []indexquery.ResolveQuery
		err = indexread.WalkKeys(ctx, s.index, stored.bucket.ID,
			strings.TrimSuffix(fragmentKey, fragment.position)+origin, func(keys []indexread.KeyHistory) error {
				for _, history := range keys {
					lookups = append(lookups, indexquery.ResolveQuery{Bucket: stored.bucket.Name, Key: history[0].Key})
				}
				return nil
			})
		if err == nil {
			stored.versions[origin], err = indexread.ResolveVersions(ctx, s.index, lookups)
		}
		if err != nil {
			return stored, err
		}
	}
	return stored, nil
}

// addFragments appends to pieces the fragments whose original blobs the search has not found. The pieces of the
// other fragments get the copies in copiesHeader.
func (s *salvager) addFragments(pieces []*piece, stored storedFragments) []*piece {
	if len(stored.versions) == 0 {
		return pieces
	}
	piecesByID := map[string]*piece{}
	for _, found := range pieces {
		if found.descriptor != nil {
			piecesByID[newFragment(found).id] = found
		}
	}
	for origin, versions := range stored.versions {
		for _, version := range versions {
			if version == nil || len(version.Blobs) > 1 {
				continue
			}
			added := &piece{records: make([]record, 1), descriptor: decodeFragmentDescriptor(version.Attributes)}
			if added.descriptor == nil || formatOrigin(added.descriptor) != origin {
				continue
			}
			if found := piecesByID[newFragment(added).id]; found != nil {
				s.addNamedCopies(found, strings.Fields(findHeader(version, copiesHeader)))
				continue
			}
			for _, ref := range version.Blobs {
				added.records[0].Ref, added.seal = ref, version.Seals.GetSeal(0)
				added.records[0].Nodes = s.placementMap.LocateBlob(ref.ID).ListHolders()
			}
			pieces = append(pieces, added)
		}
	}
	return pieces
}

// markFailedFragments sets upload.failure of each fragment whose request has a failure record among pieces.
func markFailedFragments(uploads []*upload, pieces []*piece) {
	failures := map[uint64]model.Code{}
	for _, found := range pieces {
		if found.descriptor != nil && found.descriptor.Failure != "" {
			failures[found.descriptor.Transfer] = found.descriptor.Failure
		}
	}
	for _, found := range uploads {
		if descriptor := found.pieces[0].descriptor; found.position != "" && descriptor != nil {
			found.failure = failures[descriptor.Transfer]
		}
	}
}

// removeFragments runs once the whole upload is salvaged, so that a DELETE of the object erases all of its bytes.
func (s *salvager) removeFragments(ctx context.Context, stored storedFragments, origin string) error {
	var deletions []indexcmd.Command
	for _, version := range stored.versions[origin] {
		if version != nil && !version.IsDeleteMarker {
			deletions = append(deletions, buildVersionDeletion(stored.bucket, version))
		}
	}
	return commitCommands(ctx, s.index, deletions)
}
