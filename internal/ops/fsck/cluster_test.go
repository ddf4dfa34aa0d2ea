package fsck

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/rpc/rpctest"
	"photostore/internal/cluster/wire"
)

const (
	testPartitionCount = 128
	testEndPartition   = model.FirstSlotPartition + 2*model.GroupStride
	// testPageSize makes every listing take several pages.
	testPageSize = 2
	// Blobs of oldGeneration are due for collection.
	oldGeneration, testFloor, testGeneration = 1, 12, 20
)

// testCode is that of the only stripe group, whose slot s belongs to node s + 1.
var testCode = model.StripeCode{DataCount: 2, ParityCount: 2}

// fakeCluster is an index and four data nodes in memory. Nodes 1 to 3 own every partition at first.
type fakeCluster struct {
	t         *testing.T
	transport *rpc.Client
	nodes     []*ring.Node

	mutex             sync.Mutex
	placementMap      *ring.Map
	manifests         []indexquery.Manifest
	rows              map[model.BlobID]bool
	purged            []model.BlobID
	collectionEnabled bool
	lineage           model.Lineage
	copies            map[model.NodeID]map[model.BlobID]wire.CopyState
	blobCount         int
	// stripes has the stripe in which each coded blob lives. deepCheckCounts counts the reads of each blob.
	stripes         map[model.BlobID]*model.Stripe
	deepCheckCounts map[model.BlobID]int
	// beforeCheck runs once, under mutex, before the next CheckCopies call is answered.
	beforeCheck func()
	// getCollectionProgress, if set, runs under mutex. Without it, the nodes answer like those of release 0.4.0.
	getCollectionProgress func() wire.CollectionProgress
	// failManifests makes the second page of manifests fail.
	failManifests bool
	// splitInterval, unless zero, is the number of manifests between two splits.
	splitInterval int
	// completingUploads become manifests just before the unlinked blobs are listed.
	completingUploads []indexquery.Manifest
}

func startFakeCluster(t *testing.T) *fakeCluster {
	credentials := rpctest.NewCredentials(t)
	c := &fakeCluster{
		t: t, transport: rpctest.NewClient(t, credentials), collectionEnabled: true,
		rows: map[model.BlobID]bool{}, copies: map[model.NodeID]map[model.BlobID]wire.CopyState{},
		stripes: map[model.BlobID]*model.Stripe{}, deepCheckCounts: map[model.BlobID]int{},
	}
	for id := model.NodeID(1); id <= 4; id++ {
		c.copies[id] = map[model.BlobID]wire.CopyState{}
		_, address := rpctest.StartServer(t, credentials, func(server *rpc.Server) { c.registerNode(server, id) })
		c.nodes = append(c.nodes, &ring.Node{
			ID: id, Incarnation: 1, Registration: ring.Registration{
				Name: fmt.Sprintf("data-%d", id), Address: address, Disk: model.DiskID(id),
			},
		})
	}
	c.setOwners(1, 2, 3)
	return c
}

func (c *fakeCluster) setOwners(ids ...model.NodeID) {
	delta := &ring.Delta{
		Header: ring.Header{Epoch: 2, PartitionCount: testPartitionCount, ReplicaCount: 3}, Nodes: c.nodes,
	}
	for id := range model.PartitionID(testPartitionCount) {
		delta.Partitions = append(delta.Partitions, &ring.Partition{
			ID: id, Owners: []ring.Owner{
				{Node: ids[0], Confirmed: 1}, {Node: ids[1], Confirmed: 1}, {Node: ids[2], Confirmed: 1},
			},
		})
	}
	for slot := range testCode.GetSlotCount() {
		delta.Partitions = append(delta.Partitions, &ring.Partition{
			ID: model.GroupID(0).GetSlotPartition(slot), Code: testCode,
			Owners: []ring.Owner{{Node: model.NodeID(slot + 1), Confirmed: 1}},
		})
	}
	var err error
	c.placementMap, err = ring.LoadMap(delta)
	require.NoError(c.t, err)
}

// addCopies stores a new blob on nodes, without telling the index.
func (c *fakeCluster) addCopies(generation model.Generation, nodes ...model.NodeID) model.BlobID {
	c.blobCount++
	id := model.NewBlobID(generation, model.PartitionID(c.blobCount%3*50),
		testPartitionCount, [12]byte{11: byte(c.blobCount)})
	for _, node := range nodes {
		c.copies[node][id] = wire.CopyPresent
	}
	return id
}

// addObject commits a fully replicated object and returns its blobs.
func (c *fakeCluster) addObject(key string, blobCount int) (ids []model.BlobID) {
	manifest := indexquery.Manifest{Bucket: "photos", Key: key, Version: model.VersionID(len(c.manifests) + 1)}
	for range blobCount {
		id := c.addCopies(oldGeneration, 1, 2, 3)
		c.rows[id], ids, manifest.Blobs = true, append(ids, id), append(manifest.Blobs, model.BlobRef{ID: id})
	}
	c.manifests = append(c.manifests, manifest)
	return ids
}

func (c *fakeCluster) removeCopies(id model.BlobID, nodes ...model.NodeID) {
	for _, node := range nodes {
		delete(c.copies[node], id)
	}
}

// listPage returns the first IDs in the set from a position on, and the position of the next page.
func listPage[Value any](
	set map[model.BlobID]Value, from wire.CopyPosition, end model.PartitionID, limit int,
) (page []model.BlobRef, next *wire.CopyPosition) {
	ids := slices.SortedFunc(maps.Keys(set), model.BlobID.Compare)
	for partition := from.Partition; partition < min(end, testEndPartition); partition++ {
		for _, id := range ids {
			if id.Partition(testPartitionCount) != partition ||
				(partition == from.Partition && id.Compare(from.ID) < 0) {
				continue
			}
			if len(page) == limit {
				return page, &wire.CopyPosition{Partition: partition, ID: id}
			}
			page = append(page, model.BlobRef{ID: id})
		}
	}
	return page, nil
}

