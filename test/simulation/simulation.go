// Package simulation runs a whole cluster from a seed, on a simulated clock, network and disks.
//
// The Raft driver, the index, the controller, the reconciler and the blob store are the production
// code. The gateways, the clients and the transport are simplified. A run has three phases: the
// cluster forms, it serves requests under faults, and it must converge. An oracle checks the
// invariants at every step that could break one.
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
	"photostore/internal/cluster/wire"
)

const (
	faultPeriod = 8 * time.Second
	// phaseTimeout bounds the wait for the cluster to form, and to converge.
	phaseTimeout = 2 * time.Minute
	pollInterval = 250 * time.Millisecond
	gatewayCount = 2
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
	replicaCount, partitionCount, rackCount, keyCount int
	settings                                          model.Settings
	retainedLogBytes                                  uint64
	maxRequestGap                                     time.Duration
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
	dataNodes []*dataNode
	gateways  []*host
	// operator issues the administrative commands, and the last requests.
	operator *gateway

	isLoadRunning bool
	faultsEndAt   time.Duration
	// unreliableMetaNode is the one member that may lose its disk.
	unreliableMetaNode *metaNode
	leavingNodeCount   int
}

// Run simulates one seed and returns the first violation. trace, unless nil, receives the faults,
// the commits and the nodes' logs.
func Run(seed uint64, trace io.Writer) (result Result, err error) {
	s := &simulation{scheduler: scheduler{random: rand.New(rand.NewPCG(seed, 0))}, trace: trace, traceHash: fnv.New64a()}
	s.oracle = newOracle(s)
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("seed %d at %v: %w", seed, s.now, convertPanic(cause).error)
		}
		s.result.TraceHash, s.result.SimulatedTime, s.result.StepCount = s.traceHash.Sum64()+uint64(s.stepCount), s.now, s.stepCount
		result = s.result
	}()
	s.drawParameters()
	s.formCluster()

	s.isLoadRunning, s.faultsEndAt = true, s.now+faultPeriod
	for number := range gatewayCount {
		s.gateways = append(s.gateways, s.addHost(fmt.Sprint("gateway-", number+1)))
		s.startGateway(s.gateways[number])
	}
	s.startFaults()
	s.runUntil(s.faultsEndAt)
	s.stopFaults()
	s.isLoadRunning = false
	s.runUntil(s.faultsEndAt + time.Second)

	s.requireConvergence()
	s.closeNodes()
	return result, nil
}

func (s *simulation) drawParameters() {
	draw := &s.scheduler
	s.parameters = parameters{
		replicaCount: drawElement(draw, 2, 3, 3), partitionCount: drawElement(draw, 2, 4, 8), rackCount: drawElement(draw, 0, 0, 2, 3),
		keyCount:         drawElement(draw, 2, 8, 30),
		settings:         model.NewSettings(drawElement(draw, 0, time.Second, 4*time.Second), drawElement(draw, time.Second, 2*time.Second, 3*time.Second)),
		retainedLogBytes: drawElement[uint64](draw, 1<<7, 1<<9, 4<<10, 1<<20),
		maxRequestGap:    drawElement(draw, 250*time.Millisecond, 600*time.Millisecond),
	}
	s.writeTrace("%+v", s.parameters)
}

func (s *simulation) formCluster() {
	var reports []wire.MemberReport
	for number := range drawElement(&s.scheduler, 3, 3, 3, 5) {
		node := &metaNode{host: s.addHost(fmt.Sprint("meta-", number+1)), disk: vfs.NewCrashableMem()}
		s.metaNodes = append(s.metaNodes, node)
		s.startMetaNode(node)
		reports = append(reports, node.running.core.GetReport())
	}
	s.unreliableMetaNode = drawElement(&s.scheduler, s.metaNodes...)
	first := s.metaNodes[0].running
	record, err := first.core.BeginBootstrap(reports[1:], model.EntryID{})
	requireSuccess(err, "begin the bootstrap")
	_, err = first.storage.CreateGroup(record, codec.Marshal(indexcmd.Batch{Version: indexcmd.BatchVersion, Cluster: 1, Commands: []indexcmd.Command{{
		Initialize: &indexcmd.Initialize{Format: model.NewestFormat, PartitionCount: s.partitionCount, ReplicaCount: s.replicaCount, Settings: s.settings, AccessKey: model.AccessKey{ID: "id", Secret: "secret"}},
	}}}))
	requireSuccess(err, "create the group")
	first.core.CompleteBootstrap(record)

	for range s.replicaCount + s.random.IntN(4) {
		s.addDataNode()
	}
	s.operator = &gateway{metaClient: newMetaClient(s.startProcess(s.addHost("operator")))}
	s.waitUntil(s.checkMembers)
	s.runOperatorTask(func() error {
		s.operator.observeState(s.findLeader().getView().State)
		_, err := s.operator.Commit(context.Background(), indexcmd.Command{CreateBucket: &model.Bucket{Name: bucketName}})
		return err
	})
}

func (s *simulation) runUntil(deadline time.Duration) {
	for len(s.events) > 0 && s.events[0].at <= deadline {
		s.runNextEvent()
	}
	s.now = deadline
}

// waitUntil runs the simulation until check returns nil.
func (s *simulation) waitUntil(check func() error) {
	for deadline := s.now + phaseTimeout; check() != nil; s.runUntil(s.now + pollInterval) {
		if s.now > deadline {
			reportViolation("no convergence within %v: %w", phaseTimeout, check())
		}
	}
}

func (s *simulation) runOperatorTask(run func() error) {
	isDone := false
	s.operator.startTask(func() {
		requireSuccess(run(), "a request without faults")
		isDone = true
	})
	for !isDone {
		s.runNextEvent()
	}
}

// closeNodes releases the goroutines. A failed run skips it, because its state is undefined.
func (s *simulation) closeNodes() {
	for _, node := range s.metaNodes {
		s.stopMetaNode(node, false)
	}
	for _, remaining := range s.hosts {
		if remaining.process != nil {
			remaining.process.stopProcess()
		}
	}
	requireSuccess(s.oracle.reference.Close(), "close the reference index")
}
