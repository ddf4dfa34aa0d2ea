// Package stripeplan runs on the metadata leader. It forms stripes from the blobs in the coding queue, and leases them
// to the data nodes, which encode them.
//
// It only advises. The index checks every stripe at its commit, so a lost or duplicate lease costs only work, and a new
// leader starts with none. journal/erasure-coding.md has the design.
package stripeplan

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/planner"
)

const (
	// StepInterval is the delay after a Step that returned no command.
	StepInterval = time.Second
	// flushDuration is the time after a Flush in which every blob is due.
	flushDuration = 10 * time.Second
	// leaseDuration exceeds the timeouts of all calls of one claim.
	leaseDuration = 3 * time.Minute
	// A blob that a data node could not read is left out for unreadableDelay, so that its neighbours find a stripe.
	unreadableDelay    = 10 * time.Second
	maxUnreadableCount = 1 << 16
	// usageInterval spaces the calls of View.ReadGroupUsage, which holds up the commits while it visits every slot.
	usageInterval = 10 * time.Second
	// maxStripesPerClaim bounds the queries and commands of a claim.
	maxStripesPerClaim = 16
)

// View is the leader's applied state.
type View struct {
	State    indexquery.State
	Map      *ring.Map
	Settings model.Settings
	// ReadGroupUsage returns the size of a mean slot for each group of Map.
	ReadGroupUsage func() planner.Usage
	// ReadSpareSpace returns no entry for a data node whose space is unknown. Only Step calls it.
	ReadSpareSpace func() map[model.NodeID]SpareSpace
	// ReadQueue answers from the applied state, which includes every commit that a data node has seen.
	ReadQueue func(*indexquery.CodingQuery) (*indexquery.CodingPage, error)
}

// lease is the last claim of one process of a data node.
type lease struct {
	incarnation model.Incarnation
	expiresAt   time.Time
	stripes     [][]indexquery.QueuedBlob
}

// Planner is the decision logic for one term of leadership. It starts no goroutine and reads no clock. It is safe for
// concurrent use.
type Planner struct {
	hasWork atomic.Bool
	status  atomic.Pointer[statusapi.Coding]

	// mutex guards the remaining fields.
	mutex        sync.Mutex
	cursor       queueCursor
	destinations *destinations
	// usage is indexed by group ID, and includes the claims since it was read.
	usage          planner.Usage
	usageExpiresAt time.Time
	// ready has the stripes of the last plan that no node has claimed. They have the code of destinations.
	ready           [][]queuedBlob
	leases          map[model.NodeID]lease
	unreadableUntil map[model.BlobID]time.Time
	flushUntil      time.Time
	// needsGroups means that the last plan would have had stripes, given groups of the chosen code.
	needsGroups bool
	// outdatedFrom is the next stripe whose code may need a replacement.
	outdatedFrom model.BlobID
	// rewriteBytes is the size of the blobs that the last plan found waiting for a rewrite.
	rewriteBytes float64
	budget       rewriteBudget
}

// New returns a planner that has no work before its first Step.
func New() *Planner {
	return &Planner{
		leases: map[model.NodeID]lease{}, unreadableUntil: map[model.BlobID]time.Time{},
		outdatedFrom: model.NewStripeID(0, 0, [8]byte{}),
	}
}

// HasWork reports whether Claim is expected to return a stripe.
func (p *Planner) HasWork() bool { return p.hasWork.Load() }

// GetStatus returns a copy of the state at the last plan, without sizes. It is nil if the cluster codes nothing.
func (p *Planner) GetStatus() *statusapi.Coding {
	if status := p.status.Load(); status != nil {
		return new(*status)
	}
	return nil
}

// Step plans again, and returns the next command to propose, or nil.
func (p *Planner) Step(now time.Time, view View) (*indexcmd.Command, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	outcome, err := p.planStripes(now, &view)
	if err != nil || p.status.Load() == nil || findPause(view.Settings) != "" {
		return nil, err
	}
	isChangingCode := p.hasInadequateStripes()
	if isChangingCode {
		p.updateBudget(now, &view)
	} else {
		p.budget = rewriteBudget{}
	}
	if p.needsGroups || isChangingCode {
		if command := p.destinations.planGroups(); command != nil {
			return command, nil
		}
	}
	if outcome.QueuedBlobs >= queuePageSize || view.Settings.IndexFull {
		return nil, nil
	}
	return p.planCodeReplacement(&view)
}

