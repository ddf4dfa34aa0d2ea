package index

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

const testScope, testCall = 7, 9

func withAttempt(command indexcmd.Command, attempt indexcmd.Attempt) indexcmd.Command {
	if attempt.Scopes == nil {
		attempt.Scopes = []uint64{testScope}
	}
	command.Attempt = &attempt
	return command
}

// buildLateAttempt describes a request that was signed at second 10.
func buildLateAttempt() indexcmd.Attempt {
	return indexcmd.Attempt{
		SignedAt: 10, Lateness: &indexcmd.Lateness{Scopes: []uint64{testScope}, LastConcurrentDate: 11},
	}
}

func TestAttemptRule(t *testing.T) {
	t.Parallel()
	prompt := buildLateAttempt()
	prompt.Lateness.MinRetryAge = time.Hour.Milliseconds()
	held := buildLateAttempt()
	held.Lateness.MinRetryAge = -time.Second.Milliseconds() // The fixture's clock stands still.
	for name, test := range map[string]struct {
		committed, arriving indexcmd.Attempt
		keepsKey, isRefused bool
	}{
		"lower attempt of a call": {
			committed: indexcmd.Attempt{SignedAt: 10, Call: testCall, Number: 2},
			arriving:  indexcmd.Attempt{SignedAt: 10, Call: testCall, Number: 1}, isRefused: true,
		},
		"same attempt of a call": {
			committed: indexcmd.Attempt{SignedAt: 10, Call: testCall, Number: 2},
			arriving:  indexcmd.Attempt{SignedAt: 10, Call: testCall, Number: 2},
		},
		"another call in the same second": {
			committed: indexcmd.Attempt{SignedAt: 10, Call: testCall, Number: 2},
			arriving:  indexcmd.Attempt{SignedAt: 10, Call: testCall + 1<<32, Number: 1},
		},
		"reused ID of a call": {
			committed: indexcmd.Attempt{SignedAt: 10, Call: testCall, Number: 2},
			arriving:  indexcmd.Attempt{SignedAt: 11, Call: testCall, Number: 1},
		},
		"attempt before the numbers of a reused ID have wrapped": {
			committed: indexcmd.Attempt{SignedAt: 11, Call: testCall, Number: 2},
			arriving:  indexcmd.Attempt{SignedAt: 10, Call: testCall, Number: 65_000}, isRefused: true,
		},
		"later change": {
			committed: indexcmd.Attempt{SignedAt: 12, Fingerprint: 1}, arriving: prompt, keepsKey: true,
			isRefused: true,
		},
		"later change of another client": {
			committed: indexcmd.Attempt{SignedAt: 12, Scopes: []uint64{testScope + 1}}, arriving: buildLateAttempt(),
		},
		"later date before a request that is on time": {
			committed: indexcmd.Attempt{SignedAt: 600}, arriving: indexcmd.Attempt{SignedAt: 10},
		},
		"concurrent change": {committed: indexcmd.Attempt{SignedAt: 11, Fingerprint: 1}, arriving: buildLateAttempt()},
		"identical retry":   {committed: indexcmd.Attempt{SignedAt: 11}, arriving: buildLateAttempt(), isRefused: true},
		"identical retry that is still current": {
			committed: indexcmd.Attempt{SignedAt: 11}, arriving: buildLateAttempt(), keepsKey: true,
		},
		"identical command just before the arrival": {committed: indexcmd.Attempt{SignedAt: 11}, arriving: prompt},
		"identical retry of the same second": {
			committed: indexcmd.Attempt{SignedAt: 10}, arriving: held, isRefused: true,
		},
		"identical command of the same second": {
			committed: indexcmd.Attempt{SignedAt: 10}, arriving: buildLateAttempt(),
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			bucket := f.createBucket(model.Bucket{Name: "photos"})
			f.requireCommit(withAttempt(f.buildPut(bucket, "photo"), test.committed))
			if !test.keepsKey {
				f.requireCommit(buildDelete(bucket, "photo", model.LatestVersion))
			}
			before := f.resolveObject("photos", "photo", model.LatestVersion)
			result := f.commit(withAttempt(f.buildPut(bucket, "photo"), test.arriving))
			if !test.isRefused {
				require.Nil(t, result.Error)
				return
			}
			require.EqualError(t, result.Error, indexcmd.ErrSuperseded.Error())
			require.Equal(t, before, f.resolveObject("photos", "photo", model.LatestVersion))
		})
	}
}

