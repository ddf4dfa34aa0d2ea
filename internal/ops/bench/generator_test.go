package bench

import (
	"encoding/json"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCorrectStorePassesEveryOperation(t *testing.T) {
	workload := newTestWorkload("get,range,head,put,delete,list")
	workload.Sizes, workload.Renditions = "0,1-5000:5,300KiB", true
	generator, store := startGenerator(t, workload, func(target *Target) { target.SignPayload = true })
	require.Len(t, store.objects, 3*workload.Photos)

	result := runLoad(t, generator)
	summary := result.Summarize()
	require.True(t, summary.Passed, "%v %v", result.Errors, result.WrongAnswers)
	require.Zero(t, summary.Failed)
	require.Len(t, summary.Operations, 6)

	keyCount, err := generator.ReadBack(t.Context(), Shard{Count: 1})
	require.NoError(t, err)
	require.EqualValues(t, 3*workload.Photos+int(summary.Operations[OperationPut].Succeeded), keyCount)
}

func TestSlowLinksLimitTheRateAndAbortedTransfersAreNotFailures(t *testing.T) {
	const bytesPerSecond, clientCount = 200_000, 4
	workload := newTestWorkload("get,put")
	workload.Sizes = "30KB"
	generator, _ := startGenerator(t, workload, func(target *Target) { target.IsChunked = true })
	result, err := generator.Run(t.Context(), Load{
		Concurrency: clientCount, LinkRates: "200KB", Duration: 2 * time.Second,
	})
	require.NoError(t, err)
	summary := result.Summarize()
	require.Zero(t, summary.Failed, "%v", result.Errors)
	require.Positive(t, summary.Succeeded)
	linkCount := clientCount * len(generator.client.endpoints)
	require.LessOrEqual(t, summary.Bytes, int64(2*linkCount*bytesPerSecond))
	_, err = generator.ReadBack(t.Context(), Shard{Count: 1})
	require.NoError(t, err)
}

func TestWrongAnswersAreDetected(t *testing.T) {
	for name, test := range map[string]struct {
		mix    string
		answer func(http.ResponseWriter, []byte)
	}{
		"flipped bit": {"get", func(writer http.ResponseWriter, content []byte) {
			content = slices.Clone(content)
			content[len(content)-1] ^= 1
			_, _ = writer.Write(content)
		}},
		"short object": {"get", func(writer http.ResponseWriter, content []byte) {
			_, _ = writer.Write(content[:len(content)-1])
		}},
		"missing key": {"get", func(writer http.ResponseWriter, _ []byte) {
			writer.WriteHeader(http.StatusNotFound)
		}},
		"wrong length": {"head", func(writer http.ResponseWriter, _ []byte) {
			writer.Header().Set("Content-Length", "1")
		}},
		"empty listing": {"list", func(http.ResponseWriter, []byte) {}},
	} {
		t.Run(name, func(t *testing.T) {
			generator, store := startGenerator(t, newTestWorkload(test.mix), nil)
			store.setIntercept(func(writer http.ResponseWriter, _ *http.Request, content []byte) bool {
				test.answer(writer, content)
				return true
			})
			summary := runLoad(t, generator).Summarize()
			require.False(t, summary.Passed)
			require.Zero(t, summary.Succeeded)
			require.Positive(t, summary.Wrong)
			require.Equal(t, summary.Failed, summary.Wrong)
		})
	}
}

func TestAbortedBodyIsAFailureAndNotAWrongAnswer(t *testing.T) {
	generator, store := startGenerator(t, newTestWorkload("get"), nil)
	store.setIntercept(func(writer http.ResponseWriter, _ *http.Request, content []byte) bool {
		writer.Header().Set("Content-Length", strconv.Itoa(len(content)))
		_, _ = writer.Write(content[:len(content)-1])
		return true
	})
	summary := runLoad(t, generator).Summarize()
	require.Positive(t, summary.Failed)
	require.Zero(t, summary.Succeeded+summary.Wrong)
}

func TestReadBackDetectsIgnoredWrites(t *testing.T) {
	for _, method := range []string{http.MethodPut, http.MethodDelete} {
		generator, store := startGenerator(t, newTestWorkload("put:2,delete"), nil)
		store.setIntercept(func(_ http.ResponseWriter, request *http.Request, _ []byte) bool {
			return request.Method == method
		})
		require.True(t, runLoad(t, generator).Summarize().Passed)
		_, err := generator.ReadBack(t.Context(), Shard{Count: 1})
		require.ErrorIs(t, err, errWrongAnswer, method)
	}
}

func TestShardsReadBackTheAcknowledgementsOfAnEarlierGenerator(t *testing.T) {
	writer, store := startGenerator(t, newTestWorkload("put"), nil)
	runLoad(t, writer)
	encoded, err := json.Marshal(writer.GetAcknowledgements())
	require.NoError(t, err)
	var acknowledged Acknowledgements
	require.NoError(t, json.Unmarshal(encoded, &acknowledged))
	reader, err := NewGenerator(*writer.client.target, newTestWorkload("get"))
	require.NoError(t, err)
	defer reader.Close()

	firstCount, err := reader.ReadBack(t.Context(), Shard{Index: 0, Count: 2}, acknowledged)
	require.NoError(t, err)
	secondCount, err := reader.ReadBack(t.Context(), Shard{Index: 1, Count: 2})
	require.NoError(t, err)
	require.Equal(t, len(store.objects), firstCount+secondCount)

	acknowledged.Present = append(acknowledged.Present, writer.keySelector.allocateUpload())
	_, err = reader.ReadBack(t.Context(), Shard{Count: 1}, acknowledged)
	require.ErrorIs(t, err, errWrongAnswer)
}

func TestSelectedSecondsExcludeTheOthers(t *testing.T) {
	result := newRecorder(Workload{}, Load{Rate: 1}).result
	for second := range 4 {
		result.getSecond(second).getSamples(OperationGet).Succeeded = 1 << second
	}
	part, err := result.SelectSeconds(1, 3)
	require.NoError(t, err)
	require.EqualValues(t, 2+4, part.Summarize().Succeeded)
	require.InDelta(t, 3, part.Summarize().Throughput, 1e-9)
	_, err = result.SelectSeconds(4, 9)
	require.ErrorContains(t, err, "a run of 4 seconds")
}

func TestRefusalsAreCountedOrRetried(t *testing.T) {
	for _, retries := range []int{0, 1} {
		generator, store := startGenerator(t, newTestWorkload(DefaultMix), func(target *Target) {
			target.Retries = retries
		})
		var refusalCount atomic.Int64
		store.setIntercept(func(writer http.ResponseWriter, request *http.Request, _ []byte) bool {
			if request.TLS != nil {
				refusalCount.Add(1)
				writer.WriteHeader(http.StatusServiceUnavailable)
			}
			return request.TLS != nil
		})
		summary := runLoad(t, generator).Summarize()
		require.Positive(t, refusalCount.Load())
		require.Equal(t, refusalCount.Load()*int64(1-retries), summary.Refused)
		require.Equal(t, retries == 1, summary.Passed)
	}
}

// A closed loop would record one slow request here.
func TestOpenLoopChargesAStallToEveryDelayedRequest(t *testing.T) {
	generator, store := startGenerator(t, newTestWorkload("get"), func(target *Target) { target.Connections = 1 })
	var stall sync.Once
	store.setIntercept(func(http.ResponseWriter, *http.Request, []byte) bool {
		stall.Do(func() { time.Sleep(400 * time.Millisecond) })
		return false
	})
	result, err := generator.Run(t.Context(), Load{
		Rate: 1000, Duration: 200 * time.Millisecond, Limits: Limits{Read: 100 * time.Millisecond},
	})
	require.NoError(t, err)
	summary := result.Summarize()
	require.Greater(t, summary.Succeeded, int64(100))
	require.Equal(t, summary.Succeeded, summary.Slow)
	require.Equal(t, 1, summary.SecondsOverLimit)
	require.Zero(t, summary.Goodput)
	require.Positive(t, summary.Queued)
	require.Less(t, summary.Queued, summary.Slow, "the stalled request did not wait in the generator")
}

func TestScheduleCountsEachStartAsDueOrDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		load := Load{Rate: 10_000, Start: time.Now(), Duration: 3 * time.Second, MaxQueueDelay: 5 * time.Millisecond}
		workload, err := parseWorkload(newTestWorkload("get"))
		require.NoError(t, err)
		load.Warmup = time.Second
		starts, dueCount := newSchedule(load, workload), 0
		for range 4000 {
			time.Sleep(time.Millisecond)
			next, isDue := starts.takeDue()
			if isDue {
				dueCount++
				require.LessOrEqual(t, time.Since(next.intendedStart), load.MaxQueueDelay+time.Microsecond)
			}
		}
		require.InDelta(t, 3000, dueCount, 20)
		require.Len(t, starts.droppedCounts, 3)
		for _, count := range starts.droppedCounts {
			require.InDelta(t, 9000, count, 700)
		}
	})
}