// Flush serves wire.MethodFlushCoding.
func (p *Planner) Flush(now time.Time, view View) (*wire.FlushCodingResponse, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.flushUntil = now.Add(flushDuration)
	return p.planStripes(now, &view)
}

// Claim serves wire.MethodClaimStripes.
func (p *Planner) Claim(now time.Time, view View, request *wire.ClaimStripesRequest) (*wire.StripeClaim, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.leases, request.Node)
	for _, id := range request.UnreadableBlobs {
		if len(p.unreadableUntil) < maxUnreadableCount {
			p.unreadableUntil[id] = now.Add(unreadableDelay)
		}
	}
	node := view.Map.GetNode(request.Node)
	if node == nil || request.MaxBytes <= 0 || !p.HasWork() {
		return &wire.StripeClaim{}, nil
	}
	if len(p.ready) == 0 || view.Map.GetEpoch() > p.destinations.placementMap.GetEpoch() {
		if _, err := p.planStripes(now, &view); err != nil || len(p.ready) == 0 {
			return &wire.StripeClaim{}, err
		}
	}
	claim, totalBytes := &wire.StripeClaim{Code: p.destinations.code}, int64(0)
	// A short queue is spread over all nodes, and so over many groups.
	for range min(maxStripesPerClaim, 1+(len(p.ready)-1)/int(view.Map.GetMaxNodeID())) {
		members := p.ready[0]
		stripeBytes := int64(members[len(members)-1].Blob.Size) * int64(claim.Code.GetSlotCount())
		if totalBytes > 0 && totalBytes+stripeBytes > request.MaxBytes {
			break
		}
		claimed := make([]indexquery.QueuedBlob, len(members))
		for index, member := range members {
			claimed[index] = member.QueuedBlob
		}
		claim.Stripes, p.ready, totalBytes = append(claim.Stripes, claimed), p.ready[1:], totalBytes+stripeBytes
	}
	claim.Group = p.destinations.takeEmptiestGroup(p.usage, p.budget.roomyGroups,
		totalBytes/int64(claim.Code.GetSlotCount()))
	p.leases[node.ID] = lease{node.Incarnation, now.Add(leaseDuration), claim.Stripes}
	return claim, nil
}

// findPause returns why no stripe is written, or "". After a restore, the disks may hold what the index lacks.
func findPause(settings model.Settings) string {
	switch {
	case !settings.CollectionEnabled:
		return "garbage collection is off"
	case settings.BackgroundPaused:
		return "background traffic is paused"
	}
	return ""
}

func (p *Planner) hasInadequateStripes() bool {
	d := p.destinations
	for id, slot := range p.usage {
		code := d.placementMap.GetGroup(model.GroupID(id)).Code
		if slot.Bytes > 0 && d.choiceErr == nil && !slices.Contains(d.choice.AdequateCodes, code) {
			return true
		}
	}
	return false
}

// planStripes replaces the ready stripes by those of the next page of the queue.
func (p *Planner) planStripes(now time.Time, view *View) (*wire.FlushCodingResponse, error) {
	p.ready, p.needsGroups = nil, false
	defer func() { p.hasWork.Store(len(p.ready) > 0) }()
	if view.State.Format < model.Format6 {
		return &wire.FlushCodingResponse{IsDrained: true}, nil
	}
	isHurried := now.Before(p.flushUntil) || (p.destinations != nil && p.hasInadequateStripes())
	isDue := func(since model.Generation) bool { return isHurried || view.hasWaited(since) }
	isRewriteDue := func(since model.Generation) bool {
		return isDue(since) || (p.destinations != nil && p.destinations.hasUnreadableGroup)
	}
	page, err := p.cursor.readPage(view, isRewriteDue)
	if err != nil {
		return nil, fmt.Errorf("read the coding queue: %w", err)
	}
	if page.Counts == (indexquery.CodingCounts{}) {
		p.status.Store(nil)
		return &wire.FlushCodingResponse{IsDrained: true}, nil
	}
	if p.destinations == nil || view.Map.GetEpoch() > p.destinations.placementMap.GetEpoch() {
		p.destinations = findDestinations(view.Map)
	}
	d := p.destinations
	if groupCount := d.placementMap.GetGroupCount(); len(p.usage) != groupCount || !now.Before(p.usageExpiresAt) {
		p.usage, p.usageExpiresAt = make(planner.Usage, groupCount), now.Add(usageInterval)
		copy(p.usage, view.ReadGroupUsage())
	}
	pool, unreadableCount := p.selectAvailableBlobs(now, page.Blobs, func(queued indexquery.QueuedBlob) bool {
		return isDue(queued.Since) || (isRewrite(queued) && isRewriteDue(queued.Since))
	})
	hasRewrite := slices.ContainsFunc(page.Blobs, isRewrite)
	p.rewriteBytes = sumRewriteBytes(page.Blobs)
	if d.choiceErr == nil {
		former := stripeFormer{d.choice.StripeCode, d.placementMap.GetTargetReplicaCount()}
		p.ready = former.formStripes(slices.Clone(pool))
		p.needsGroups = len(p.ready) > 0
	}
	outcome := &wire.FlushCodingResponse{
		QueuedBlobs: page.Counts.QueuedBlobs,
		IsDrained:   page.isWhole && len(p.ready)+len(p.leases)+unreadableCount == 0 && !hasRewrite,
	}
	switch pause := findPause(view.Settings); {
	case pause != "":
		p.ready, outcome.Obstacle = nil, pause
	case d.isFallback || view.Settings.IndexFull:
		outcome.Obstacle, p.ready = p.describeRestriction(view, hasRewrite), nil
		if len(d.groups) > 0 {
			pool = slices.DeleteFunc(pool, func(blob queuedBlob) bool { return !isRewrite(blob.QueuedBlob) })
			p.ready = d.newRewriteFormer().formStripes(pool)
		}
		outcome.HasNoCode = d.choiceErr != nil && !hasRewrite && len(p.leases) == 0
	case unreadableCount > 0:
		outcome.Obstacle = fmt.Sprintf("%d blobs cannot be read", unreadableCount)
	}
	p.publishStatus(view, page.CodingPage, outcome.Obstacle, unreadableCount)
	return outcome, nil
}

