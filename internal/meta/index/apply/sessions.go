package apply

import (
	"encoding/binary"
	"slices"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

// ResultSlotCount bounds how far a sequence may exceed the acknowledged one. A session's results
// form a ring of that many rows in rows.TableResult, so a batch costs one write and no deletion.
const ResultSlotCount = 4096

// session is what the rows of one client session say. It is loaded on first use.
type session struct {
	// generation is the newest of the applied batches, and the value of the row in rows.TableSession.
	// Once it is below the floor, every copy of them is refused, so the session can be dropped.
	generation    model.Generation
	ackedSequence uint64
	// sequences maps a slot to the sequence whose result it holds. It is empty for a new session.
	sequences map[uint64]uint64
}

func (t *Transaction) loadSession(id uint64) *session {
	if cached := t.sessions[id]; cached != nil {
		return cached
	}
	loaded := &session{sequences: map[uint64]uint64{}}
	if value := t.Get(rows.TableSession.EncodeNumber(id)); value != nil {
		loaded.generation = t.DecodeSessionGeneration(value)
		for _, value := range t.ScanPrefix(rows.TableResult.EncodeNumber(id)) {
			sequence, ackedSequence, _ := t.DecodeResult(value)
			loaded.sequences[sequence%ResultSlotCount] = sequence
			loaded.ackedSequence = max(loaded.ackedSequence, ackedSequence)
		}
	}
	return loaded
}

// applyOnce applies a batch unless a copy of it was applied before (invariant I2).
func (t *Transaction) applyOnce(index model.LogIndex, batch *indexcmd.Batch) []byte {
	session := t.loadSession(batch.Session)
	slot := batch.Sequence % ResultSlotCount
	resultKey := rows.TableResult.EncodeNumbers(batch.Session, slot)
	ackedSequence := max(session.ackedSequence, batch.AckedSequence)
	switch {
	case batch.Sequence <= ackedSequence:
		return encodeRefusal(model.CodeOutcomeUnknown, "sequence %d is not above the acknowledged sequence %d",
			batch.Sequence, ackedSequence)
	case session.sequences[slot] == batch.Sequence:
		_, _, result := t.DecodeResult(t.Get(resultKey))
		return slices.Clone(result)
	case batch.Generation < t.GetFloor():
		return encodeRefusal(model.CodeOutcomeUnknown, "the batch has generation %d, below the floor %d",
			batch.Generation, t.GetFloor())
	case batch.Sequence-ackedSequence > ResultSlotCount:
		return encodeRefusal(model.CodeOutcomeUnknown, "sequence %d is more than %d above the acknowledged sequence %d",
			batch.Sequence, ResultSlotCount, ackedSequence)
	}
	if len(session.sequences) == 0 || batch.Generation > session.generation {
		session.generation = batch.Generation
		t.setRow(rows.TableSession.EncodeNumber(batch.Session), binary.AppendUvarint(nil, uint64(batch.Generation)))
	}
	session.ackedSequence, session.sequences[slot] = ackedSequence, batch.Sequence
	t.sessions[batch.Session] = session
	if t.Format >= model.Format6 {
		t.CommandCount += uint64(len(batch.Commands))
	}
	result := t.applyCommands(index, batch)
	value := binary.AppendUvarint(make([]byte, 0, 2*binary.MaxVarintLen64+len(result)), batch.Sequence)
	t.setRow(resultKey, append(binary.AppendUvarint(value, ackedSequence), result...))
	return result
}

func (t *Transaction) dropSession(id uint64) {
	key := rows.TableSession.EncodeNumber(id)
	if value := t.Get(key); value == nil || t.DecodeSessionGeneration(value) >= t.GetFloor() {
		return
	}
	for resultKey := range t.ScanPrefix(rows.TableResult.EncodeNumber(id)) {
		t.deleteRow(resultKey)
	}
	t.deleteRow(key)
	delete(t.sessions, id)
}
