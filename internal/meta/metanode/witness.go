package metanode

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"photostore/internal/base/codec"
	"photostore/internal/base/hedge"
	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
)

const (
	// witnessCopyCount is the number of copies without which a round fails. See countRequiredCopies.
	witnessCopyCount = 2
	// witnessSpreadTimeout bounds the wait of a round for more than the required copies.
	witnessSpreadTimeout = 250 * time.Millisecond
	// witnessHedgeDelay is the wait after which a round calls one more node.
	witnessHedgeDelay = 50 * time.Millisecond
	// witnessTimeout bounds a round and each of its calls. A shorter bound would discard the answers of slow disks
	// while the commits still wait for them.
	witnessTimeout = commitTimeout
	// optionalWitnessTimeout bounds the wait of the commands that are answered without a witness.
	optionalWitnessTimeout = 2 * time.Second
	// maxWitnessCallsPerNode keeps the rounds from waiting for a frozen node again and again.
	maxWitnessCallsPerNode = 2
	witnessLogInterval     = time.Minute
)

var (
	errNoWitnessCandidate = errors.New("no further data node is up and answers")
	errEnoughWitnesses    = errors.New("the round has the witnesses that the newest map requires")
)

// witnessWriter records each commit on the data nodes' disks before it is acknowledged (invariant I8). Metadata
// disks that are rolled back then meet a witness of every acknowledged write, whichever processes have crashed.
//
// One round runs at a time, on nodes drawn at random, and covers all commits that were applied before it began.
// It seeks so many copies that every tolerated failure leaves one, but the nodes for that may have failed themselves.
// If it reaches too few nodes, S3 clients and operators get no acknowledgement, although their commands take effect.
type witnessWriter struct {
	node      *node
	transport *rpc.Client
	// getMap and callNode are the index's GetMap and storeWitness, except in tests.
	getMap   func() *ring.Map
	callNode func(ctx context.Context, address string, state indexquery.State) witnessOutcome
	wakeups  chan struct{}
	runner   hedge.Runner[witnessOutcome]
	// shortageLog samples the rounds that stored too few copies.
	shortageLog rate.Sometimes
	// domains belongs to domainsMap. Only the running round uses them.
	domains    witnessDomains
	domainsMap *ring.Map

	mutex sync.Mutex
	// nextRound has not begun. It is nil while no commit waits for one.
	nextRound *witnessRound
	// callCounts holds the number of calls in flight, by address.
	callCounts map[string]int
}

func newWitnessWriter(n *node, transport *rpc.Client) *witnessWriter {
	w := &witnessWriter{
		node: n, transport: transport, wakeups: make(chan struct{}, 1), callCounts: map[string]int{},
		shortageLog: rate.Sometimes{Interval: witnessLogInterval},
	}
	w.getMap, w.callNode = n.index.GetMap, w.storeWitness
	transport.UseRelays(w.listRelays)
	return w
}

// listRelays returns the other members, which may reach a data node from which this one is cut off (promise P6).
func (w *witnessWriter) listRelays(string) []string {
	state := w.node.addGroupStatus(w.node.index.GetState())
	return slices.DeleteFunc(slices.Clone(state.Members), func(address string) bool { return address == state.Leader })
}

// needsWitness is false for the commands that the leader and the data nodes derive again if they are lost.
func needsWitness(command indexcmd.Command) bool {
	return command.Maintenance == nil && command.MapChange == nil
}

func isFromS3Client(command indexcmd.Command) bool {
	return command.AccessKey != indexcmd.AccessKeyRef{}
}

// isSafeToLose selects the admin commands that succeed without a witness, because a recovery uses them before the
// data nodes run. Their loss only brings back a refusal, or the former rate of background work.
// An operator who has stopped the data nodes to end their deletions must also be able to turn collection off.
func isSafeToLose(command indexcmd.Command) bool {
	update := command.UpdateSettings
	if update == nil || (update.CollectionEnabled != nil && *update.CollectionEnabled) {
		return false
	}
	return *update == indexcmd.UpdateSettings{
		Open: update.Open, BackgroundPaused: update.BackgroundPaused, CollectionEnabled: update.CollectionEnabled,
		BackgroundBytesPerSecond: update.BackgroundBytesPerSecond,
	}
}

