package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
)

// newUnnumberedCase returns a client that numbers no attempts, and has a right clock.
func newUnnumberedCase(t *testing.T, format model.Format) *matrixCase {
	store := &matrixStore{fixture: newFixtureWithFormat(t, 1, format)}
	store.core = metaclient.NewCore(metaclient.CoreConfig{Environment: store, Session: 1})
	c := &matrixCase{matrixStore: store, signer: 1, bucketName: "photos"}
	c.bucket = c.createBucket(model.Bucket{Name: c.bucketName})
	c.core.ObserveState(c.GetState())
	return c
}

func (c *matrixCase) hasPhoto() bool {
	return c.resolveObject(c.bucketName, "photo", model.LatestVersion) != nil
}

// queueAsOtherClient lets command share the batch of the next request.
func (c *matrixCase) queueAsOtherClient(command indexcmd.Command) {
	_, err := c.core.QueueCommands([]indexcmd.Command{command},
		metaclient.RequestTiming{ArrivedAt: c.now, DelayStart: c.now}, func() error { return nil })
	require.NoError(c, err)
}

// A write of a closed socket is retransmitted after 4 s, just after another client's change.
func TestRetransmittedWriteUndoesNoChangeOfItsBatch(t *testing.T) {
	t.Parallel()
	buildPut, buildDeletion := (*matrixCase).buildIdenticalPut, (*matrixCase).buildDeletion
	buildOtherPut := func(c *matrixCase) indexcmd.Command { return c.buildPut(c.bucket, "other") }
	for name, test := range map[string]struct {
		buildChange, buildLateWrite func(*matrixCase) indexcmd.Command
		needsProbe                  bool
	}{
		"delete after a put": {buildPut, buildDeletion, true},
		"put after a delete": {buildDeletion, buildPut, true},
		"put after a put":    {buildPut, buildPut, true},
		"another key":        {buildOtherPut, buildPut, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := newUnnumberedCase(t, model.Format6)
			c.passTime(time.Second)
			signing, silence := c.signCall(), &metaclient.Silence{Start: c.now}
			c.passTime(4 * time.Second)
			c.queueAsOtherClient(test.buildChange(c))
			err := c.commitRequest(test.buildLateWrite(c), metaclient.RequestTiming{
				ArrivedAt: c.now, DelayStart: c.now, Signing: signing, BucketName: c.bucketName, Silence: silence,
			})
			if test.needsProbe {
				require.NotNil(t, err)
				require.Contains(t, err.Message, "connection was silent")
			} else {
				require.Nil(t, err)
			}
		})
	}
}

// A proxy holds the first attempt of a DELETE for 7 s. Its retry succeeds, and another client uploads the key.
func TestHeldDeleteUndoesNoUploadAfterItsRetry(t *testing.T) {
	t.Parallel()
	upload := func(c *matrixCase) {
		require.Nil(c, c.commitRequest(c.buildIdenticalPut(), metaclient.RequestTiming{}))
	}
	for name, intervene := range map[string]func(*matrixCase){
		"same bucket": upload,
		"new bucket":  func(c *matrixCase) { c.recreateBucket(); upload(c) },
		"same batch":  func(c *matrixCase) { c.queueAsOtherClient(c.buildIdenticalPut()) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newUnnumberedCase(t, model.Format6)
			held := c.signCall()
			c.passTime(500 * time.Millisecond)
			c.sendPromptly(c.buildDeletion(), c.signCall())
			c.passTime(6500 * time.Millisecond)
			intervene(c)
			require.Equal(t, indexcmd.ErrSuperseded, c.finishRequest(c.buildDeletion(), held, c.now))
			require.True(t, c.hasPhoto())
		})
	}
}

func TestUnnumberedRetryOfFormat5RefusesAHeldDeleteOfFormat6(t *testing.T) {
	t.Parallel()
	c := newUnnumberedCase(t, model.Format5)
	held := c.signCall()
	c.sendPromptly(c.buildDeletion(), c.signCall())
	c.requireCommit(indexcmd.Command{UpgradeFormat: model.Format6})
	require.Nil(t, c.commitRequest(c.buildIdenticalPut(), metaclient.RequestTiming{}))
	c.passTime(7 * time.Second)
	require.Equal(t, indexcmd.ErrSuperseded, c.finishRequest(c.buildDeletion(), held, c.now))
}