func TestAttemptsOutlastARestartAndExpire(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	f.advanceTime(rows.AttemptPeriod-time.Minute, time.Minute)
	f.requireCommit(withAttempt(f.buildPut(bucket, "photo"), indexcmd.Attempt{SignedAt: 12, Call: testCall, Number: 2}))
	f.advanceTime(rows.AttemptPeriod, time.Minute)
	f.restart()
	heldAttempts := []indexcmd.Attempt{buildLateAttempt(), {SignedAt: 12, Call: testCall, Number: 1}}
	for _, attempt := range heldAttempts {
		f.requireRejection(model.CodeUnavailable, withAttempt(f.buildPut(bucket, "photo"), attempt))
	}
	f.advanceTime(3*time.Minute, time.Minute)
	require.NoError(t, f.readView(func(v *view) {
		require.False(t, v.HasPrefix(rows.TableSignedChange.EncodePrefix()))
		require.False(t, v.HasPrefix(rows.TableRetry.EncodePrefix()))
	}))
}

func TestLateCommandsHaveEqualResultsWithEachPrefetchAndGroupSize(t *testing.T) {
	t.Parallel()
	const commandCount, scopeCount = 120, 40
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	f.advanceTime(rows.AttemptPeriod-time.Minute, time.Minute)
	refusedCount := 0
	for number := range commandCount {
		if number == commandCount/2 {
			f.advanceTime(2*time.Minute, time.Minute)
		}
		// Neighbours often share a scope, and so do commands of both periods.
		scopes := []uint64{uint64((number/2 + f.random.IntN(2)) % scopeCount)}
		signedAt := []uint32{10, 12, 14, math.MaxUint32}[f.random.IntN(4)]
		attempt := indexcmd.Attempt{Scopes: scopes, SignedAt: signedAt, Fingerprint: uint32(number)}
		attempt.Lateness = &indexcmd.Lateness{Scopes: scopes, LastConcurrentDate: min(signedAt, 11)}
		if f.commit(withAttempt(f.buildPut(bucket, formatKey(number)), attempt)).Error != nil {
			refusedCount++
		}
	}
	require.Greater(t, refusedCount, commandCount/10)
	require.Less(t, refusedCount, commandCount*9/10)
	for _, name := range []string{"no prefetch", "large groups", "pipeline", "deep pipeline"} {
		f.replayWithFaults(replayVariants[name])
	}
}

func TestRetryWithoutACommandRefusesOnlyEarlierAttempts(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	for _, number := range []uint16{3, 2} {
		f.requireCommit(indexcmd.Command{RecordRetry: &indexcmd.RecordRetry{UniqueCall: testCall, Number: number}})
	}
	f.restart()
	buildAttempt := func(number uint16) indexcmd.Command {
		command := withAttempt(f.buildPut(bucket, "photo"), indexcmd.Attempt{SignedAt: 10, Call: 1, Number: number})
		command.UniqueCall = testCall
		return command
	}
	f.requireRejection(model.CodeUnavailable, buildAttempt(2))
	f.requireCommit(buildAttempt(3))
}

func TestRetryOfFormat5RefusesAnAttemptOfFormat6(t *testing.T) {
	t.Parallel()
	f := newFixtureWithFormat(t, 1, model.Format5)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	f.requireCommit(withAttempt(f.buildPut(bucket, "photo"), indexcmd.Attempt{SignedAt: 10, Call: testCall, Number: 2}))
	f.requireCommit(indexcmd.Command{UpgradeFormat: model.Format6})
	held := withAttempt(f.buildPut(bucket, "photo"), indexcmd.Attempt{SignedAt: 10, Call: testCall, Number: 1})
	held.UniqueCall = testCall + 1
	f.requireRejection(model.CodeUnavailable, held)
}
