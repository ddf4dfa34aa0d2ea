package apply

import (
	"photostore/internal/cluster/change"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

// recordChange follows the writes of m. version is the one that m has added, edited or removed.
func (t *Transaction) recordChange(m *mutation, version *model.Object) {
	if t.Format < model.Format5 {
		return
	}
	recorded := change.Change{
		LogIndex: t.batch.index, Position: t.batch.position, Time: t.batch.time,
		Kind: m.kind, Bucket: m.key.Bucket, Key: m.key.Key, Version: change.DescribeVersion(version),
		IsExpiry: m.isExpiry, SetsTags: m.setsTags, SetsACL: m.setsACL,
	}
	if m.key.current != nil {
		recorded.ReplacedVersion = m.key.current.Version
	}
	current, isLoaded := t.CurrentRows[m.key.ObjectKey]
	if !isLoaded {
		current = m.key.current
	}
	if current != nil {
		recorded.CurrentVersion = current.Version
	}
	if m.destroyed != nil {
		recorded.Destroyed = change.DescribeVersion(&m.destroyed.Object)
	} else if m.backdated != nil && m.backdated.IsNullVersion {
		recorded.Destroyed = recorded.Version // Its successor has replaced it.
	}
	encoded := &t.encodedChanges
	encoded[change.LogAll] = rows.AppendChange(encoded[change.LogAll], &recorded)
	if recorded.Destroyed.ID != 0 && m.key.bucket.Versioning != model.VersioningOff {
		encoded[change.LogDestructions] = rows.AppendChange(encoded[change.LogDestructions], &recorded)
	}
}

// storeChangeLogs runs at the end of a batch.
func (t *Transaction) storeChangeLogs() {
	for log := range change.LogCount {
		state, encoded := &t.ChangeLogs[log], t.encodedChanges[log]
		if len(encoded) == 0 {
			continue
		}
		row := rows.ChangeRow{Time: t.batch.time, Uptime: t.Uptime, Offset: state.WrittenBytes}
		t.setRow(rows.GetChangeTable(log).EncodeNumber(uint64(t.batch.index)), row.Encode(encoded))
		state.WrittenBytes += uint64(len(encoded))
		t.encodedChanges[log] = encoded[:0]
	}
}

func (t *Transaction) trimChanges(command *indexcmd.TrimChanges) {
	if command.Log >= change.LogCount || command.LastIndex <= t.ChangeLogs[command.Log].Horizon.Index {
		return
	}
	if last := t.FindChangeRow(command.Log, command.LastIndex-1); last != nil && last.Index == command.LastIndex {
		table := rows.GetChangeTable(command.Log)
		t.writer.DeleteRange(table.EncodePrefix(), table.EncodeNumber(uint64(last.Index)+1))
		t.ChangeLogs[command.Log].Horizon = change.Horizon{Index: last.Index, Time: last.Time}
	}
}

// startChangeLogs follows startClusterTime in an index that has had an earlier format.
func (t *Transaction) startChangeLogs() {
	for log := range t.ChangeLogs {
		t.ChangeLogs[log].Horizon = change.Horizon{Index: t.batch.index, Time: t.Time}
	}
	deletedAt := t.ReadLastRemovedDeleteTime()
	for id, bucket := range t.BucketsByID {
		if bucket.Versioning != model.VersioningOff {
			t.recordBucketLoss(id, max(deletedAt, bucket.VersionedAt, t.Settings.Format4UpgradedAt))
		}
	}
}

// recordBucketLoss maintains rows.TableBucketLoss.
func (t *Transaction) recordBucketLoss(bucket model.BucketID, deletedAt int64) {
	if deletedAt > t.ReadBucketLossTime(bucket) {
		t.setRow(rows.TableBucketLoss.EncodeNumber(uint64(bucket)), rows.EncodeTime(deletedAt))
	}
}
