package index

import (
	"slices"

	"photostore/internal/model"
	"photostore/internal/wire"
)

// maxResultsPerSession bounds the results that a client has not acknowledged.
const maxResultsPerSession = 4096

// sessionRow is a row of tableSession.
type sessionRow struct {
	_             struct{} `cbor:",toarray"`
	AckedSequence uint64
	// Generation is the newest of the applied batches. Once it is below the floor, every copy of
	// them is refused, so the session can be dropped.
	Generation model.Generation
	// Sequences name the session's rows in tableResult. All exceed AckedSequence.
	Sequences []uint64
}

func (r *rowReader) readSession(id uint64) *sessionRow {
	return decodeRecord[sessionRow](r, r.get(tableSession.encodeNumber(id)))
}

// applyOnce applies a batch unless a copy of it was applied before (invariant I2).
func (t *transaction) applyOnce(index model.LogIndex, batch *wire.Batch) []byte {
	session := t.readSession(batch.Session)
	if session == nil {
		session = new(sessionRow)
	}
	if slices.Contains(session.Sequences, batch.Sequence) {
		return slices.Clone(t.get(tableResult.encodeNumbers(batch.Session, batch.Sequence)))
	}
	session.AckedSequence = max(session.AckedSequence, batch.AckedSequence)
	var retained, acknowledged []uint64
	for _, sequence := range session.Sequences {
		if sequence > session.AckedSequence {
			retained = append(retained, sequence)
		} else {
			acknowledged = append(acknowledged, sequence)
		}
	}
	switch {
	case batch.Sequence <= session.AckedSequence:
		return encodeRefusal(model.CodeOutcomeUnknown, "sequence %d is not above the acknowledged sequence %d", batch.Sequence, session.AckedSequence)
	case batch.Generation < t.getFloor():
		return encodeRefusal(model.CodeOutcomeUnknown, "the batch has generation %d, below the floor %d", batch.Generation, t.getFloor())
	case len(retained) >= maxResultsPerSession:
		return encodeRefusal(model.CodeOutcomeUnknown, "the session has %d unacknowledged results, which is the limit", len(retained))
	}
	t.deleteResults(batch.Session, acknowledged)
	session.Sequences = append(retained, batch.Sequence)
	session.Generation = max(session.Generation, batch.Generation)
	t.setRecord(tableSession.encodeNumber(batch.Session), session)
	result := t.applyCommands(index, batch)
	t.setRow(tableResult.encodeNumbers(batch.Session, batch.Sequence), result)
	return result
}

func (t *transaction) deleteResults(session uint64, sequences []uint64) {
	for _, sequence := range sequences {
		t.deleteRow(tableResult.encodeNumbers(session, sequence))
	}
}

func (t *transaction) dropSessions(ids []uint64) {
	for _, id := range ids {
		if session := t.readSession(id); session != nil && session.Generation < t.getFloor() {
			t.deleteResults(id, session.Sequences)
			t.deleteRow(tableSession.encodeNumber(id))
		}
	}
}
