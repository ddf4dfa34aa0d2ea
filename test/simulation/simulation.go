// Package simulation runs a whole cluster from a seed, on a simulated clock, network and disks.
//
// The Raft driver, the commit core, the index, the controller, the reconciler, the blob store, the tail file, the
// data node's fencing, the decisions of a restore, and the gateway's decisions about lookups, commits and blob
// writes are the production code. The S3 layer, the routing of calls, blob reads, the schedule of segments and the
// transport are simplified. A run has three phases: the cluster forms, it serves requests under faults, and it must
// converge. An oracle checks the invariants at every step that could break one.
package simulation

import (
	"context"
	"fmt"
	"hash"
	"hash/fnv"
	"io"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/wire"
	"photostore/internal/data/logtail"
	"photostore/internal/meta/consensus/replica"
)

const (
	faultPeriod = 8 * time.Second
	// phaseTimeout bounds the wait for the cluster to form, and to converge.
	phaseTimeout = 2 * time.Minute
	pollInterval = 250 * time.Millisecond
	gatewayCount = 2
	clusterID    = 1
)

// Result describes one run.
type Result struct {
	// TraceHash covers every committed proposal and the step count. A seed always gives the same one.
	TraceHash     uint64
	SimulatedTime time.Duration
	// MutationCount counts the acknowledged PUTs and DELETEs, and ReadCount the checked lookups and listings.
	StepCount, FaultCount, MutationCount, ReadCount int
	PathCounts                                      [pathCount]int
}

// parameters are drawn from the seed.
type parameters struct {
	replicaCount, partitionCount, keyCount int
	// spareReplicaCount is the most by which the operator raises the replica count.
	spareReplicaCount int
	// memberCount and dataNodeCount are those with which the cluster forms.
	memberCount, dataNodeCount int
	// racks label the data nodes in turn.
	racks []string
	// byteScale multiplies the bytes that a data node reports, so that the controller limits the moves in flight.
	byteScale        int64
	isVersioned      bool
	settings         model.Settings
	retainedLogBytes uint64
	maxRequestGap    time.Duration
	// recentKeyCount is index.Tuning.RecentKeyCount.
	recentKeyCount int
	isPrefetching  bool
	// hasStripes makes some blobs large enough for erasure coding, and queues them.
	hasStripes bool
	// losesGroup selects the faults that destroy any number of metadata disks.
	losesGroup      bool
	segmentInterval time.Duration
	maxTailBytes    int64
	// hasLogDirectories puts each tail file on an SSD, which can fail by itself.
	hasLogDirectories bool
}

// faultRates are probabilities for each request.
type faultRates struct {
	// stallRate delays a request for up to twice the grace period, between two of its steps.
	stallRate float64
	// oldMapRate keeps a gateway's old map, and partialWriteRate proposes a blob that an owner lacks.
	oldMapRate, partialWriteRate float64
	// wrongIndexRate answers a reconciler from a wrong index, and interruptionRate cuts a member's
	// power between the writes to its index and to its log that belong to one operation.
	wrongIndexRate, interruptionRate float64
}

type simulation struct {
	scheduler
	network
	parameters
	faultRates
	oracle    *oracle
	result    Result
	trace     io.Writer
	traceHash hash.Hash64

	metaNodes []*metaNode
	// formerMetaNodes have been replaced by metaNodes.
	formerMetaNodes []*metaNode
	// checkpoints holds the files of each checkpoint of the recovery log.
	checkpoints map[recoverylog.CheckpointID]snapshot
	dataNodes   []*dataNode
	gateways    []*host
	// operator issues the administrative commands, and the last requests.
	operator *gateway

	isLoadRunning bool
	faultsEndAt   time.Duration
	// unreliableMetaNode is the one member that may lose its disk.
	unreliableMetaNode *metaNode
	// spareMetaNode starts outside the group.
	spareMetaNode    *metaNode
	leavingNodeCount int
	// tailLossIndex bounds the entries of which a destroyed tail file may have had a copy.
	tailLossIndex uint64
	// interceptMessage, unless nil, reports whether a scripted schedule keeps a Raft message from the network.
	interceptMessage func(sender *metaProcess, envelope replica.Envelope) bool
}

