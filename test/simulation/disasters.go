package simulation

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

// repairTimeout is ten times the longest repair delay that a seed draws, and far more than the copying takes.
const repairTimeout = 40 * time.Second

// Scenario is a disaster or a scripted schedule.
type Scenario struct {
	Name     string
	scenario func(*simulation)
}

// ListDisasters returns the scenarios that destroy many disks, or in which a fault never ends. The status must stay
// true, and what can be repaired must be. Only the restore that accepts a loss may change the history.
func ListDisasters() []Scenario {
	return []Scenario{
		{"restore-with-loss", (*simulation).runRestore},
		{"loss-of-all-replicas", (*simulation).runLossOfAllReplicas},
		{"full-racks", (*simulation).runFullRacks},
		{"crash-loop", (*simulation).runCrashLoop},
		{"silent-rack", (*simulation).runSilentRack},
		{"forgotten-term", (*simulation).runForgottenTerm},
		{"sole-voter-rollback", (*simulation).runSoleVoterRollback},
		{"majority-rollback", (*simulation).runMajorityRollback},
		{"failed-ssds", (*simulation).runFailedSSDs},
		{"faults-with-ssds", (*simulation).runFaultsWithSSDs},
	}
}

// Run simulates the scenario for one seed, as the function Run does.
func (d Scenario) Run(seed uint64, trace io.Writer) (Result, error) {
	return runScenario(seed, trace, d.scenario)
}

// runLoad serves requests for the duration, and then ends those in flight.
func (s *simulation) runLoad(duration time.Duration) {
	s.startLoad()
	s.runUntil(s.now + duration)
	s.isLoadRunning = false
	for _, owner := range s.gateways {
		owner.process.stopProcess()
	}
	s.runUntil(s.now + maxLatePacketDelay)
}

// putObjects writes each of the keys from first to last, and retries until each is acknowledged.
func (s *simulation) putObjects(first, last int) {
	deadline := s.now + phaseTimeout
	s.keyCount = max(s.keyCount, last+1)
	s.runOperatorTask(func() error {
		for number := first; number <= last; {
			_, err := s.operator.resolveKey(formatKey(number))
			if err == nil {
				err = s.operator.putObject(formatKey(number), 1)
			}
			if err == nil {
				number++
			} else if s.now > deadline {
				return err
			} else {
				s.operator.sleep(retryDelay)
			}
		}
		return nil
	})
}

// commitAsOperator makes one attempt to commit command.
func (s *simulation) commitAsOperator(command indexcmd.Command) (err error) {
	s.runOperatorTask(func() error {
		_, _, err = s.operator.QueryAll(context.Background(), nil)
		if err == nil {
			_, err = s.operator.Commit(context.Background(), command)
		}
		return nil
	})
	return err
}

func (s *simulation) waitForLeader() *metaProcess {
	s.waitUntil(func() error {
		if s.findLeader() == nil {
			return errNoLeader
		}
		return nil
	})
	return s.findLeader()
}

// protectLiveBlobs selects the blobs that must regain N copies.
func (s *simulation) protectLiveBlobs() {
	s.writeTrace("DISASTER")
	s.oracle.protectedBlobs = blobSet{}
	for _, record := range s.oracle.indexed {
		if record.state == blobLive && record.owner == nil {
			s.oracle.protectedBlobs[record.id] = true
		}
	}
}

// runTransientFaults injects faults that destroy no data, for one fault period, in half of the seeds.
// It calls poll meanwhile.
func (s *simulation) runTransientFaults(poll func()) {
	if s.drawChance(0.5) {
		return
	}
	s.startFaults(s.listTransientFaults())
	for s.now < s.faultsEndAt {
		poll()
		s.runUntil(s.now + pollInterval)
	}
	s.stopFaults()
}

// checkRepair returns nil if each protected blob that has a copy has N.
func (s *simulation) checkRepair() error {
	for _, id := range slices.SortedFunc(maps.Keys(s.oracle.protectedBlobs), model.BlobID.Compare) {
		if count := s.countCopies(id, false); count > 0 && count < s.replicaCount {
			return fmt.Errorf("blob %s has %d copies, expected %d", id, count, s.replicaCount)
		}
	}
	return nil
}

func (s *simulation) removeForGood(node *dataNode) {
	s.recordFault("remove %s permanently", node.name)
	node.isRemoved = true
	s.stopDataNode(node)
}

// runLossOfAllReplicas removes N data nodes at once. The partitions that they shared are lost, and
// must not hold up the repair of the others or new writes.
func (s *simulation) runLossOfAllReplicas() {
	s.partitionCount, s.dataNodeCount, s.racks = 64, s.replicaCount+1+s.random.IntN(2), nil
	s.formCluster()
	s.waitUntil(s.checkSettled)
	s.putObjects(0, 150)
	s.protectLiveBlobs()
	s.oracle.hasLostReplicas = true
	for _, index := range s.random.Perm(s.dataNodeCount)[:s.replicaCount] {
		s.removeForGood(s.dataNodes[index])
		s.addDataNode()
	}
	s.runTransientFaults(func() {})
	s.waitAtMost(repairTimeout, func() error {
		s.confirmLostLogNodes()
		return errors.Join(s.checkLogNodes(), s.checkRepair())
	})
	s.putObjects(151, 160)
}

// runFullRacks fills one or two of three racks for good, writes, and removes a node that has room.
func (s *simulation) runFullRacks() {
	s.replicaCount, s.partitionCount = 3, 8
	s.racks = []string{"a", "b", "c", "a", "a", "a", "b", "a", "c"}
	s.dataNodeCount = 6 + s.random.IntN(4)
	s.formCluster()
	s.waitUntil(s.checkSettled)
	s.putObjects(0, 20)
	fullRacks := []string{"c", "b"}[:1+s.random.IntN(2)]
	s.recordFault("fill the racks %v", fullRacks)
	var nodesWithRoom []*dataNode
	for _, node := range s.dataNodes {
		if slices.Contains(fullRacks, node.rack) {
			node.fullUntil = math.MaxInt64
		} else {
			nodesWithRoom = append(nodesWithRoom, node)
		}
	}
	s.runLoad(2 * time.Second)
	s.putObjects(21, 40)
	s.protectLiveBlobs()
	s.removeForGood(drawElement(&s.scheduler, nodesWithRoom...))
	s.runTransientFaults(func() {})
	s.waitAtMost(repairTimeout, s.checkRepair)
	s.runUntil(s.now + 2*time.Second)
}

// runCrashLoop restarts a data node that crashes shortly after each start. Its copies must be
// restored elsewhere as if it were down.
func (s *simulation) runCrashLoop() {
	s.dataNodeCount, s.settings.RepairDelay = s.replicaCount+1+s.random.IntN(3), 12*time.Second
	s.formCluster()
	s.waitUntil(s.checkSettled)
	s.putObjects(0, 20)
	s.protectLiveBlobs()
	node := s.drawDataNode()
	s.removeForGood(node)
	uptime, downtime := s.drawDuration(50*time.Millisecond, 500*time.Millisecond), s.drawDuration(time.Second,
		3*time.Second)
	s.recordFault("run %s for %v after each pause of %v", node.name, uptime, downtime)
	s.waitAtMost(10*s.settings.RepairDelay, func() error {
		s.runUntil(s.now + downtime)
		s.startDataNode(node)
		s.runUntil(s.now + uptime)
		s.stopDataNode(node)
		return s.checkRepair()
	})
}
