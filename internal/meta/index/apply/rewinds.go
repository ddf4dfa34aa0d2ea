package apply

import (
	"slices"
	"time"

	"photostore/internal/cluster/change"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

// A rewind must not undo what clients do while it runs, which can take hours. The versions of a key do not show every
// such change: a delete may leave no row, or find none. So while a rewind is unfinished, the index records each key of
// its selection that any other command changes, and refuses the rewind's own commands for that key.
//
// Example: a mistake deletes a key, and a rewind begins. A client deletes the key again, which changes no version but
// is recorded. The rewind's PUT of the former object fails.

const (
	// rewindRetention is the uptime after its last command for which a rewind can be repeated with its records.
	rewindRetention = 24 * time.Hour
	// maxRewindCount bounds the header.
	maxRewindCount = 64
)

var errChangedDuringRewind = model.Errorf(model.CodePreconditionFailed, "a client has changed it during the restore")

func (t *Transaction) beginRewind(command *indexcmd.BeginRewind) (result indexcmd.CommandResult, err error) {
	if command.Target <= 0 || len(command.Bucket) > model.MaxKeySize || len(command.Prefix) > model.MaxKeySize {
		return result, model.Errorf(model.CodeInvalidArgument,
			"the restore needs a time after 1970, and a bucket and a prefix of at most %d bytes", model.MaxKeySize)
	}
	isSame := func(rewind rows.Rewind) bool { return !rewind.IsFinished && rewind.Request == *command }
	if index := slices.IndexFunc(t.Rewinds, isSame); index >= 0 {
		t.renewRewind(index)
		result.Rewind = &indexcmd.BegunRewind{ID: t.Rewinds[index].ID, IsResumed: true}
		return result, nil
	}
	begun, kept := rows.Rewind{Request: *command, UsedAt: t.Uptime}, slices.Clone(t.Rewinds)
	if len(kept) >= maxRewindCount {
		index := slices.IndexFunc(kept, func(rewind rows.Rewind) bool { return rewind.IsFinished })
		if index < 0 {
			return result, model.Errorf(model.CodeInvalidRequest,
				"%d restores are unfinished, which is the limit; finish one, or wait %v", len(kept), rewindRetention)
		}
		kept = slices.Delete(kept, index, index+1)
	}
	begun.ID = indexcmd.RewindID(t.assignID())
	t.replaceRewinds(append(kept, begun))
	result.Rewind = &indexcmd.BegunRewind{ID: begun.ID}
	return result, nil
}

// finishRewind changes nothing if the rewind has ended already.
func (t *Transaction) finishRewind(id indexcmd.RewindID) {
	index := t.findUnfinishedRewind(id)
	if index < 0 {
		return
	}
	request := indexcmd.BeginRewind{Target: t.Rewinds[index].Request.Target}
	kept := slices.DeleteFunc(slices.Clone(t.Rewinds), func(rewind rows.Rewind) bool {
		return rewind.ID == id || (rewind.IsFinished && rewind.Request == request)
	})
	t.replaceRewinds(append(kept, rows.Rewind{Request: request, ID: id, IsFinished: true, UsedAt: t.Uptime}))
}

// trimRewinds is called in each new generation.
func (t *Transaction) trimRewinds() {
	isExpired := func(rewind rows.Rewind) bool { return t.Uptime-rewind.UsedAt > rewindRetention }
	if slices.ContainsFunc(t.Rewinds, isExpired) {
		t.replaceRewinds(slices.DeleteFunc(slices.Clone(t.Rewinds), isExpired))
	}
}

// replaceRewinds removes the records of each target that rewinds lacks.
func (t *Transaction) replaceRewinds(rewinds []rows.Rewind) {
	for _, former := range t.Rewinds {
		hasTarget := func(rewind rows.Rewind) bool { return rewind.Request.Target == former.Request.Target }
		if !slices.ContainsFunc(rewinds, hasTarget) {
			prefix := rows.TableRewindChange.EncodeNumber(uint64(former.Request.Target))
			t.deleteRange(prefix, rows.ComputePrefixEnd(prefix))
		}
	}
	t.Rewinds = rewinds
}

func (t *Transaction) renewRewind(index int) {
	if t.Rewinds[index].UsedAt != t.Uptime {
		t.Rewinds = slices.Clone(t.Rewinds)
		t.Rewinds[index].UsedAt = t.Uptime
	}
}

// findUnfinishedRewind returns an index of t.Rewinds, or -1.
func (t *Transaction) findUnfinishedRewind(id indexcmd.RewindID) int {
	return slices.IndexFunc(t.Rewinds, func(rewind rows.Rewind) bool { return rewind.ID == id && !rewind.IsFinished })
}

func (t *Transaction) isRewindCommand() bool {
	return t.batch.command.Rewind != 0 && t.Format >= model.Format6
}

// checkRewind precedes each change of key. The empty key stands for the creation of the bucket.
func (t *Transaction) checkRewind(bucket, key string) error {
	if !t.isRewindCommand() {
		return nil
	}
	index := t.findUnfinishedRewind(t.batch.command.Rewind)
	switch {
	case index < 0:
		return model.Errorf(model.CodeInvalidRequest,
			"the restore has ended, because another run has finished it or it has been idle for %v", rewindRetention)
	case !t.Rewinds[index].IsWatching(bucket, key):
		return model.Errorf(model.CodeInvalidRequest, "the restore has not selected the key")
	case t.HasRewindChange(t.Rewinds[index].Request.Target, bucket, key):
		return errChangedDuringRewind
	}
	return nil
}

// trackMutation follows the checks of m, and precedes its writes.
func (t *Transaction) trackMutation(m *mutation) {
	if t.isRewindCommand() {
		t.renewRewind(t.findUnfinishedRewind(t.batch.command.Rewind))
		return
	}
	// A lifecycle rule may be the mistake, and no client can observe a re-encryption.
	if t.batch.command.Maintenance == nil && m.kind != change.KindReencryption {
		t.recordRewindChange(m.key.bucket.Name, m.key.Key)
	}
}

func (t *Transaction) recordRewindChange(bucket, key string) {
	for index := range t.Rewinds {
		if rewind := &t.Rewinds[index]; rewind.IsWatching(bucket, key) {
			t.setRow(rows.EncodeRewindChangeKey(rewind.Request.Target, bucket, key), []byte{1})
		}
	}
}