func (c *fakeCluster) registerNode(server *rpc.Server, node model.NodeID) {
	wire.MethodCheckCopies.Handle(server,
		func(_ context.Context, request *wire.CheckCopiesRequest) (*wire.CheckCopiesResponse, error) {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			if request.DiskID != model.DiskID(node) {
				return nil, model.Errorf(model.CodeWrongCluster, "another disk")
			}
			if c.beforeCheck != nil {
				c.beforeCheck()
				c.beforeCheck = nil
			}
			response := &wire.CheckCopiesResponse{}
			for _, ref := range request.Blobs[:min(len(request.Blobs), testPageSize)] {
				response.States = append(response.States, c.copies[node][ref.ID])
				if request.Deep {
					c.deepCheckCounts[ref.ID]++
				}
			}
			return response, nil
		})
	wire.MethodListCopies.Handle(server,
		func(_ context.Context, request *wire.ListCopiesRequest) (*wire.ListCopiesResponse, error) {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			page, next := listPage(c.copies[node], request.From, request.EndPartition, testPageSize)
			return &wire.ListCopiesResponse{Blobs: page, Next: next}, nil
		})
	wire.MethodGetCollectionProgress.Handle(server,
		func(context.Context, *rpc.Empty) (*wire.CollectionProgress, error) {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			if c.getCollectionProgress == nil {
				return nil, errors.New("unknown method")
			}
			return new(c.getCollectionProgress()), nil
		})
	wire.MethodListRecords.Handle(server,
		func(context.Context, *wire.ListCopiesRequest) (*wire.ListRecordsResponse, error) {
			return &wire.ListRecordsResponse{}, nil
		})
	wire.MethodReadCopyName.Handle(server,
		func(_ context.Context, request *wire.ReadCopyNameRequest) (*wire.ReadCopyNameResponse, error) {
			return &wire.ReadCopyNameResponse{Bucket: "photos", Key: "stored-" + request.ID.String()}, nil
		})
}

func (c *fakeCluster) GetTransport() *rpc.Client { return c.transport }

func (c *fakeCluster) RefreshMap(context.Context) (*ring.Map, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.placementMap, nil
}

func (c *fakeCluster) QueryAll(
	_ context.Context, queries []indexquery.Query,
) ([]indexquery.QueryResult, indexquery.State, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	results := make([]indexquery.QueryResult, len(queries))
	for index, query := range queries {
		if c.failManifests && query.Manifests != nil && len(query.Manifests.Cursor) > 0 {
			return nil, indexquery.State{}, errors.New("no metadata majority")
		}
		results[index] = c.answerQuery(query)
	}
	return results, indexquery.State{Lineage: c.lineage, Generation: testGeneration, Floor: testFloor}, nil
}

func (c *fakeCluster) answerQuery(query indexquery.Query) (result indexquery.QueryResult) {
	switch {
	case query.Settings:
		result.Settings = &model.Settings{CollectionEnabled: c.collectionEnabled}
	case query.Manifests != nil:
		start := len(query.Manifests.Cursor)
		until := cmp.Or(len(query.Manifests.Until), len(c.manifests))
		end := min(start+testPageSize, until)
		result.Manifests = &indexquery.ManifestPage{Manifests: slices.Clone(c.manifests[start:end])}
		if end < until {
			result.Manifests.Next = make([]byte, end)
		}
		for split := c.splitInterval; split > 0 && split < len(c.manifests); split += c.splitInterval {
			result.Manifests.Splits = append(result.Manifests.Splits, make([]byte, split))
		}
	case query.Resolve != nil:
		for _, manifest := range c.manifests {
			if manifest.Version == query.Resolve.Version {
				result.Object = &model.Object{Key: manifest.Key, Version: manifest.Version, Blobs: manifest.Blobs}
			}
		}
	case query.UnlinkedBlobs != nil:
		c.manifests, c.completingUploads = append(c.manifests, c.completingUploads...), nil
		result.UnlinkedBlobs = &indexquery.UnlinkedBlobPage{}
	case query.Partition != nil:
		id := query.Partition.Partition
		page, next := listPage(c.rows, wire.CopyPosition{Partition: id, ID: query.Partition.From},
			id+1, min(query.Partition.Limit, testPageSize))
		result.Partition = &indexquery.PartitionPage{Record: *c.placementMap.GetPartition(id), Blobs: page}
		result.Partition.Holders, _ = c.placementMap.AppendReadOrder(nil, &result.Partition.Record)
		if next != nil {
			result.Partition.Next = &next.ID
		}
	case query.Stripes != nil:
		for _, id := range query.Stripes {
			stripe, firstLiveShard := c.stripes[id], 0
			if stripe != nil {
				firstLiveShard = slices.IndexFunc(stripe.Members,
					func(member model.BlobRef) bool { return c.stripes[member.ID] == stripe })
			}
			result.Stripes = append(result.Stripes, stripe)
			result.FirstLiveShards = append(result.FirstLiveShards, uint8(firstLiveShard))
		}
	case query.Deletions != nil:
		result.Deletions = &indexquery.DeletionPage{}
		if query.Deletions.Generation == testGeneration-1 {
			result.Deletions.Blobs = c.purged
		}
	}
	return result
}
