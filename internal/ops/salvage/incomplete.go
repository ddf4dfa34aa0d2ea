package salvage

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

// The value of incompleteHeader lists the copies that salvage has found, because collection may remove them before a
// late disk returns with another.

// listCopyNames returns BLOB@DISK for each copy of the last piece of found, sorted.
func (s *salvager) listCopyNames(found *upload) (names []string) {
	for _, stored := range found.pieces[len(found.pieces)-1].records {
		for _, id := range stored.Nodes {
			names = append(names, formatCopyName(stored.Ref.ID, s.placementMap.GetNode(id)))
		}
	}
	slices.Sort(names)
	return names
}

func formatCopyName(id model.BlobID, node *ring.Node) string {
	return fmt.Sprintf("%s@%x", id, uint64(node.Disk))
}

// addNamedCopies appends to the records of found the nodes in names, which is an earlier result of listCopyNames.
func (s *salvager) addNamedCopies(found *piece, names []string) {
	for index := range found.records {
		stored := &found.records[index]
		for node := range s.placementMap.Nodes() {
			if slices.Contains(names, formatCopyName(stored.Ref.ID, node)) && !slices.Contains(stored.Nodes, node.ID) {
				stored.Nodes = append(slices.Clip(stored.Nodes), node.ID)
			}
		}
	}
}

// countNamedCopies is upload.countCopies for the results of listCopyNames.
func countNamedCopies(names []string) (count int) {
	countsByBlob := map[string]int{}
	for _, name := range names {
		blob, _, _ := strings.Cut(name, "@")
		countsByBlob[blob]++
		count = max(count, countsByBlob[blob])
	}
	return count
}

// getRecordedCopyNames returns nothing unless salvaged has incompleteHeader.
func getRecordedCopyNames(salvaged *model.Object) []string {
	return strings.Fields(findHeader(salvaged, incompleteHeader))
}

// countOriginalCopies is countCopies, except that the salvaged copy of an incomplete upload counts as that upload did.
func (u *upload) countOriginalCopies() int {
	if u.last != nil && u.last.IsSalvageCopy {
		if names := getRecordedCopyNames(u.last.Summary); len(names) > 0 {
			return countNamedCopies(names)
		}
	}
	return u.countCopies()
}

// recountCopies adds the copies of found to those that an earlier run has recorded, if it has marked found as
// incomplete. It writes the version again, so that a later restore also finds the result on the disks.
func (s *salvager) recountCopies(
	ctx context.Context, found *upload, name ObjectName, salvagedVersions []*model.Object,
) error {
	index := slices.IndexFunc(salvagedVersions, func(version *model.Object) bool {
		return version.IsDeleteMarker || found.isSalvagedAs(version) // A marker rejects the versions behind it.
	})
	marked := salvagedVersions[index]
	recordedNames := getRecordedCopyNames(marked)
	if len(recordedNames) == 0 || found.failure != "" || (found.last != nil && found.last.IsSalvageCopy) {
		return nil
	}
	names := slices.Compact(slices.Sorted(slices.Values(slices.Concat(recordedNames, s.listCopyNames(found)))))
	if len(names) == len(recordedNames) {
		return nil
	}
	if s.Writer == nil {
		return fmt.Errorf("upload %s is salvaged as incomplete, but a late disk has another copy", found.id)
	}
	attributes := marked.Attributes
	attributes.Headers = slices.DeleteFunc(slices.Clone(attributes.Headers), func(header model.Pair) bool {
		return header.Name == incompleteHeader
	})
	if countNamedCopies(names) < s.getMinCopyCount() {
		attributes.Headers = append(attributes.Headers,
			model.Pair{Name: incompleteHeader, Value: strings.Join(names, " ")})
	}
	// The new version's ID no longer shows replay.mayPrecedeDelete that the backup had the upload.
	if uint64(marked.Version) <= s.findRestorePoint(found).LastID && findHeader(marked, supersededHeader) == "" {
		attributes.Headers = append(attributes.Headers, model.Pair{Name: supersededHeader, Value: "true"})
	}
	destinationName, _ := found.formatDestination(name.Bucket, name.Key)
	destination, err := s.buckets.ensureOwnBucket(ctx, buildSalvageBucket(destinationName))
	if err != nil {
		return err
	}
	err = s.writeVersion(ctx, Version{
		Bucket: destination.ID, OriginalBucketName: name.Bucket, Key: name.Key, Attributes: attributes,
		ChecksumAlgorithm: marked.Checksum.Algorithm, Size: found.getSize(),
		Condition: indexcmd.Condition{IfVersion: salvagedVersions[0].Version},
	}, found)
	if err == nil {
		_, err = s.index.Commit(ctx, buildVersionDeletion(destination, marked))
	}
	return err
}