// awaitRound returns after a round that covers every entry that was applied before the call, if request needs one.
// It fails if a data node knows an entry that this member's log lacks, or if too few nodes have stored the witness
// of an S3 client's or an operator's command.
func (w *witnessWriter) awaitRound(ctx context.Context, request *wire.CommitRequest) error {
	var batch indexcmd.Batch
	err := codec.Unmarshal(request.Batch, &batch)
	if err == nil && request.Operator == "" && !slices.ContainsFunc(batch.Commands, needsWitness) {
		return nil
	}
	w.mutex.Lock()
	if w.nextRound == nil {
		w.nextRound = &witnessRound{writer: w, done: make(chan struct{})}
	}
	round := w.nextRound
	w.mutex.Unlock()
	wait.Notify(w.wakeups)
	isFromOperator := request.Operator != "" && !request.IsWitnessOptional
	isRequired := slices.ContainsFunc(batch.Commands, func(command indexcmd.Command) bool {
		return isFromS3Client(command) || (isFromOperator && !isSafeToLose(command))
	})
	var timeout <-chan time.Time
	if !isRequired {
		timeout = time.After(optionalWitnessTimeout)
	}
	select {
	case <-round.done:
		if round.conflict == nil && isRequired {
			return round.shortage
		}
		return round.conflict
	case <-timeout:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (w *witnessWriter) run(ctx context.Context) {
	for {
		select {
		case <-w.wakeups:
		case <-ctx.Done():
			return
		}
		w.mutex.Lock()
		round := w.nextRound
		w.nextRound = nil
		w.mutex.Unlock()
		if round != nil {
			round.run(ctx)
		}
	}
}

// countRequiredCopies returns how many data nodes must store a witness: witnessCopyCount, but no more than a PUT
// needs or than are up. One is required even if all are down, unless no data node has joined.
func countRequiredCopies(placementMap *ring.Map) int {
	joinedCount, upCount := 0, 0
	for node := range placementMap.Nodes() {
		if canStoreWitness(node.State) {
			joinedCount++
			if !node.Health.IsDown {
				upCount++
			}
		}
	}
	return min(witnessCopyCount, placementMap.GetReplicaCount(), max(upCount, 1), joinedCount)
}

func canStoreWitness(state ring.NodeState) bool {
	return state == ring.NodeActive || state == ring.NodeRetiring
}

// listCandidates returns the addresses of the data nodes that are up, in random order with the busy ones last.
func (w *witnessWriter) listCandidates(placementMap *ring.Map) (addresses []string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for node := range placementMap.Nodes() {
		isUp := !node.Health.IsDown && canStoreWitness(node.State)
		if isUp && w.callCounts[node.Address] < maxWitnessCallsPerNode {
			addresses = append(addresses, node.Address)
		}
	}
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	slices.SortStableFunc(addresses, func(a, b string) int { return cmp.Compare(w.callCounts[a], w.callCounts[b]) })
	return addresses
}

func (w *witnessWriter) getDomains(placementMap *ring.Map) witnessDomains {
	if placementMap != w.domainsMap {
		w.domains, w.domainsMap = newWitnessDomains(placementMap, isNodeUp), placementMap
	}
	return w.domains
}

func (w *witnessWriter) countCall(address string, change int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.callCounts[address] += change; w.callCounts[address] == 0 {
		delete(w.callCounts, address)
	}
}

// witnessOutcome is the result of the calls to one data node. At most one of its errors is set.
type witnessOutcome struct {
	address           string
	callErr, conflict error
}

// storeWitness offers state to one node. A node whose witness is of another term returns it instead, and accepts
// the offer once this member has found that witness in its log.
func (w *witnessWriter) storeWitness(ctx context.Context, address string, state indexquery.State) witnessOutcome {
	ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	// The view and the witness are read one after the other. Each covers the commits that wait for the round.
	request, expectedIndex := wire.StoreWitnessRequest{State: state}, min(state.Index, state.Witness.Index)
	defer time.AfterFunc(witnessHedgeDelay, func() { w.transport.CheckRoute(address) }).Stop()
	for {
		stored, err := wire.MethodStoreWitness.Call(ctx, w.transport, address, &request)
		if errors.Is(err, rpc.ErrRerouted) {
			continue
		} else if err != nil {
			w.transport.CheckRoute(address)
			return witnessOutcome{callErr: err}
		}
		if err := w.node.group.CheckWitness(*stored); err != nil || stored.Index >= expectedIndex {
			return witnessOutcome{conflict: err}
		}
		if *stored == request.CheckedWitness {
			return witnessOutcome{callErr: fmt.Errorf("the data node at %s keeps log index %d, expected %d",
				address, stored.Index, expectedIndex)}
		}
		request.CheckedWitness = *stored
	}
}

// witnessRound is a hedge.Plan.
type witnessRound struct {
	writer *witnessWriter
	// done is closed when conflict and shortage are final.
	done               chan struct{}
	conflict, shortage error

	ctx        context.Context
	startedAt  time.Time
	state      indexquery.State
	candidates []string
	// calledAddresses are those of the nodes that have stored the witness or have a call of this round in flight.
	calledAddresses, storedAddresses []string
	domains                          witnessDomains
	// storedCount is the number of nodes at storedAddresses that are up.
	inFlightCount, storedCount int
	requiredCount              int
	lastErr                    error
}

func (r *witnessRound) run(ctx context.Context) {
	defer close(r.done)
	w := r.writer
	placementMap := w.getMap()
	r.ctx, r.startedAt, r.state = ctx, time.Now(), w.node.addGroupStatus(w.node.index.GetState())
	if r.state.Format < model.Format4 || placementMap == nil {
		return
	}
	r.updateRequiredCount()
	err := errNoWitnessCandidate
	if r.candidates = w.listCandidates(placementMap); len(r.candidates) > 0 {
		roundCtx, cancel := context.WithTimeout(ctx, witnessTimeout)
		defer cancel()
		_, err = w.runner.Run(roundCtx, r)
	}
	requiredCount := r.updateRequiredCount()
	if r.conflict = cmp.Or(r.conflict, ctx.Err()); r.conflict == nil && r.storedCount < requiredCount {
		r.shortage = fmt.Errorf("%d data nodes stored the witness of the commit, expected %d: %w",
			r.storedCount, requiredCount, cmp.Or(r.lastErr, err, errNoWitnessCandidate))
		w.shortageLog.Do(func() { w.node.logger.Warn("acknowledging no changes", "error", r.shortage) })
	}
}

// updateRequiredCount follows the map, because the nodes for which the round waits may be declared down meanwhile.
func (r *witnessRound) updateRequiredCount() int {
	if placementMap := r.writer.getMap(); placementMap != nil {
		r.requiredCount, r.domains = countRequiredCopies(placementMap), r.writer.getDomains(placementMap)
		r.storedCount = r.domains.countNodes(r.storedAddresses)
	}
	return r.requiredCount
}

func (r *witnessRound) hasEnoughCopies() bool {
	switch {
	case r.storedCount < r.requiredCount:
		return false
	case r.domains.exceedsFaultTolerance(r.domains.findNodes(r.storedAddresses)) ||
		time.Since(r.startedAt) >= witnessSpreadTimeout:
		return true
	}
	return r.storedCount >= r.domains.replicaCount &&
		!r.domains.spansDomains(r.domains.findNodes(slices.Concat(r.calledAddresses, r.candidates)))
}

func (r *witnessRound) StartAttempts(reporter hedge.Reporter[witnessOutcome], isLate bool) (time.Duration, error) {
	if isLate {
		if r.updateRequiredCount(); r.hasEnoughCopies() {
			return 0, errEnoughWitnesses
		}
	}
	// While one call hangs, a node that has refused, or was down or busy, may have returned.
	if placementMap := r.writer.getMap(); isLate && len(r.candidates) == 0 && placementMap != nil {
		r.candidates = slices.DeleteFunc(r.writer.listCandidates(placementMap), func(address string) bool {
			return slices.Contains(r.calledAddresses, address)
		})
	}
	// With one spare call, a single slow node delays no round.
	fanout := max(r.domains.replicaCount, witnessCopyCount) + 1
	for ; len(r.candidates) > 0 && (isLate || len(r.calledAddresses) < fanout); isLate = false {
		address := r.takeCandidate()
		r.inFlightCount++
		r.calledAddresses = append(r.calledAddresses, address)
		r.writer.countCall(address, 1)
		go func() {
			outcome := r.writer.callNode(r.ctx, address, r.state)
			outcome.address = address
			r.writer.countCall(address, -1)
			reporter.Report(outcome)
		}()
	}
	return witnessHedgeDelay, nil
}

// takeCandidate prefers a domain without a call, and then one without a copy.
func (r *witnessRound) takeCandidate() string {
	index := 0
	for _, others := range [][]string{r.calledAddresses, r.storedAddresses} {
		addsDomain := func(address string) bool { return r.domains.addsDomain(address, others) }
		if found := slices.IndexFunc(r.candidates, addsDomain); found >= 0 {
			index = found
			break
		}
	}
	address := r.candidates[index]
	// A replaced node shares its address with its successor.
	r.candidates = slices.DeleteFunc(r.candidates, func(candidate string) bool { return candidate == address })
	return address
}

func (r *witnessRound) AcceptOutcome(outcome witnessOutcome) bool {
	r.inFlightCount--
	r.conflict, r.lastErr = outcome.conflict, cmp.Or(outcome.callErr, r.lastErr)
	if outcome.callErr == nil {
		r.storedAddresses = append(r.storedAddresses, outcome.address)
		r.storedCount = r.domains.countNodes(r.storedAddresses)
	} else {
		r.calledAddresses = slices.DeleteFunc(r.calledAddresses, func(called string) bool {
			return called == outcome.address
		})
	}
	return r.conflict != nil || r.hasEnoughCopies() || r.inFlightCount+len(r.candidates) == 0
}
