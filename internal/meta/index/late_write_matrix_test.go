package index

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

// clientModel describes how a kind of S3 client numbers and dates its requests.
type clientModel struct {
	// numbersRetries means that the attempts of a call share an ID.
	numbersRetries bool
	// correctsDate means that the client adds the skew of the last response's Date header to its clock.
	correctsDate bool
}

var clientModels = map[string]clientModel{
	"boto3":             {numbersRetries: true},
	"Go and JavaScript": {numbersRetries: true, correctsDate: true},
	"rclone":            {correctsDate: true},
	"mc":                {},
}

var clockOffsets = []time.Duration{
	0, time.Second, -time.Second, 6 * time.Second, -6 * time.Second, 10 * time.Minute, -10 * time.Minute,
}

// matrixStore connects a gateway's commit logic to an index. Both use the fixture's clock.
type matrixStore struct {
	*fixture
	metaclient.Environment
	core *metaclient.Core
}

func (s *matrixStore) ReadMonotonicClock() time.Time { return s.now }
func (s *matrixStore) ReadWallClock() time.Time      { return s.now }
func (*matrixStore) HandleState(*indexquery.State)   {}
func (*matrixStore) SignalCommitWork()               {}

func (s *matrixStore) passTime(duration time.Duration) {
	s.now, s.elapsed = s.now.Add(duration), s.elapsed+duration
}

func (s *matrixStore) commitRequest(command indexcmd.Command, timing metaclient.RequestTiming) *model.Error {
	s.core.ObserveState(s.GetState())
	proposals, err := s.core.QueueCommands([]indexcmd.Command{command}, timing, func() error { return nil })
	require.NoError(s, err)
	for {
		if result, isDone := proposals[0].PollResult(); isDone {
			return result.Error
		}
		batch, _ := s.core.TakeBatch()
		built := *s.core.PrepareBatch(batch)
		built.Stamp = new(s.buildStamp(s.now))
		response := wire.CommitResponse{Result: codec.Marshal(s.applyBatch(built)), State: s.GetState()}
		s.core.FinishBatch(batch, metaclient.LeaderAttempts{}, &response, nil)
	}
}

// matrixCase is one client that writes one key of its own bucket.
type matrixCase struct {
	*matrixStore
	clientModel
	signer      uint64
	clockOffset time.Duration
	// correction is zero before the first response, and after an attempt without one.
	correction time.Duration
	bucketName string
	bucket     model.BucketID
}

func (c *matrixCase) signCall() metaclient.Signing {
	return c.signAttempt(c.random.Uint64()|1, 1)
}

func (c *matrixCase) signAttempt(call uint64, number uint16) metaclient.Signing {
	signedAt := c.now.Add(c.clockOffset + c.correction).Truncate(time.Second)
	signing := metaclient.Signing{Signer: c.signer, SignedAt: signedAt}
	if c.numbersRetries {
		signing.Call, signing.UniqueCall, signing.AttemptNumber = call, ^call, number
		signing.HasCorrectedDate = c.correctsDate
	}
	return signing
}

func (c *matrixCase) receiveResponse() {
	if c.correctsDate {
		c.correction = c.now.Truncate(time.Second).Sub(c.now.Add(c.clockOffset))
	}
}

// finishRequest commits a request whose last byte arrives now.
func (c *matrixCase) finishRequest(
	command indexcmd.Command, signing metaclient.Signing, headerAt time.Time,
) *model.Error {
	defer c.receiveResponse()
	return c.commitRequest(command, metaclient.RequestTiming{
		ArrivedAt: headerAt, DelayStart: c.now, Signing: signing, BucketName: c.bucketName,
	})
}

func (c *matrixCase) buildIdenticalPut() indexcmd.Command {
	command := c.buildPut(c.bucket, "photo")
	command.PutObject.Object.MD5 = [16]byte{1}
	return command
}

func (c *matrixCase) buildDeletion() indexcmd.Command {
	return buildDelete(c.bucket, "photo", model.LatestVersion)
}

func (c *matrixCase) sendPromptly(command indexcmd.Command, signing metaclient.Signing) {
	require.Nil(c, c.finishRequest(command, signing, c.now))
}

func (c *matrixCase) deleteAsOtherClient() {
	require.Nil(c, c.commitRequest(c.buildDeletion(), metaclient.RequestTiming{}))
}

func (c *matrixCase) recreateBucket() {
	c.requireCommit(indexcmd.Command{DeleteBucket: &c.bucket})
	c.bucket = c.createBucket(model.Bucket{Name: c.bucketName})
}

