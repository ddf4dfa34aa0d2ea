package salvage

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
	"photostore/internal/ops/fsck"
	"photostore/internal/ops/indexread"
)

const (
	// rangeCount is the number of ranges in which the ring is scanned. With 2 billion blobs, one holds
	// 8 million of them in memory.
	rangeCount = 256
	// rowsPerPage and pagesPerQuery bound one answer of the index.
	rowsPerPage   = 1000
	pagesPerQuery = 64
	// callTimeout covers a node whose disk hangs. The transport detects a dead node sooner.
	callTimeout = time.Minute
)

// blobSet holds blob IDs.
type blobSet map[model.BlobID]struct{}

func (s blobSet) contains(id model.BlobID) bool {
	_, isFound := s[id]
	return isFound
}

func callNode[Request, Response any](
	ctx context.Context, s *salvager, node *ring.Node, method rpc.Method[Request, Response], request *Request,
) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return method.Call(ctx, s.index.GetTransport(), node.Address, request)
}

// visitNodes runs visit on all nodes at once, except those on which it has failed before.
func (s *salvager) visitNodes(visit func(*ring.Node) error) {
	var calls sync.WaitGroup
	for _, node := range slices.Collect(maps.Values(s.reachableNodes)) {
		calls.Go(func() {
			if err := visit(node); err != nil {
				s.recordUnreachableNode(node, err)
			}
		})
	}
	calls.Wait()
}

func (s *salvager) recordUnreachableNode(node *ring.Node, cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.reachableNodes, node.ID)
	if node.State == ring.NodeReplaced {
		s.replacedDiskCount++
	} else if node.State != ring.NodeRetired {
		s.report.UnreachableNodes[node.Name] = cause.Error()
	}
}

// checkListings records the nodes whose listings may lack a record. It precedes and follows a scan, during which a disk
// may fail or a node may restart with its SSD.
func (s *salvager) checkListings(ctx context.Context) {
	s.visitNodes(func(node *ring.Node) error {
		response, err := callNode(ctx, s, node, wire.MethodCheckCopies, &wire.CheckCopiesRequest{DiskID: node.Disk})
		if err != nil || response.Uncertainty.Kind == 0 {
			return err
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		uncertainty := s.uncertainties[node.ID]
		uncertainty.RaiseTo(response.Uncertainty)
		s.uncertainties[node.ID] = uncertainty
		return nil
	})
}

// excludeUncertainNodes follows the export of what those nodes could read. One with an unavailable device does not
// count as searched, so it deletes nothing until a later run. What the others cannot read is not expected back.
func (s *salvager) excludeUncertainNodes() {
	for id, uncertainty := range s.uncertainties {
		switch node := s.reachableNodes[id]; {
		case node == nil:
		case uncertainty.Kind == wire.UncertaintyUnavailableDevice:
			s.recordUnreachableNode(node, errors.New(uncertainty.Reason))
		default:
			s.replacedDiskCount++
		}
	}
}

// scanDisks adds to the record table every stored blob that no version names.
func (s *salvager) scanDisks(ctx context.Context, index fsck.Index, records *recordTable) error {
	// An upload that was in progress at the backup has its first blobs among these.
	unlinked := blobSet{}
	err := walkUnlinkedBlobs(ctx, index, func(id model.BlobID, _ model.UploadID) { unlinked[id] = struct{}{} })
	if err != nil {
		return err
	}
	partitionCount := s.placementMap.GetPartitionCount()
	step := max(1, partitionCount/rangeCount)
	for start := 0; start < partitionCount; start += step {
		found, err := s.scanRange(ctx, index, model.PartitionID(start), model.PartitionID(start+step), unlinked)
		if err != nil {
			return err
		}
		for _, added := range found {
			if err := records.addRecord(added); err != nil {
				return err
			}
		}
		s.reportProgress(func(progress *Progress) {
			progress.ScannedShare = float64(start+step) / float64(partitionCount)
		})
	}
	return s.scanStripes(ctx, index, records, unlinked)
}

func (s *salvager) scanRange(
	ctx context.Context, index indexread.Index, start, end model.PartitionID, unlinked blobSet,
) (found map[model.BlobID]*record, err error) {
	indexed, err := listIndexedBlobs(ctx, index, start, end)
	if err != nil {
		return nil, err
	}
	found = map[model.BlobID]*record{}
	addCopy := func(node model.NodeID, stored wire.StoredRecord) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		id := stored.Ref.ID
		if found[id] == nil {
			found[id] = &record{IsIndexed: indexed.contains(id)}
		}
		if found[id].Bucket == "" {
			found[id].StoredRecord = stored
		}
		found[id].Nodes = append(found[id].Nodes, node)
	}
	isSelected := func(id model.BlobID) bool { return !indexed.contains(id) || unlinked.contains(id) }
	s.visitNodes(func(node *ring.Node) error {
		ids, err := s.listCopies(ctx, node, start, end, isSelected)
		if err != nil {
			return err
		}
		return s.readRecords(ctx, node, ids, func(stored wire.StoredRecord) {
			if isSelected(stored.Ref.ID) {
				addCopy(node.ID, stored)
			}
		})
	})
	return found, ctx.Err()
}