func TestClosedLoopOfDeletesEndsWithTheLastObject(t *testing.T) {
	workload := newTestWorkload("delete")
	generator, store := startGenerator(t, workload, nil)
	result, err := generator.Run(t.Context(), Load{Concurrency: 3, Duration: time.Hour})
	require.NoError(t, err)
	require.EqualValues(t, workload.Photos, result.Summarize().Succeeded)
	require.Len(t, store.objects, workload.Photos)
}

func TestShardsWriteOnePreloadedSet(t *testing.T) {
	workload := newTestWorkload("list")
	workload.Photos = listPageSize + 10
	first, store := startGenerator(t, workload, nil)
	clear(store.objects)
	require.ErrorContains(t, first.CheckPreloaded(t.Context()), "NoSuchKey")
	for shardIndex := range 3 {
		generator, err := NewGenerator(*first.client.target, workload)
		require.NoError(t, err)
		require.NoError(t, generator.Preload(t.Context(), Shard{Index: shardIndex, Count: 3}))
		generator.Close()
	}
	require.Len(t, store.objects, workload.Photos)
	require.NoError(t, first.CheckPreloaded(t.Context()))
	require.NoError(t, first.listPage())
}

func TestMergedPercentilesCoverAllGenerators(t *testing.T) {
	load := Load{Rate: 10, Start: time.Now().Add(-time.Hour / 2), Limits: Limits{Read: time.Hour}}
	var results []*Result
	for _, part := range []struct {
		count   int
		latency time.Duration
	}{{980, 10 * time.Millisecond}, {20, 800 * time.Millisecond}} {
		result := newRecorder(Workload{}, load).result
		samples := result.getSecond(1).getSamples(OperationGet)
		for range part.count {
			samples.Succeeded++
			samples.Latency.recordLatency(part.latency)
		}
		encoded, err := json.Marshal(result)
		require.NoError(t, err)
		var decoded Result
		require.NoError(t, json.Unmarshal(encoded, &decoded))
		results = append(results, &decoded)
	}
	merged, err := MergeResults(results)
	require.NoError(t, err)
	get := merged.Summarize().Operations[OperationGet]
	require.EqualValues(t, 20, merged.OfferedRate)
	require.EqualValues(t, 1000, get.Succeeded)
	require.InEpsilon(t, 10, get.P50, 0.01)
	require.InEpsilon(t, 800, get.P99, 0.01)
	require.Equal(t, 1, get.WorstSecond)

	results[1].Start = results[1].Start.Add(time.Second)
	_, err = MergeResults(results)
	require.ErrorContains(t, err, "same start time")
}

