package recoverylog

import (
	"slices"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/seal"
)

// SealedEntries is a CBOR array of model.LogEntry, in the format of a sealed blob.
type SealedEntries struct {
	_          struct{} `cbor:",toarray"`
	Seal       model.Seal
	Ciphertext []byte
}

// SealEntries encrypts entries under key, which must be durable on the log nodes (invariant I11).
func SealEntries(key *model.DataKey, entries []model.LogEntry) SealedEntries {
	content := make([]byte, 0, model.ComputeSealedSize(model.EstimateEncodedSize(entries)))
	content = codec.AppendEncoding(content, entries)
	cipher := seal.GenerateCipher(key, len(content))
	content = slices.Grow(content, model.ComputeSealedSize(len(content))-len(content))
	return SealedEntries{Seal: cipher.GetSeal(), Ciphertext: cipher.Seal(content)}
}

// Open verifies and returns the entries. key is the one that s.Seal names.
func (s SealedEntries) Open(key *model.DataKey) (entries []model.LogEntry, err error) {
	contentSize := model.ComputeContentSize(len(s.Ciphertext))
	cipher := seal.NewCipher(key, s.Seal, contentSize)
	content, err := cipher.Open(cipher.LocateRange(0, contentSize), slices.Clone(s.Ciphertext))
	if err != nil {
		return nil, err
	}
	err = codec.Unmarshal(content, &entries)
	return entries, err
}