// listCopies returns the positions of a node's selected copies, in order. It reads nothing from the disk.
func (s *salvager) listCopies(
	ctx context.Context, node *ring.Node, start, end model.PartitionID, isSelected func(model.BlobID) bool,
) (positions []wire.CopyPosition, err error) {
	for from := (&wire.CopyPosition{Partition: start}); from != nil; {
		page, err := callNode(ctx, s, node, wire.MethodListCopies, &wire.ListCopiesRequest{
			DiskID: node.Disk, From: *from, EndPartition: end,
		})
		if err != nil {
			return nil, err
		}
		for _, ref := range page.Blobs {
			if isSelected(ref.ID) {
				positions = append(positions, wire.CopyPosition{
					Partition: ref.ID.Partition(s.placementMap.GetPartitionCount()), ID: ref.ID,
				})
			}
		}
		from = page.Next
	}
	return positions, nil
}

// readRecords visits the records at positions, and some that follow them. The blobs that are newer
// than a backup are at the end of their partitions, so few others are read.
func (s *salvager) readRecords(
	ctx context.Context, node *ring.Node, positions []wire.CopyPosition, visit func(wire.StoredRecord),
) error {
	for len(positions) > 0 {
		from := positions[0]
		request := &wire.ListCopiesRequest{DiskID: node.Disk, From: from, EndPartition: from.Partition + 1}
		page, err := callNode(ctx, s, node, wire.MethodListRecords, request)
		if err != nil {
			return err
		}
		for _, stored := range page.Records {
			visit(stored)
		}
		for len(positions) > 0 && positions[0].Partition == from.Partition &&
			(page.Next == nil || positions[0].ID.Compare(page.Next.ID) < 0) {
			positions = positions[1:]
		}
	}
	return nil
}

// walkUnlinkedBlobs passes a zero upload with a blob that is pending deletion.
func walkUnlinkedBlobs(ctx context.Context, index indexread.Index, visit func(model.BlobID, model.UploadID)) error {
	for query := (&indexquery.UnlinkedBlobsQuery{}); ; {
		result, _, err := indexread.RunQuery(ctx, index, indexquery.Query{UnlinkedBlobs: query})
		if err != nil {
			return err
		}
		page := result.UnlinkedBlobs
		for position, ref := range page.Blobs {
			visit(ref.ID, page.Uploads[position])
		}
		if query.Cursor = page.Next; len(query.Cursor) == 0 {
			return nil
		}
	}
}

func listIndexedBlobs(ctx context.Context, index indexread.Index, start, end model.PartitionID) (blobSet, error) {
	var pending []indexquery.Query
	addQuery := func(partition model.PartitionID, from model.BlobID) {
		pending = append(pending, indexquery.Query{
			Partition: &indexquery.PartitionQuery{Partition: partition, From: from, Limit: rowsPerPage},
		})
	}
	for partition := start; partition < end; partition++ {
		addQuery(partition, model.BlobID{})
	}
	indexed := blobSet{}
	for len(pending) > 0 {
		queries := pending[:min(len(pending), pagesPerQuery)]
		pending = pending[len(queries):]
		results, _, err := index.QueryAll(ctx, queries)
		if err != nil {
			return nil, err
		}
		for _, result := range results {
			if result.Error != nil {
				return nil, result.Error
			}
			for _, ref := range result.Partition.Blobs {
				indexed[ref.ID] = struct{}{}
			}
			if next := result.Partition.Next; next != nil {
				addQuery(result.Partition.Record.ID, *next)
			}
		}
	}
	return indexed, nil
}