func isRewrite(queued indexquery.QueuedBlob) bool { return queued.Reason == indexquery.ReasonRewrite }

// describeRestriction says why only rewrites are planned, or returns "" if nothing else waits.
func (p *Planner) describeRestriction(view *View, hasRewrite bool) string {
	switch d := p.destinations; {
	case d.choiceErr != nil:
		return d.choiceErr.Error()
	case !p.needsGroups && !hasRewrite:
		return ""
	case view.Settings.IndexFull:
		return "a metadata disk is nearly full"
	case d.isAddingGroups():
		return ""
	}
	return "no stripe group has all its data nodes up, with free space and in enough failure domains"
}

// selectAvailableBlobs ends the leases of the nodes that have stopped, and leaves out the leased and unreadable blobs.
func (p *Planner) selectAvailableBlobs(
	now time.Time, blobs []indexquery.QueuedBlob, isDue func(indexquery.QueuedBlob) bool,
) (pool []queuedBlob, unreadableCount int) {
	maps.DeleteFunc(p.unreadableUntil, func(_ model.BlobID, until time.Time) bool { return !now.Before(until) })
	placementMap, isLeased := p.destinations.placementMap, map[model.BlobID]bool{}
	for id, held := range p.leases {
		node := placementMap.GetNode(id)
		if node == nil || node.Health.IsDown || node.Incarnation != held.incarnation || !now.Before(held.expiresAt) {
			delete(p.leases, id)
			continue
		}
		for _, members := range held.stripes {
			for _, member := range members {
				isLeased[member.Blob.ID] = true
			}
		}
	}
	for _, queued := range blobs {
		if _, isUnreadable := p.unreadableUntil[queued.Blob.ID]; isUnreadable {
			unreadableCount++
		} else if !isLeased[queued.Blob.ID] {
			pool = append(pool, queuedBlob{queued, isDue(queued)})
		}
	}
	return pool, unreadableCount
}

func (p *Planner) publishStatus(view *View, page *indexquery.CodingPage, obstacle string, unreadableCount int) {
	status := &statusapi.Coding{
		Obstacle: obstacle, QueuedBlobs: page.Counts.QueuedBlobs, UnreadableBlobs: unreadableCount,
		Stripes: page.Counts.Stripes, DamagedStripes: page.Counts.DamagedStripes,
	}
	if obstacle == "" && p.budget.isExhausted && p.rewriteBytes == 0 {
		status.Obstacle = spaceObstacle
	}
	if d := p.destinations; d.choiceErr == nil {
		status.Code = d.choice.String()
	} else {
		status.Obstacle = d.choiceErr.Error()
	}
	age := page.OldestDamageAge
	status.OldestDamageSeconds = int64(age.Seconds())
	status.IsRewriteOverdue = age > statusapi.RewriteDeadline+view.Settings.GCGrace+2*view.getGenerationDuration()
	p.status.Store(status)
}
