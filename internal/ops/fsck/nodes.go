package fsck

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
)

const (
	// callTimeout covers a node whose disk hangs. The transport detects a dead node sooner.
	callTimeout = time.Minute
	// A node that is not known to be down is called again every retryDelay within retryWindow.
	retryWindow = time.Second
	retryDelay  = 300 * time.Millisecond
)

// copyUnanswered is the state of a copy on a node that did not answer.
const copyUnanswered wire.CopyState = 255

// nodeClient calls data nodes, and stops calling one that has failed to answer.
type nodeClient struct {
	transport *rpc.Client
	mutex     sync.Mutex
	failures  map[model.NodeID]nodeFailure
	// uncertainNodes have answered, but could not rule out a copy. They are still called.
	uncertainNodes map[model.NodeID]UnsearchedNode
}

// UnsearchedNode is a node that may hold a copy which it has not shown.
type UnsearchedNode struct {
	*ring.Node
	// Uncertainty is zero if the node did not answer.
	Uncertainty wire.Uncertainty
}

// IsReplaced reports whether the copy could only be on a disk or in a log directory that an operator has replaced.
func (n UnsearchedNode) IsReplaced() bool {
	return n.State == ring.NodeReplaced || n.Uncertainty.Kind == wire.UncertaintyReplacedLog
}

type nodeFailure struct {
	node *ring.Node
	err  error
}

func newNodeClient(transport *rpc.Client) *nodeClient {
	return &nodeClient{
		transport: transport, failures: map[model.NodeID]nodeFailure{},
		uncertainNodes: map[model.NodeID]UnsearchedNode{},
	}
}

// callNode returns the node's response, or nil if it gives none.
func callNode[Request, Response any](
	ctx context.Context, c *nodeClient, node *ring.Node, method rpc.Method[Request, Response], request *Request,
) *Response {
	c.mutex.Lock()
	failure, hasFailed := c.failures[node.ID]
	c.mutex.Unlock()
	// A node that has restarted since its failure is tried again.
	if hasFailed && failure.node.Incarnation >= node.Incarnation {
		return nil
	}
	for startTime := time.Now(); ; {
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		response, err := method.Call(callContext, c.transport, node.Address, request)
		cancel()
		if code := model.CodeOf(err); err == nil || code == model.CodeBlobMissing || code == model.CodeBlobCorrupt {
			return response
		}
		if time.Since(startTime) > retryWindow || node.Health.IsDown || wait.Sleep(ctx, retryDelay) != nil {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			// A cancelled call says nothing about the node, and other workers may continue.
			if ctx.Err() == nil {
				c.failures[node.ID] = nodeFailure{node: node, err: err}
			}
			return nil
		}
	}
}

func (c *nodeClient) recordUncertainty(node *ring.Node, uncertainty wire.Uncertainty) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if uncertainty.Kind > c.uncertainNodes[node.ID].Uncertainty.Kind {
		c.uncertainNodes[node.ID] = UnsearchedNode{Node: node, Uncertainty: uncertainty}
	}
}

// describeFailures covers the nodes of listUnsearchedNodes that are not replaced. The name of a replaced disk belongs
// to another one now.
func (c *nodeClient) describeFailures() map[string]string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	descriptions := map[string]string{}
	for _, node := range c.uncertainNodes {
		if !node.IsReplaced() {
			descriptions[node.Name] = node.Uncertainty.Reason
		}
	}
	for _, failure := range c.failures {
		if failure.node.State != ring.NodeReplaced {
			descriptions[failure.node.Name] = failure.err.Error()
		}
	}
	return descriptions
}

func (c *nodeClient) listUnsearchedNodes() []UnsearchedNode {
	nodes := maps.Clone(c.uncertainNodes)
	for id, failure := range c.failures {
		nodes[id] = UnsearchedNode{Node: failure.node}
	}
	return slices.Collect(maps.Values(nodes))
}

// blobCopies is a blob, some nodes, and the state of the copy on each of them.
type blobCopies struct {
	ref    model.BlobRef
	nodes  []model.NodeID
	states []wire.CopyState
}

// selectNodes returns the nodes whose copy satisfies the predicate.
func (b *blobCopies) selectNodes(predicate func(wire.CopyState) bool) []model.NodeID {
	var selected []model.NodeID
	for index, state := range b.states {
		if predicate(state) {
			selected = append(selected, b.nodes[index])
		}
	}
	return selected
}

