package commit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/quorumread"
	"photostore/internal/cluster/wire"
)

// readQuery returns the configuration version and the outcome of a read whose index has returned bucket.
func (m *member) readQuery(query indexquery.Query, bucket *model.Bucket) (uint64, error) {
	response := &wire.ReadResponse{State: m.GetState(), Results: []indexquery.QueryResult{{Bucket: bucket}}}
	outcome, request := errUnreachable, &wire.ReadRequest{Queries: []indexquery.Query{query}}
	m.core.FinishRead(request, response, func(err error) { outcome = err })
	return response.State.ConfigVersion, outcome
}

// startWithUnstoredCommand returns a follower that has applied command, for which the log nodes have no write quorum.
func startWithUnstoredCommand(t *testing.T, format model.Format, key string, command indexcmd.Command) *member {
	w, g := startServingGroup(t, 3)
	w.format, w.configEffects = format, map[string]indexcmd.Effect{key: command.GetEffect()}
	w.setTailsDown(true, 0, 1)
	g.getLeader().appendEntry(key, nil)
	w.run(time.Second, g)
	return g.members[1]
}

func buildConfigLookup(bucket, accessKeyID string) indexquery.Query {
	return indexquery.Query{Resolve: &indexquery.ResolveQuery{
		Bucket: bucket, Key: "first", AccessKeyID: accessKeyID, IncludeConfig: true,
	}}
}

func TestUnstoredRecordBlocksOnlyTheReadsThatReturnIt(t *testing.T) {
	changed, other := &model.Bucket{ID: 1, Name: "changed"}, &model.Bucket{ID: 2, Name: "other"}
	for name, test := range map[string]struct {
		command indexcmd.Command
		blocked indexquery.Query
		// returned is the bucket in the answer to blocked.
		returned *model.Bucket
	}{
		"created bucket": {indexcmd.Command{CreateBucket: changed}, buildConfigLookup("changed", ""), changed},
		"updated bucket": {
			indexcmd.Command{UpdateBucket: &indexcmd.UpdateBucket{Bucket: 1}},
			buildConfigLookup("changed", ""), changed,
		},
		"deleted bucket":  {indexcmd.Command{DeleteBucket: &changed.ID}, buildConfigLookup("changed", ""), nil},
		"list of buckets": {indexcmd.Command{CreateBucket: changed}, indexquery.Query{ListBuckets: true}, nil},
		"created key": {
			indexcmd.Command{CreateAccessKey: &model.AccessKey{ID: "key"}}, buildConfigLookup("other", "key"), other,
		},
		"updated key": {
			indexcmd.Command{UpdateAccessKey: &indexcmd.UpdateAccessKey{ID: "key"}}, buildConfigLookup("", "key"), nil,
		},
		"revoked key": {indexcmd.Command{RevokeAccessKey: new("key")}, buildConfigLookup("other", "key"), other},
	} {
		t.Run(name, func(t *testing.T) {
			follower := startWithUnstoredCommand(t, model.Format6, "command", test.command)
			_, err := follower.readQuery(test.blocked, test.returned)
			require.ErrorContains(t, err, wire.WriteQuorumReason)

			version, err := follower.readQuery(buildConfigLookup("other", "other-key"), other)
			require.NoError(t, err)
			require.Equal(t, indexquery.UnknownConfigVersion, version)

			follower = startWithUnstoredCommand(t, model.Format5, "command", test.command)
			_, err = follower.readQuery(buildConfigLookup("other", "other-key"), other)
			require.ErrorContains(t, err, wire.WriteQuorumReason)
		})
	}
}

func TestRefusedCreationBlocksNoReadOfItsBucket(t *testing.T) {
	bucket := &model.Bucket{ID: 1, Name: "photos"}
	follower := startWithUnstoredCommand(t, model.Format6, refusedKey, indexcmd.Command{CreateBucket: bucket})
	version, err := follower.readQuery(buildConfigLookup("photos", "key"), bucket)
	require.NoError(t, err)
	require.Equal(t, follower.configVersion, version)
}

// Two of four log nodes are a seal quorum, but cannot store the last frame again.
func TestRestoredGroupBlocksOnlyTheKeysOfItsLastFrame(t *testing.T) {
	w, former := startServingGroup(t, 4)
	w.setTailsDown(true, 0, 1)
	former.getLeader().appendEntry("unstored", nil)
	w.run(time.Second, former)

	restored := w.startGroup(former.log)
	for _, m := range restored.members {
		m.catchUp()
		m.changes = new(quorumread.ChangeTable)
		m.changes.RecordGlobalChange(uint64(len(former.log)))
		m.core.config.Storage = truncatedStorage{m, uint64(len(former.log))}
	}
	w.run(3*time.Second, restored)
	for _, m := range restored.members {
		require.NoError(t, *m.lookUp("first"))
		require.ErrorContains(t, *m.lookUp("unstored"), wire.WriteQuorumReason)
	}
}

// A member that starts or catches up decodes only its newest entries.
func TestRestartedGroupBlocksOnlyTheKeysOfItsUnstoredEntries(t *testing.T) {
	w, former := startServingGroup(t, 4)
	w.setTailsDown(true, 0, 1)
	for _, key := range []string{"in a frame", "in no frame", "newest"} {
		former.getLeader().appendEntry(key, nil)
		w.run(time.Second, former)
	}

	restarted := w.startGroup(former.log)
	for _, m := range restarted.members {
		m.catchUp()
		m.changes.RecordGlobalChange(uint64(len(former.log) - 1))
	}
	w.run(3*time.Second, restarted)
	for _, m := range restarted.members {
		require.NoError(t, *m.lookUp("first"))
		for _, key := range []string{"in a frame", "in no frame", "newest"} {
			require.ErrorContains(t, *m.lookUp(key), wire.WriteQuorumReason)
		}
	}
}
