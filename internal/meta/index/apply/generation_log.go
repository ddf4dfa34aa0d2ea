package apply

import (
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

// The generation log has a record for each of the last DeletionLogGenerations. From model.Format6 on it keeps a sample
// of the earlier ones, so that `photostore check-erased` need not wait for deletes that follow an old time by days.
const (
	// sampledGenerationInterval is an hour, and sampledGenerations 43 days, at the default grace period.
	sampledGenerationInterval = 4 * model.GenerationsPerGrace
	sampledGenerations        = 1024 * sampledGenerationInterval
)

func encodeGenerationKey(generation model.Generation) []byte {
	return rows.TableGenerationLog.EncodeNumber(uint64(generation))
}

func (t *Transaction) recordGenerationEnd() {
	end := indexquery.GenerationEnd{
		Generation: t.Generation, Time: t.LimitByClusterTime(t.LeaderTime),
		PurgedBelow: t.Generation + 1, OldestReleasedLabel: t.OldestReleasedLabel,
	}
	t.OldestReleasedLabel = nil
	if oldest := t.ReadOldestPendingRow(&t.Reader); oldest != nil {
		end.PurgedBelow = oldest.Generation
	}
	t.setRecord(encodeGenerationKey(t.Generation), end)
	switch expired := t.Generation - DeletionLogGenerations; {
	case t.Generation < DeletionLogGenerations:
	case t.Format < model.Format6:
		t.deleteRow(encodeGenerationKey(expired))
	case expired%sampledGenerationInterval != 0:
		t.mergeGenerationEnd(expired)
	case expired >= sampledGenerations:
		t.deleteRow(encodeGenerationKey(expired - sampledGenerations))
	}
}

// mergeGenerationEnd replaces the record of generation by that of the next one.
func (t *Transaction) mergeGenerationEnd(generation model.Generation) {
	readEnd := func(generation model.Generation) *indexquery.GenerationEnd {
		return rows.DecodeRecord[indexquery.GenerationEnd](&t.Reader, t.Get(encodeGenerationKey(generation)))
	}
	if end := readEnd(generation); end != nil && end.OldestReleasedLabel != nil {
		if next := readEnd(generation + 1); next != nil {
			next.OldestReleasedLabel = selectOldest(next.OldestReleasedLabel, end.OldestReleasedLabel)
			t.setRecord(encodeGenerationKey(generation+1), next)
		}
	}
	t.deleteRow(encodeGenerationKey(generation))
}