func (b *blobCopies) countState(expected wire.CopyState) int {
	count := 0
	for _, state := range b.states {
		if state == expected {
			count++
		}
	}
	return count
}

func isStored(state wire.CopyState) bool {
	return state == wire.CopyPresent || state == wire.CopyCorrupt
}

func isUnknown(state wire.CopyState) bool {
	return state == wire.CopyUnknown || state == copyUnanswered
}

func isCorrupt(state wire.CopyState) bool { return state == wire.CopyCorrupt }

// checkCopies sets the states of the blobs. It asks all nodes in parallel, one call at a time each.
func (c *nodeClient) checkCopies(ctx context.Context, placementMap *ring.Map, blobs []*blobCopies, deep bool) {
	// The copies are numbered in the order of blobs. A node's request has its copies in the same order.
	var copyCount int
	var countsByNode []int
	for _, blob := range blobs {
		copyCount += len(blob.nodes)
		for _, id := range blob.nodes {
			countsByNode = append(countsByNode, make([]int, max(0, int(id)+1-len(countsByNode)))...)
			countsByNode[id]++
		}
	}
	refs, copyNumbers := make([][]model.BlobRef, len(countsByNode)), make([][]int32, len(countsByNode))
	for id, count := range countsByNode {
		refs[id], copyNumbers[id] = make([]model.BlobRef, 0, count), make([]int32, 0, count)
	}
	states, number := slices.Repeat([]wire.CopyState{copyUnanswered}, copyCount), int32(0)
	for _, blob := range blobs {
		blob.states = states[number:][:len(blob.nodes):len(blob.nodes)]
		for _, id := range blob.nodes {
			refs[id], copyNumbers[id] = append(refs[id], blob.ref), append(copyNumbers[id], number)
			number++
		}
	}
	var calls sync.WaitGroup
	for id := range refs {
		if node := placementMap.GetNode(model.NodeID(id)); node != nil && len(refs[id]) > 0 {
			setState := func(index int, state wire.CopyState) { states[copyNumbers[id][index]] = state }
			calls.Go(func() { c.checkCopiesOnNode(ctx, node, refs[id], deep, setState) })
		}
	}
	calls.Wait()
}

// checkCopiesOnNode passes to visit the state of each of refs, until the node fails to answer.
func (c *nodeClient) checkCopiesOnNode(
	ctx context.Context, node *ring.Node, refs []model.BlobRef, deep bool, visit func(index int, state wire.CopyState),
) {
	for checkedCount := 0; checkedCount < len(refs); {
		request := &wire.CheckCopiesRequest{
			DiskID: node.Disk, Blobs: refs[checkedCount:min(len(refs), checkedCount+wire.MaxAuditCount)], Deep: deep,
		}
		response := callNode(ctx, c, node, wire.MethodCheckCopies, request)
		if response == nil {
			return
		}
		c.recordUncertainty(node, response.Uncertainty)
		for _, state := range response.States {
			visit(checkedCount, state)
			checkedCount++
		}
	}
}

// listCopies passes to visit each page of the node's copies in a range of partitions.
func (c *nodeClient) listCopies(
	ctx context.Context, node *ring.Node, partitions partitionRange, visit func([]model.BlobRef) error,
) error {
	for from := (&wire.CopyPosition{Partition: partitions.Start}); from != nil; {
		response := callNode(ctx, c, node, wire.MethodListCopies, &wire.ListCopiesRequest{
			DiskID: node.Disk, From: *from, EndPartition: partitions.End,
		})
		if response == nil {
			return nil
		}
		if err := visit(response.Blobs); err != nil {
			return err
		}
		from = response.Next
	}
	return nil
}

// readName returns the bucket and key from the first copy that has them, or empty strings.
func (c *nodeClient) readName(ctx context.Context, placementMap *ring.Map, blob *blobCopies) (bucket, key string) {
	for _, id := range blob.nodes {
		node := placementMap.GetNode(id)
		if node == nil {
			continue
		}
		if name := callNode(ctx, c, node, wire.MethodReadCopyName,
			&wire.ReadCopyNameRequest{DiskID: node.Disk, ID: blob.ref.ID}); name != nil {
			return name.Bucket, name.Key
		}
	}
	return "", ""
}
