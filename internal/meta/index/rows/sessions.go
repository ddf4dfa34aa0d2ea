package rows

import "photostore/internal/cluster/model"

// DecodeSessionGeneration decodes a row of TableSession.
func (r *Reader) DecodeSessionGeneration(value []byte) model.Generation {
	generation, _ := r.DecodeUvarint(value)
	return model.Generation(generation)
}

// DecodeResult decodes a row of TableResult.
func (r *Reader) DecodeResult(value []byte) (sequence, ackedSequence uint64, result []byte) {
	sequence, value = r.DecodeUvarint(value)
	ackedSequence, result = r.DecodeUvarint(value)
	return sequence, ackedSequence, result
}
