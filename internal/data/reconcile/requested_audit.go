package reconcile

import (
	"context"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/model"
)

// maxRequestedAuditWindow bounds the time over which an audit is spread while an operator waits for it.
const maxRequestedAuditWindow = 20 * time.Second

// auditRequest is one audit that any number of callers of RunAudit wait for.
type auditRequest struct {
	done chan struct{}
	// cleanBelow and err are final once done is closed.
	cleanBelow model.Generation
	err        error
}

// RunAudit compares every partition on the disk with views of the index that are newer than the call.
// On return, the store has deleted every blob below the generation cleanBelow that those views lack.
func (r *Reconciler) RunAudit(ctx context.Context) (cleanBelow model.Generation, err error) {
	request := r.requestAudit()
	select {
	case <-request.done:
		return request.cleanBelow, request.err
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

func (r *Reconciler) requestAudit() *auditRequest {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.events.auditRequest == nil {
		r.events.auditRequest = &auditRequest{done: make(chan struct{})}
	}
	wait.Notify(r.wakeup)
	return r.events.auditRequest
}

// advanceRequestedAudit answers the running request if its audit has ended, and then starts the next one.
func (r *Reconciler) advanceRequestedAudit() {
	for {
		obstacle := r.findAuditObstacle()
		if obstacle == nil && r.collection.auditCount > 0 {
			return
		}
		if finished := r.runningAudit; finished != nil {
			finished.err = obstacle
			close(finished.done)
		}
		r.mutex.Lock()
		r.runningAudit, r.events.auditRequest = r.events.auditRequest, nil
		r.mutex.Unlock()
		if r.runningAudit == nil {
			return
		}
		if obstacle == nil {
			r.runningAudit.cleanBelow = r.checkpoint.SweptFloor
			r.planAudit(min(r.getSpreadWindow(), maxRequestedAuditWindow))
			r.collection.sortTasks()
		}
	}
}

// findAuditObstacle returns why an audit would leave deleted content on the disk, or nil.
func (r *Reconciler) findAuditObstacle() error {
	switch saved := &r.checkpoint; {
	case saved.NeedsSalvage:
		return model.Errorf(model.CodeInvalidRequest, "it deletes nothing until `photostore finish-restore` has run")
	case !r.settings.CollectionEnabled:
		return model.Errorf(model.CodeInvalidRequest, "garbage collection is off")
	case saved.SweptFloor < saved.EarlierLineageEnd:
		generationCount := time.Duration(saved.EarlierLineageEnd - saved.SweptFloor)
		return model.Errorf(model.CodeInvalidRequest, "it keeps uploads from before a restore for about %v more",
			generationCount*r.settings.GCGrace/model.GenerationsPerGrace)
	}
	return nil
}

// findGenerationEnd returns the lowest generation that is above those of all stored blobs.
func (r *Reconciler) findGenerationEnd() (end model.Generation) {
	for _, partition := range r.Store.ListPartitions() {
		for {
			next := r.Store.List(partition, model.FirstBlobID(end), 1)
			if len(next) == 0 {
				break
			}
			end = next[0].Ref.ID.GetGeneration() + 1
		}
	}
	return end
}
