package apply

import (
	"photostore/internal/cluster/change"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

// recordChange follows the writes of m. version is the one that m has added, edited or removed.
func (t *Transaction) recordChange(m *mutation, version *model.Object) {
	t.recordEvents(m, version)
	destroyed := m.destroyed
	if m.backdated != nil && m.backdated.IsNullVersion {
		destroyed = m.backdated // Its successor has replaced it.
	}
	if t.Format < model.Format5 || destroyed == nil || m.key.bucket.Versioning == model.VersioningOff {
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
	recorded.Destroyed = change.DescribeVersion(&destroyed.Object)
	t.encodedChanges = rows.AppendChange(t.encodedChanges, &recorded)
}

// storeChangeLog runs at the end of a batch.
func (t *Transaction) storeChangeLog() {
	if len(t.encodedChanges) == 0 {
		return
	}
	state := &t.ChangeLogs[change.LogDestructions]
	row := rows.ChangeRow{Time: t.batch.time, Uptime: t.Uptime, Offset: state.WrittenBytes}
	t.setRow(rows.TableDestructionLog.EncodeNumber(uint64(t.batch.index)), row.Encode(t.encodedChanges))
	state.WrittenBytes += uint64(len(t.encodedChanges))
	t.encodedChanges = t.encodedChanges[:0]
}

func (t *Transaction) trimChanges(command *indexcmd.TrimChanges) {
	state := &t.ChangeLogs[change.LogDestructions]
	if command.Log != change.LogDestructions || command.LastIndex <= state.Horizon.Index {
		return
	}
	if last := t.FindChangeRow(command.LastIndex - 1); last != nil && last.Index == command.LastIndex {
		const table = rows.TableDestructionLog
		t.writer.DeleteRange(table.EncodePrefix(), table.EncodeNumber(uint64(last.Index)+1))
		state.Horizon = change.Horizon{Index: last.Index, Time: last.Time}
	}
}

// startChangeLog follows startClusterTime in an index that has had an earlier format.
func (t *Transaction) startChangeLog() {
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