// Run simulates one seed and returns the first violation. trace, unless nil, receives the faults,
// the commits and the nodes' logs.
func Run(seed uint64, trace io.Writer) (Result, error) {
	return runScenario(seed, trace, (*simulation).runRandomFaults)
}

func runScenario(seed uint64, trace io.Writer, scenario func(*simulation)) (result Result, err error) {
	s := &simulation{
		scheduler: scheduler{random: rand.New(rand.NewPCG(seed, 0))}, trace: trace, traceHash: fnv.New64a(),
		checkpoints: map[recoverylog.CheckpointID]snapshot{},
	}
	s.oracle = newOracle(s)
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("seed %d at %v: %w", seed, s.now, convertPanic(cause).error)
		}
		s.result.TraceHash, s.result.SimulatedTime, s.result.StepCount = s.traceHash.Sum64()+uint64(s.stepCount),
			s.now, s.stepCount
		result = s.result
	}()
	s.drawParameters(seed)
	scenario(s)
	s.closeNodes()
	return result, nil
}

func (s *simulation) runRandomFaults() {
	if s.losesGroup = s.drawChance(0.5); !s.losesGroup {
		s.maxTailBytes = drawElement(&s.scheduler, 128<<10, s.maxTailBytes)
	}
	s.formCluster()
	if s.losesGroup {
		s.allowGroupLoss()
		s.startRestoreOperator()
	}
	s.spareMetaNode = s.addMetaNode()
	s.startAudits()
	s.startLoad()
	s.startFaults(s.listFaults())
	for count := 0; s.hasLogDirectories && count < len(s.dataNodes); count++ {
		s.scheduleEvent(s.drawDuration(0, faultPeriod), nil, s.failSSD)
	}
	if s.losesGroup {
		s.startGroupFaults()
	}
	if s.spareReplicaCount > 0 {
		s.startReplicaChanges()
	}
	if s.hasStripes {
		s.startTransitions()
	}
	s.drawRequestFaults()
	s.runUntil(s.faultsEndAt)
	s.stopFaults()
	s.isLoadRunning = false
	s.runUntil(s.faultsEndAt + time.Second)
	s.requireConvergence()
}

func (s *simulation) startLoad() {
	s.isLoadRunning = true
	for _, owner := range s.gateways {
		if owner.process != nil {
			owner.process.stopProcess()
		}
		s.startGateway(owner)
	}
}

func (s *simulation) drawParameters(seed uint64) {
	draw := &s.scheduler
	s.parameters = parameters{
		replicaCount: drawElement(draw, 2, 3, 3), partitionCount: drawElement(draw, 2, 4, 8),
		memberCount: drawElement(draw, 3, 3, 3, 5), racks: []string{"a", "b", "c"}[:drawElement(draw, 0, 0, 2, 3)],
		byteScale: drawElement[int64](draw, 1, 1<<30), isVersioned: draw.drawChance(0.4),
		keyCount: drawElement(draw, 2, 8, 30),
		settings: model.NewSettings(drawElement(draw, 0, time.Second, 4*time.Second),
			drawElement(draw, time.Second, 2*time.Second, 3*time.Second)),
		retainedLogBytes: drawElement[uint64](draw, 1<<7, 1<<9, 4<<10, 1<<20),
		maxRequestGap:    drawElement(draw, 150*time.Millisecond, 400*time.Millisecond),
		segmentInterval:  drawElement(draw, 500*time.Millisecond, time.Second, 3*time.Second),
		maxTailBytes:     logtail.MaxSizeBytes,
	}
	// These change no result. They take no draw, so that a seed keeps its schedule.
	s.recentKeyCount, s.isPrefetching = 1+int(seed%5), seed%3 != 0
	s.dataNodeCount, s.settings.UploadExpiry = s.replicaCount+s.random.IntN(4), 2*s.settings.GCGrace
}

