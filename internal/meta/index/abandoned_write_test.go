package index

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/test/knownbug"
)

// newUnnumberedCase returns a client that numbers no attempts, and has a right clock.
func newUnnumberedCase(t *testing.T) *matrixCase {
	store := &matrixStore{fixture: newFixture(t, 1)}
	store.core = metaclient.NewCore(metaclient.CoreConfig{Environment: store, Session: 1})
	c := &matrixCase{matrixStore: store, signer: 1, bucketName: "photos"}
	c.bucket = c.createBucket(model.Bucket{Name: c.bucketName})
	c.core.ObserveState(c.GetState())
	return c
}

func (c *matrixCase) checkPhotoExists() error {
	if c.resolveObject(c.bucketName, "photo", model.LatestVersion) == nil {
		return errors.New("the abandoned DELETE has destroyed the later upload")
	}
	return nil
}

// A DELETE of a closed socket is retransmitted after 4 s, just after another client's PUT.
func TestKnownBugRetransmittedWriteUndoesAChangeOfItsBatch(t *testing.T) {
	t.Parallel()
	checkRetransmission := func(sharesBatch bool) error {
		c := newUnnumberedCase(t)
		c.passTime(time.Second)
		signing, silence := c.signCall(), &metaclient.Silence{Start: c.now}
		c.passTime(4 * time.Second)
		if sharesBatch {
			_, err := c.core.QueueCommands([]indexcmd.Command{c.buildIdenticalPut()},
				metaclient.RequestTiming{ArrivedAt: c.now, DelayStart: c.now}, func() error { return nil })
			require.NoError(t, err)
		} else {
			require.Nil(t, c.commitRequest(c.buildIdenticalPut(), metaclient.RequestTiming{}))
		}
		// An error would make the gateway probe the socket, and drop the command.
		_ = c.commitRequest(c.buildDeletion(), metaclient.RequestTiming{
			ArrivedAt: c.now, DelayStart: c.now, Signing: signing, BucketName: c.bucketName, Silence: silence,
		})
		return c.checkPhotoExists()
	}
	require.NoError(t, checkRetransmission(false))
	knownbug.ExpectFailure(t, checkRetransmission(true))
}

// A proxy holds the first attempt of a DELETE for 7 s. Its retry succeeds, and another client uploads the key.
func TestKnownBugHeldDeleteFollowsItsRetryIntoANewBucket(t *testing.T) {
	t.Parallel()
	checkHeldDelete := func(recreatesBucket bool) error {
		c := newUnnumberedCase(t)
		held := c.signCall()
		c.passTime(500 * time.Millisecond)
		c.sendPromptly(c.buildDeletion(), c.signCall())
		if recreatesBucket {
			c.recreateBucket()
		}
		require.Nil(t, c.commitRequest(c.buildIdenticalPut(), metaclient.RequestTiming{}))
		c.passTime(6500 * time.Millisecond)
		_ = c.finishRequest(c.buildDeletion(), held, c.now) // Nobody receives the answer.
		return c.checkPhotoExists()
	}
	require.NoError(t, checkHeldDelete(false))
	knownbug.ExpectFailure(t, checkHeldDelete(true))
}
