package logtail

import (
	"slices"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/wire"
)

const (
	// initialPageCount is the size of the file on a node that is no log node.
	initialPageCount = 32
	// stepPageCount bounds one write of zeros, for which an append may have to wait.
	stepPageCount = 256
	// reservedRecordCount records without a frame fit behind each frame.
	reservedRecordCount = 4
	// maxCopiedPageCount bounds the live records that an append may have to wait for while the file shrinks.
	maxCopiedPageCount = 4096
)

// writeRecord makes the state that edit leaves durable, together with frame, which may be nil.
func (t *Tail) writeRecord(frame *recoverylog.Frame, edit func(next *state)) (err error) {
	defer func() { t.lacksSpace = model.CodeOf(err) == model.CodeDiskFull }()
	for t.failure == nil {
		next := record{State: t.state, Frame: frame}
		next.State.Sequence++
		edit(&next.State)
		data := next.encode()
		neededCount := countPages(len(data))
		if frame != nil {
			// A seal, and the record that drops the covered frames, must fit in a file that cannot grow.
			neededCount += reservedRecordCount * t.countStatePages(next.State)
		}
		if first, isFound := t.pages.findRoom(neededCount); isFound {
			return t.storeRecord(&next, data, first)
		}
		if err := t.growFile(neededCount); err != nil {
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

func (t *Tail) getLimitPageCount() int { return int(t.options.MaxSizeBytes / pageSize) }

// getMaxPageCount returns the size within which the leader keeps the frames.
func (t *Tail) getMaxPageCount() int {
	if t.isDiskFull {
		return min(len(t.pages.states), t.getLimitPageCount())
	}
	return t.getLimitPageCount()
}

// getTargetPageCount returns the size at which the leader admits commits without a wait, as far as the limit allows.
func (t *Tail) getTargetPageCount() int {
	return min(t.livePageCount*3/2+int(t.options.SpareBytes/pageSize), t.getLimitPageCount())
}

func (t *Tail) needsGrowth() bool {
	return len(t.pages.states) < t.getTargetPageCount() && t.hasLiveFrames()
}

func (t *Tail) describeSpace() *wire.TailSpace {
	return &wire.TailSpace{
		SizeBytes: int64(min(len(t.pages.states), t.getLimitPageCount())) * pageSize,
		UsedBytes: int64(t.livePageCount) * pageSize, IsDiskFull: t.isDiskFull,
	}
}

// growFile takes one step. It exceeds the limit only by a record of neededCount pages for which there is no room,
// because a refusal would also stop the entries that lead to the next segment.
func (t *Tail) growFile(neededCount int) error {
	pageCount := len(t.pages.states)
	added := extent{pageCount, min(max(pageCount, initialPageCount), stepPageCount)}
	if limit := t.getLimitPageCount(); pageCount < limit {
		added.count = min(added.count, limit-pageCount)
	} else {
		added.count = min(added.count, neededCount)
	}
	err := t.writePages(make([]byte, added.count*pageSize), added)
	if t.isDiskFull = model.CodeOf(err) == model.CodeDiskFull; err == nil {
		t.pages.states = append(t.pages.states, make([]pageState, added.count)...)
	}
	return err
}

// freeCoveredFrames reports whether it has dropped frames through coveredIndex, which is that of
// wire.AppendFrameRequest. A full file needs this step, because a frame frees pages only after it is written.
func (t *Tail) freeCoveredFrames(coveredIndex uint64) bool {
	isCovered := func(position recoverylog.Position) bool { return position.Index <= coveredIndex }
	first := slices.IndexFunc(t.live, func(ref recordRef) bool { return ref.hasFrame })
	return first >= 0 && isCovered(t.live[first].position) &&
		t.writeRecord(nil, func(next *state) { t.dropFrames(next, isCovered) }) == nil
}

// shrinkFile replaces a file that exceeds its limit by one with the same live records.
func (t *Tail) shrinkFile() error {
	shrunk := content{
		state: t.state, live: slices.Clone(t.live),
		pages: pageMap{states: make([]pageState, t.getTargetPageCount())},
	}
	data := make([]byte, len(shrunk.pages.states)*pageSize)
	for index, ref := range t.live {
		pages := extent{shrunk.pages.head, ref.extent.count}
		if _, err := t.files.reader.ReadAt(data[pages.getOffset():][:pages.count*pageSize],
			ref.extent.getOffset()); err != nil {
			return t.describeError(err)
		}
		shrunk.live[index].extent = pages
		shrunk.pages.claimExtent(pages)
	}
	return t.installFile(shrunk, data)
}

// Maintain takes one step of keeping the file's size ahead of its need. It reports whether another is due.
func (t *Tail) Maintain() (isDue bool) {
	defer t.lock()()
	pageCount, limit := len(t.pages.states), t.getLimitPageCount()
	switch {
	case t.state.Tail == 0:
		t.failure = t.openFile()
	case t.failure != nil:
	case !t.hasLiveFrames() && pageCount > initialPageCount && t.state.Overwritten == recoverylog.Position{}:
		if err := t.createFile(t.state); model.CodeOf(err) != model.CodeDiskFull || t.state.Tail == 0 {
			t.failure = err
		}
	case t.needsGrowth():
		return t.growFile(0) == nil
	case pageCount > max(limit, initialPageCount) && t.livePageCount <= min(limit/2, maxCopiedPageCount):
		if err := t.shrinkFile(); model.CodeOf(err) != model.CodeDiskFull || t.state.Tail == 0 {
			t.failure = err
		}
		t.isDiskFull = false
	default:
		t.isDiskFull = t.lacksSpace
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