// retryAfterTimeout sends the second attempt of held. An SDK drops its correction after an attempt without a response.
func (c *matrixCase) retryAfterTimeout(held metaclient.Signing) {
	c.passTime(500 * time.Millisecond)
	if c.numbersRetries {
		c.correction = 0
	}
	c.sendPromptly(c.buildIdenticalPut(), c.signAttempt(held.Call, 2))
}

// runMatrix calls run for each client, clock offset and phase of the second. The client has had one response.
func runMatrix(t *testing.T, run func(*matrixCase)) {
	for name, client := range clientModels {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			store := &matrixStore{fixture: newFixture(t, 1)}
			store.core = metaclient.NewCore(metaclient.CoreConfig{Environment: store, Session: 1})
			for _, offset := range clockOffsets {
				for phase := time.Duration(0); phase < time.Second; phase += 100 * time.Millisecond {
					store.passTime(store.now.Truncate(time.Second).Add(time.Second + phase).Sub(store.now))
					c := &matrixCase{matrixStore: store, clientModel: client, clockOffset: offset}
					c.signer = store.random.Uint64()
					c.bucketName = fmt.Sprintf("offset%d-phase%d", offset.Milliseconds(), phase.Milliseconds())
					c.bucket = c.createBucket(model.Bucket{Name: c.bucketName})
					c.core.ObserveState(c.GetState())
					c.receiveResponse()
					run(c)
				}
			}
		})
	}
}

// A proxy holds a PUT, or only its body, for 7 s.
func TestLateWriteMatrix(t *testing.T) {
	t.Parallel()
	const holdDuration = 7 * time.Second
	for name, test := range map[string]struct {
		intervene   func(c *matrixCase, held metaclient.Signing)
		isCommitted bool
	}{
		"retry and delete": {intervene: func(c *matrixCase, held metaclient.Signing) {
			c.retryAfterTimeout(held)
			c.deleteAsOtherClient()
		}},
		"retry and new bucket": {intervene: func(c *matrixCase, held metaclient.Signing) {
			c.retryAfterTimeout(held)
			c.deleteAsOtherClient()
			c.recreateBucket()
		}},
		"delete by the same client": {intervene: func(c *matrixCase, _ metaclient.Signing) {
			c.passTime(3 * time.Second)
			c.sendPromptly(c.buildDeletion(), c.signCall())
		}},
		"delete by another client": {isCommitted: true, intervene: func(c *matrixCase, _ metaclient.Signing) {
			c.passTime(3 * time.Second)
			c.deleteAsOtherClient()
		}},
	} {
		for _, holdsHeader := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s, holds header %v", name, holdsHeader), func(t *testing.T) {
				t.Parallel()
				runMatrix(t, func(c *matrixCase) {
					held, headerAt, releaseAt := c.signCall(), c.now, c.now.Add(holdDuration)
					test.intervene(c, held)
					c.passTime(releaseAt.Sub(c.now))
					if holdsHeader {
						headerAt = c.now
					}
					// A clock that is fast by the duration of the hold makes the header look prompt.
					lag := headerAt.Sub(held.SignedAt)
					looksPrompt := holdsHeader && lag >= 0 && lag < 1250*time.Millisecond
					isNumbered := c.numbersRetries && name != "delete by the same client"
					err := c.finishRequest(c.buildIdenticalPut(), held, headerAt)
					if test.isCommitted || (looksPrompt && !isNumbered) {
						require.Nil(c, err, c.bucketName)
					} else {
						require.Equal(c, indexcmd.ErrSuperseded, err, c.bucketName)
					}
				})
			})
		}
	}
}

// A sequential client uploads a file, deletes it and uploads it again.
func TestPromptWriteMatrix(t *testing.T) {
	t.Parallel()
	for _, interval := range []time.Duration{0, 300 * time.Millisecond, 800 * time.Millisecond} {
		for _, bodyDuration := range []time.Duration{0, 5 * time.Second} {
			t.Run(fmt.Sprintf("interval %v, body %v", interval, bodyDuration), func(t *testing.T) {
				t.Parallel()
				runMatrix(t, func(c *matrixCase) {
					c.sendPromptly(c.buildIdenticalPut(), c.signCall())
					c.passTime(interval)
					c.sendPromptly(c.buildDeletion(), c.signCall())
					c.passTime(interval)
					signing, headerAt := c.signCall(), c.now
					c.passTime(bodyDuration)
					err := c.finishRequest(c.buildIdenticalPut(), signing, headerAt)
					// A corrected date can be as old as that of a held attempt, and rclone has no numbers that decide.
					looksHeld := headerAt.Sub(signing.SignedAt) >= 1250*time.Millisecond
					if !looksHeld || !c.correctsDate || c.numbersRetries {
						require.Nil(c, err, c.bucketName)
					}
				})
			})
		}
	}
}
