package index

import (
	"encoding/binary"
	"slices"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

// resultSlotCount bounds how far a sequence may exceed the acknowledged one. A session's results
// form a ring of that many rows in tableResult, so a batch costs one write and no deletion.
const resultSlotCount = 4096

// session is what the rows of one client session say. It is loaded on first use.
type session struct {
	// generation is the newest of the applied batches, and the value of the row in tableSession.
	// Once it is below the floor, every copy of them is refused, so the session can be dropped.
	generation    model.Generation
	ackedSequence uint64
	// sequences maps a slot to the sequence whose result it holds. It is empty for a new session.
	sequences map[uint64]uint64
}

func (r *rowReader) decodeSessionGeneration(value []byte) model.Generation {
	generation, _ := r.decodeUvarint(value)
	return model.Generation(generation)
}

func (r *rowReader) decodeResult(value []byte) (sequence, ackedSequence uint64, result []byte) {
	sequence, value = r.decodeUvarint(value)
	ackedSequence, result = r.decodeUvarint(value)
	return sequence, ackedSequence, result
}

func (t *transaction) loadSession(id uint64) *session {
	if cached := t.sessions[id]; cached != nil {
		return cached
	}
	loaded := &session{sequences: map[uint64]uint64{}}
	if value := t.get(tableSession.encodeNumber(id)); value != nil {
		loaded.generation = t.decodeSessionGeneration(value)
		for _, value := range t.scanPrefix(tableResult.encodeNumber(id)) {
			sequence, ackedSequence, _ := t.decodeResult(value)
			loaded.sequences[sequence%resultSlotCount] = sequence
			loaded.ackedSequence = max(loaded.ackedSequence, ackedSequence)
		}
	}
	return loaded
}

// applyOnce applies a batch unless a copy of it was applied before (invariant I2).
func (t *transaction) applyOnce(index model.LogIndex, batch *indexcmd.Batch) []byte {
	session := t.loadSession(batch.Session)
	slot := batch.Sequence % resultSlotCount
	resultKey := tableResult.encodeNumbers(batch.Session, slot)
	ackedSequence := max(session.ackedSequence, batch.AckedSequence)
	switch {
	case batch.Sequence <= ackedSequence:
		return encodeRefusal(model.CodeOutcomeUnknown, "sequence %d is not above the acknowledged sequence %d",
			batch.Sequence, ackedSequence)
	case session.sequences[slot] == batch.Sequence:
		_, _, result := t.decodeResult(t.get(resultKey))
		return slices.Clone(result)
	case batch.Generation < t.getFloor():
		return encodeRefusal(model.CodeOutcomeUnknown, "the batch has generation %d, below the floor %d",
			batch.Generation, t.getFloor())
	case batch.Sequence-ackedSequence > resultSlotCount:
		return encodeRefusal(model.CodeOutcomeUnknown, "sequence %d is more than %d above the acknowledged sequence %d",
			batch.Sequence, resultSlotCount, ackedSequence)
	}
	if len(session.sequences) == 0 || batch.Generation > session.generation {
		session.generation = batch.Generation
		t.setRow(tableSession.encodeNumber(batch.Session), binary.AppendUvarint(nil, uint64(batch.Generation)))
	}
	session.ackedSequence, session.sequences[slot] = ackedSequence, batch.Sequence
	t.sessions[batch.Session] = session
	result := t.applyCommands(index, batch)
	value := binary.AppendUvarint(make([]byte, 0, 2*binary.MaxVarintLen64+len(result)), batch.Sequence)
	t.setRow(resultKey, append(binary.AppendUvarint(value, ackedSequence), result...))
	return result
}

func (t *transaction) dropSession(id uint64) {
	key := tableSession.encodeNumber(id)
	if value := t.get(key); value == nil || t.decodeSessionGeneration(value) >= t.getFloor() {
		return
	}
	for resultKey := range t.scanPrefix(tableResult.encodeNumber(id)) {
		t.deleteRow(resultKey)
	}
	t.deleteRow(key)
	delete(t.sessions, id)
}