func (s *simulation) addMetaNode() *metaNode {
	node := &metaNode{host: s.addHost(fmt.Sprint("meta-", len(s.listKnownMetaNodes())+1)), disk: vfs.NewCrashableMem()}
	s.metaNodes = append(s.metaNodes, node)
	s.startMetaNode(node)
	return node
}

func (s *simulation) formCluster() {
	s.startProcesses()
	s.createBucket()
}

func (s *simulation) startProcesses() {
	s.writeTrace("%+v", s.parameters)
	var reports []wire.MemberReport
	for range s.memberCount {
		reports = append(reports, s.addMetaNode().running.core.GetReport())
	}
	s.unreliableMetaNode = drawElement(&s.scheduler, s.metaNodes...)
	first := s.metaNodes[0].running
	record, err := first.core.BeginBootstrap(reports[1:], model.EntryID{})
	requireSuccess(err, "begin the bootstrap")
	_, err = first.storage.CreateGroup(record,
		codec.Marshal(indexcmd.Batch{Version: indexcmd.BatchVersion, Cluster: clusterID, Commands: []indexcmd.Command{{
			FirstDataKey: &dataKey,
			Initialize: &indexcmd.Initialize{
				Format: model.NewestFormat, PartitionCount: s.partitionCount, ReplicaCount: s.replicaCount,
				Settings: s.settings, AccessKey: model.AccessKey{ID: permanentKeyID, Secret: "secret"},
			},
		}}}))
	requireSuccess(err, "create the group")
	first.completeBootstrap(record)

	for range s.dataNodeCount {
		s.addDataNode()
	}
	for number := range gatewayCount {
		s.gateways = append(s.gateways, s.addHost(fmt.Sprint("gateway-", number+1)))
	}
	s.operator = newGateway(s.startProcess(s.addHost("operator")))
}

func (s *simulation) createBucket() {
	bucket := &model.Bucket{Name: bucketName}
	if s.isVersioned {
		bucket.Versioning = model.VersioningEnabled
	}
	s.waitUntil(s.checkMembers)
	s.waitUntil(s.checkLogNodes)
	s.runOperatorTask(func() error {
		s.operator.ObserveState(s.findLeader().getView().State)
		_, err := s.operator.Commit(context.Background(), indexcmd.Command{CreateBucket: bucket})
		return err
	})
	s.operator.repeatEvery(statusInterval, s.requestStatus)
}

func (s *simulation) runUntil(deadline time.Duration) {
	for len(s.events) > 0 && s.events[0].at <= deadline {
		s.runNextEvent()
	}
	s.now = deadline
}

// waitUntil runs the simulation until check returns nil.
func (s *simulation) waitUntil(check func() error) { s.waitAtMost(phaseTimeout, check) }

func (s *simulation) waitAtMost(timeout time.Duration, check func() error) {
	deadline := s.now + timeout
	for err := check(); err != nil; err = check() {
		if s.now > deadline {
			reportViolation("no convergence within %v: %w", timeout, err)
		}
		s.runUntil(s.now + pollInterval)
	}
}

func (s *simulation) runOperatorTask(run func() error) { s.runTask(s.operator.process, run) }

func (s *simulation) runTask(owner *process, run func() error) {
	isDone := false
	owner.startTask(func() {
		requireSuccess(run(), "a request without faults")
		isDone = true
	})
	for !isDone {
		s.runNextEvent()
	}
}

// closeNodes releases the goroutines. A failed run skips it, because its state is undefined.
func (s *simulation) closeNodes() {
	for _, node := range s.listKnownMetaNodes() {
		s.stopMetaNode(node, false)
	}
	for _, remaining := range s.hosts {
		if remaining.process != nil {
			remaining.process.stopProcess()
		}
	}
	requireSuccess(s.oracle.reference.Close(), "close the reference index")
}
