package logtail

import (
	"slices"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
)

const (
	// initialPageCount is the size of the file on a node that is no log node.
	initialPageCount = 32
	// stepPageCount bounds one write of zeros, for which an append may have to wait.
	stepPageCount = 256
	// The file grows ahead of need while less than 1/spareDivisor of it is free. A full one drops as much.
	spareDivisor = 4
)

// writeRecord makes the state that edit leaves durable, together with frame, which may be nil.
func (t *Tail) writeRecord(frame *recoverylog.Frame, edit func(next *state)) (err error) {
	defer func() { t.lacksSpace = model.CodeOf(err) == model.CodeDiskFull }()
	for t.failure == nil {
		next := record{State: t.state, Frame: frame}
		next.State.Sequence++
		edit(&next.State)
		data := next.encode()
		// The record that overwriteOldestFrames writes needs free pages too.
		neededCount := countPages(len(data)) + t.countStatePages(next.State)
		if first, isFound := t.pages.findRoom(neededCount); isFound {
			return t.storeRecord(&next, data, first)
		}
		if err := t.makeRoom(neededCount); err != nil {
			return err
		}
	}
	return t.failure
}

// countStatePages bounds the size of a record that has described and no frame, whatever numbers it has.
func (t *Tail) countStatePages(described state) int {
	const maxNumberBytes = 64
	return countPages(measureEncoding(&record{State: described}) + envelopeHeaderSize + maxNumberBytes)
}

func (t *Tail) storeRecord(next *record, data []byte, first int) error {
	pages := extent{first, countPages(len(data))}
	t.pages.setStates(pages, pageStale)
	if err := t.writePages(data, pages); err != nil {
		return err
	}
	if err := t.files.confirmRecord(t.options, next.State.Sequence); err != nil {
		t.failure = t.describeError(err)
		return t.failure
	}
	t.state = next.State
	if t.state.Newest != nil {
		t.state.Newest = new(*t.state.Newest) // The frame's entries must not stay in memory.
	}
	for len(t.live) > 0 && t.live[0].sequence < t.state.FirstLive {
		t.pages.setStates(t.live[0].extent, pageStale)
		t.live, t.livePageCount = t.live[1:], t.livePageCount-t.live[0].extent.count
	}
	t.pages.claimExtent(pages)
	t.live, t.livePageCount = append(t.live, next.buildRef(pages)), t.livePageCount+pages.count
	return nil
}

func (t *Tail) getMaxPageCount() int {
	if t.isDiskFull {
		return len(t.pages.states)
	}
	return max(int(t.options.MaxSizeBytes/pageSize), len(t.pages.states))
}

// makeRoom takes one step towards a free run of neededCount pages.
func (t *Tail) makeRoom(neededCount int) error {
	// With three times the need, one side of any single record has room.
	minCount, pageCount := 3*max(neededCount, t.countStatePages(t.state)), len(t.pages.states)
	if maxCount := max(int(t.options.MaxSizeBytes/pageSize), minCount); pageCount < maxCount {
		err := t.growFile(maxCount)
		if model.CodeOf(err) != model.CodeDiskFull || pageCount < minCount {
			return err
		}
	}
	return t.overwriteOldestFrames()
}

func (t *Tail) growFile(maxCount int) error {
	pageCount := len(t.pages.states)
	added := extent{pageCount, min(max(pageCount, initialPageCount), stepPageCount, maxCount-pageCount)}
	err := t.writePages(make([]byte, added.count*pageSize), added)
	if t.isDiskFull = model.CodeOf(err) == model.CodeDiskFull; err == nil {
		t.pages.states = append(t.pages.states, make([]pageState, added.count)...)
	}
	return err
}

// overwriteOldestFrames frees a part of a full file, because deletes must continue on full disks.
func (t *Tail) overwriteOldestFrames() error {
	next := record{State: t.state}
	next.State.Sequence++
	freedCount := 0
	for _, ref := range t.live {
		if next.State.FirstLive = ref.sequence + 1; ref.position.Compare(next.State.Overwritten) > 0 {
			next.State.Overwritten = ref.position
		}
		if freedCount += ref.extent.count; freedCount >= len(t.pages.states)/spareDivisor {
			break
		}
	}
	data := next.encode()
	first, isFound := t.pages.findRoom(countPages(len(data)))
	if !isFound {
		return model.Errorf(model.CodeDiskFull, "the tail file in %s has no free page", t.options.Directory)
	}
	return t.storeRecord(&next, data, first)
}

// Maintain takes one step of keeping the file's size ahead of its need. It reports whether another is due.
func (t *Tail) Maintain() (isDue bool) {
	defer t.lock()()
	pageCount, maxCount := len(t.pages.states), int(t.options.MaxSizeBytes/pageSize)
	switch {
	case t.state.Tail == 0:
		t.failure = t.openFile()
	case t.failure != nil:
	case !t.hasLiveFrames() && pageCount > initialPageCount && t.state.Overwritten == recoverylog.Position{}:
		if err := t.createFile(t.state); model.CodeOf(err) != model.CodeDiskFull || t.state.Tail == 0 {
			t.failure = err
		}
	case t.hasLiveFrames() && pageCount-t.livePageCount < pageCount/spareDivisor && pageCount < maxCount:
		return t.growFile(maxCount) == nil
	default:
		if err := t.files.checkPath(t.options); err != nil {
			t.failure = t.describeError(err)
		}
	}
	return false
}

// Erase overwrites the frames that were dropped before the call, which hold the names of deleted objects.
// It calls pause between its steps, and stops if that fails.
func (t *Tail) Erase(pause func() error) error {
	for first := 0; ; {
		erased, err := t.eraseStep(first)
		if err == nil && erased.count > 0 {
			err = pause()
		}
		if first = erased.first + erased.count; err != nil || erased.count == 0 {
			return err
		}
	}
}

func (t *Tail) eraseStep(first int) (erased extent, err error) {
	defer t.lock()()
	// A file that could not be loaded may hold anything. One that could not be created holds nothing.
	isUnknown := t.state.Tail == 0 && model.CodeOf(t.failure) != model.CodeDiskFull
	if t.failure != nil && (isUnknown || slices.Contains(t.pages.states, pageStale)) {
		return extent{}, t.failure
	}
	if erased = t.pages.findStale(first, stepPageCount); erased.count > 0 {
		if err = t.writePages(make([]byte, erased.count*pageSize), erased); err == nil {
			t.pages.setStates(erased, pageErased)
		}
	}
	return erased, err
}
