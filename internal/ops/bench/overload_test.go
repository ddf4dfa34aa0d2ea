package bench

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestSDKClientMakesThreeAttemptsAndCountsEach(t *testing.T) {
	t.Parallel()
	generator, store := startGenerator(t, newTestWorkload("put"), nil)
	var attemptCount atomic.Int32
	store.setIntercept(func(writer http.ResponseWriter, _ *http.Request, _ []byte) bool {
		isRefused := attemptCount.Add(1) <= sdkAttemptCount+1
		if isRefused {
			http.Error(writer, "SlowDown", http.StatusServiceUnavailable)
		}
		return isRefused
	})
	sdk := newSDKClient(generator.client, time.Now(), time.Now().Add(time.Hour))
	generator.client.sdk = sdk
	sdk.acquireConnection()
	_, _, err := generator.performOperation(generator.drawOperation())
	assert.True(t, hasStatus(err, http.StatusServiceUnavailable))
	_, size, err := generator.performOperation(generator.drawOperation())
	require.NoError(t, err)
	attempts, err := sdk.summarizeAttempts()
	require.NoError(t, err)
	assert.Equal(t, Counts{Succeeded: 1, Failed: 4, Refused: 4, Bytes: size}, attempts.Writes.Counts)
	assert.EqualValues(t, 1, attempts.FailedRequests)
}

func TestOverloadEndsWithAnErrorAfterAWrongAnswer(t *testing.T) {
	t.Parallel()
	generator, store := startGenerator(t, newTestWorkload("get"), nil)
	load := Load{Concurrency: 1, Duration: 2 * time.Second}
	_, err := generator.MeasureOverloads(t.Context(), load, []float64{0.5}, func(report *OverloadReport) {
		assert.Positive(t, report.Capacity.Rate)
		store.setIntercept(func(writer http.ResponseWriter, _ *http.Request, _ []byte) bool {
			http.Error(writer, "NoSuchKey", http.StatusNotFound)
			return true
		})
	})
	assert.ErrorIs(t, err, errWrongAnswer)
}

func TestUploadsThatExpectContinueAreStored(t *testing.T) {
	generator, _ := startGenerator(t, newTestWorkload("put"), func(target *Target) { target.ExpectsContinue = true })
	_, err := generator.ReadBack(t.Context(), Shard{Count: 1})
	require.NoError(t, err)
}