func TestVerdictBoundaries(t *testing.T) {
	for counts, expected := range map[Counts]bool{
		{Succeeded: 1000, Slow: 10}:              true,
		{Succeeded: 1000, Slow: 11}:              false,
		{Succeeded: 999, Failed: 1}:              true,
		{Succeeded: 998, Failed: 2}:              false,
		{Succeeded: 999, Failed: 1, Slow: 10}:    false,
		{Succeeded: 100000, Failed: 1, Wrong: 1}: false,
		{}:                                       false,
	} {
		result := Result{Seconds: []Interval{{OperationGet: {Counts: counts}}}}
		require.Equal(t, expected, result.Summarize().Passed, "%+v", counts)
	}
}

func TestRateSearchEndsJustBelowTheCapacity(t *testing.T) {
	for _, estimate := range []float64{1, 900, 50000, 4e6} {
		for _, sustainedCapacity := range []float64{50000, 40000} {
			search, lastRate := newRateSearch(estimate), 0.0
			for isOver := false; !isOver; {
				lastRate = search.rate
				isOver = search.recordOutcome(
					lastRate <= 50000 && (!search.isConfirming || lastRate <= sustainedCapacity), min(lastRate, 50000))
			}
			require.LessOrEqual(t, lastRate, sustainedCapacity)
			require.Greater(t, lastRate, 0.85*sustainedCapacity)
		}
	}
	search := newRateSearch(1000)
	for stepCount := 0; !search.recordOutcome(false, search.rate); stepCount++ {
		require.Less(t, stepCount, 40, "the search must end if no rate passes")
	}
}

func TestRateSearchRepeatsOnlyAMarginalFailure(t *testing.T) {
	search := newRateSearch(1000)
	search.recordOutcome(false, 850)
	require.EqualValues(t, 900, search.rate)
	search.recordOutcome(true, 900)
	require.Greater(t, search.rate, 900.0)

	saturatedRate := search.rate
	search.recordOutcome(false, 100)
	require.Less(t, search.rate, saturatedRate)
}
