package bench

import (
	"bufio"
	"bytes"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestInvalidWorkloadNamesTheCause(t *testing.T) {
	for expected, adjust := range map[string]func(*Workload){
		`mix: "post" is not one of`:       func(w *Workload) { w.Mix = "get,post" },
		`keys: the weight in "zipf:-1"`:   func(w *Workload) { w.Keys = "zipf:-1" },
		`sizes: "8KiB-4KiB" is not a siz`: func(w *Workload) { w.Sizes = "8KiB-4KiB" },
		`sizes: "6GiB" is not a size`:     func(w *Workload) { w.Sizes = "6GiB" },
		`sizes: "2GB~1" is not a median`:  func(w *Workload) { w.Sizes = "2GB~1" },
		`bursts: "put:5" does not have`:   func(w *Workload) { w.Bursts = "put:5" },
		`bursts: "500ms" in`:              func(w *Workload) { w.Bursts = "put:5@500ms+1s" },
		"variation is 3":                  func(w *Workload) { w.Variation = 3 },
		"photos is 0":                     func(w *Workload) { w.Photos = 0 },
		"skew is -1":                      func(w *Workload) { w.Skew = -1 },
	} {
		workload := newTestWorkload(DefaultMix)
		adjust(&workload)
		_, err := parseWorkload(workload)
		require.ErrorContains(t, err, expected)
	}
}

func TestZipfRanksFollowThePowerLaw(t *testing.T) {
	const sampleCount, rankCount = 1_000_000, 1000
	for skew, expectedRatio := range map[float64]float64{0: 1, 0.99: 9.77, 1: 10, 1.5: 31.6} {
		counts := make([]float64, rankCount)
		for index := range sampleCount {
			counts[selectZipfRank(float64(index)/sampleCount, rankCount, skew)]++
		}
		require.InEpsilon(t, expectedRatio, counts[19]/counts[199], 0.05, "skew %g", skew)
		require.Positive(t, counts[rankCount-1])
	}
}

func TestNewestDistributionPrefersTheLastUpload(t *testing.T) {
	workload := newTestWorkload(DefaultMix)
	workload.Keys = "newest"
	parsed, err := parseWorkload(workload)
	require.NoError(t, err)
	objects := newKeySelector(parsed)
	for range 100 {
		objects.recordUpload(objects.allocateUpload(), 0)
	}
	counts := map[object]int{}
	for range 20000 {
		counts[objects.selectReadTarget()]++
	}
	require.Greater(t, counts[objects.uploaded.getObject(99)], 10*counts[objects.uploaded.getObject(0)])
}

func TestReadsOfUploadsFollowTheWeightsOfTheRenditions(t *testing.T) {
	const readCount = 100_000
	for keys, minUploadShare := range map[string]float64{"library": 0.45, "newest": 0.8} {
		parsed, err := parseWorkload(Workload{
			Mix: DefaultMix, Keys: keys, Sizes: "1KB:9,1MB:1", Renditions: true, Photos: 100, Skew: 1,
		})
		require.NoError(t, err)
		objects := newKeySelector(parsed)
		for range 200 {
			objects.recordUpload(objects.allocateUpload(), 0)
		}
		var uploadReadCounts [2]float64
		for range readCount {
			if target := objects.selectReadTarget(); target.set == objects.uploaded {
				uploadReadCounts[target.rendition]++
			}
		}
		require.Greater(t, uploadReadCounts[0]+uploadReadCounts[1], minUploadShare*readCount, keys)
		require.InDelta(t, 9, uploadReadCounts[0]/uploadReadCounts[1], 1, keys)
	}
}

func TestPayloadMatchesOnlyItsOwnBytes(t *testing.T) {
	source := newPayloadSource()
	rapid.Check(t, func(t *rapid.T) {
		id := rapid.Uint64().Draw(t, "id")
		var content bytes.Buffer
		size := rapid.IntRange(payloadTagSize, 3*payloadBlockSize).Draw(t, "size")
		require.NoError(t, source.writeObject(&content, make([]byte, 0, 1000), object{id: id, size: int64(size)}))
		require.Equal(t, size, content.Len())
		require.False(t, source.matchesBytes(content.Bytes(), id+1, 0))

		offset := rapid.IntRange(0, size-1).Draw(t, "offset")
		suffix := content.Bytes()[offset:]
		require.True(t, source.matchesBytes(suffix, id, int64(offset)))
		suffix[rapid.IntRange(0, len(suffix)-1).Draw(t, "flipped")] ^= 1
		require.False(t, source.matchesBytes(suffix, id, int64(offset)))
	})
}

// An accepted response has a body of its Content-Length, and the status that net/http reads.
func FuzzReadResponse(f *testing.F) {
	f.Add("HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\nabc")
	f.Add("HTTP/1.1 503 Slow Down\r\ntransfer-encoding: chunked\r\n\r\n2\r\nab\r\n0\r\nA: b\r\n\r\n")
	f.Add("HTTP/1.0 404 Not Found\r\n\r\nabc")
	f.Fuzz(func(t *testing.T, text string) {
		reader := bufio.NewReader(strings.NewReader(text))
		head, err := readResponseHead(reader)
		bodySize := int64(0)
		if err != nil || readResponseBody(reader, &head, make([]byte, 2),
			func(data []byte) { bodySize += int64(len(data)) }) != nil {
			return
		}
		if !head.chunked && head.contentLength >= 0 {
			require.Equal(t, head.contentLength, bodySize)
		}
		if expected, err := http.ReadResponse(bufio.NewReader(strings.NewReader(text)), nil); err == nil {
			defer expected.Body.Close()
			require.Equal(t, expected.StatusCode, head.status)
		}
	})
}
