package indexcmd

import "photostore/internal/cluster/model"

// Effect says which lookups can have another answer after a command. A lookup reads one key, its
// bucket and an access key. The zero value means none.
type Effect struct {
	// Key, unless empty, is the only key whose versions can change, in Bucket.
	Bucket model.BucketID
	Key    string
	// IsGlobal means that any lookup can be affected.
	IsGlobal bool
	// Record, unless zero, narrows IsGlobal to the lookups that return this record.
	Record Record
	// ChangesUploads means that no lookup is affected, but a listing of uploads or parts.
	ChangesUploads bool
	// ChangesSettings means that no lookup is affected, but a setting is.
	ChangesSettings bool
}

// Record names a bucket or an access key by Name, or else a bucket by its ID.
type Record struct {
	Name            string
	Bucket          model.BucketID
	IsBucketRemoved bool
}

func (r Record) getEffect() Effect { return Effect{IsGlobal: true, Record: r} }

// GetEffect is conservative: a command that it does not list is global.
func (c *Command) GetEffect() Effect {
	if target, hasKey := c.GetObjectKey(); hasKey {
		return target.getEffect()
	}
	switch {
	case c.Maintenance != nil:
		return c.Maintenance.getEffect()
	case c.ForbidBackdating != nil:
		return c.ForbidBackdating.Target.getEffect() // A read of the key names the uploads that may still be backdated.
	case c.AbortUpload != nil:
		return c.AbortUpload.Target.getEffect()
	case c.CreateBucket != nil:
		return Record{Name: c.CreateBucket.Name}.getEffect()
	case c.UpdateBucket != nil:
		return Record{Bucket: c.UpdateBucket.Bucket}.getEffect()
	case c.DeleteBucket != nil:
		return Record{Bucket: *c.DeleteBucket, IsBucketRemoved: true}.getEffect()
	case c.CreateAccessKey != nil:
		return Record{Name: c.CreateAccessKey.ID}.getEffect()
	case c.UpdateAccessKey != nil:
		return Record{Name: c.UpdateAccessKey.ID}.getEffect()
	case c.RevokeAccessKey != nil:
		return Record{Name: *c.RevokeAccessKey}.getEffect()
	case c.CreateUpload != nil, c.StageBlob != nil, c.PutPart != nil:
		return Effect{ChangesUploads: true}
	case c.UpdateSettings != nil && !c.UpdateSettings.changesLookups(), c.AbandonLogNodes != nil:
		return Effect{ChangesSettings: true}
	case c.AcknowledgeEvents != nil, c.RecordRetry != nil:
		return Effect{}
	case c.MapChange != nil, c.UpdateMirror != nil, c.SetLogNodes != nil, c.UpdateGateways != nil, c.AddStripe != nil:
		return Effect{}
	}
	return Effect{IsGlobal: true}
}

// changesLookups is true for every field that it does not list.
func (u *UpdateSettings) changesLookups() bool {
	return *u != UpdateSettings{
		BackgroundBytesPerSecond: u.BackgroundBytesPerSecond, BackgroundPaused: u.BackgroundPaused,
		CollectionEnabled: u.CollectionEnabled, IndexFull: u.IndexFull, MovementVnodes: u.MovementVnodes,
		LastBackupAt: u.LastBackupAt, IsArchive: u.IsArchive,
	}
}

func (k ObjectKey) getEffect() Effect { return Effect{Bucket: k.Bucket, Key: k.Key} }

func (m *Maintenance) getEffect() Effect {
	switch {
	case m.ExpireVersion != nil:
		return m.ExpireVersion.Target.getEffect()
	case m.ExpireAttributes != nil:
		return m.ExpireAttributes.Target.getEffect()
	case m.TransitionVersion != nil:
		return m.TransitionVersion.Target.getEffect()
	case m.ExpireUpload != nil:
		return m.ExpireUpload.Target.getEffect()
	case m.AdvanceClock != nil, m.PurgeBlobs, m.DropSession != 0, m.CountUsage, m.TrimChanges != nil,
		m.RecoveryLog != nil, len(m.QueueBlobs) > 0, m.SetLifecycleProgress != nil, m.PurgeLostBlobs != nil:
		return Effect{}
	}
	return Effect{IsGlobal: true}
}
