package policy

import (
	"cmp"
	"container/list"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"photostore/internal/base/diskmodel"
	"photostore/internal/cluster/model"
)

func estimateReadTime(byteCount int) time.Duration {
	return diskmodel.Simple.MaxSeekTime + time.Duration(float64(byteCount)/diskmodel.Simple.BytesPerSecond*1e9)
}

type blob struct {
	id     model.BlobID
	length uint32
}

func newBlob(random *rand.Rand, length uint32) blob {
	result := blob{length: length}
	binary.BigEndian.PutUint64(result.id[8:], random.Uint64())
	return result
}

// cacheModel is a cache without bytes.
type cacheModel interface {
	readBlob(blob) (isHit bool)
	insertBlob(blob)
	countWrittenBytes() int64
}

type writeCounter struct{ writtenBytes int64 }

func (w *writeCounter) countWrittenBytes() int64 { return w.writtenBytes }

// indexModel drives an Index as the cache does.
type indexModel struct {
	*Index
	writeCounter
	admitMiss func(model.BlobID, uint32) bool
}

func newIndexModel(capacityBytes int64) *indexModel {
	index := NewIndex(Config{CapacityBytes: capacityBytes, MaxBlobCount: 1 << 20, EstimateReadTime: estimateReadTime})
	return &indexModel{Index: index, admitMiss: index.AdmitOldBlob}
}

func (m *indexModel) readBlob(b blob) bool {
	_, isHit := m.LookUpBlob(b.id)
	if !isHit && m.admitMiss(b.id, b.length) {
		m.insertBlob(b)
	}
	return isHit
}

func (m *indexModel) insertBlob(b blob) {
	for !m.HasRoom(b.length) {
		_, popular, _ := m.EvictRegion()
		for _, record := range popular {
			m.appendBlob(blob{record.ID, record.Length})
		}
	}
	m.appendBlob(b)
}

func (m *indexModel) appendBlob(b blob) {
	if record, isAbsent := m.AllocateRecord(b.id, b.length); isAbsent {
		m.AppendRecord(record)
		m.writtenBytes += int64(b.length)
	}
}

// lruModel is an exact LRU cache of the blobs up to maxLength, which flash could only approximate.
type lruModel struct {
	writeCounter
	freeBytes int64
	maxLength uint32
	order     list.List
	elements  map[blob]*list.Element
}

func newLRUModel(capacityBytes int64, maxLength uint32) *lruModel {
	return &lruModel{freeBytes: capacityBytes, maxLength: maxLength, elements: map[blob]*list.Element{}}
}

func (m *lruModel) readBlob(b blob) bool {
	element, isHit := m.elements[b]
	if isHit {
		m.order.MoveToBack(element)
	} else {
		m.insertBlob(b)
	}
	return isHit
}

func (m *lruModel) insertBlob(b blob) {
	if b.length > m.maxLength {
		return
	}
	m.elements[b] = m.order.PushBack(b)
	m.writtenBytes += int64(b.length)
	for m.freeBytes -= int64(b.length); m.freeBytes < 0; {
		evicted := m.order.Remove(m.order.Front()).(blob)
		delete(m.elements, evicted)
		m.freeBytes += int64(evicted.length)
	}
}

type rendition struct {
	meanLength uint32
	readShare  float64
}

// workload sends the reads that are neither newest nor zipf uniformly to all photos.
type workload struct {
	name                   string
	renditions             []rendition
	newestShare, zipfShare float64
}

var (
	feedRenditions = []rendition{{14e3, 0.6}, {130e3, 0.25}, {350e3, 0.11}, {2e6, 0.04}}
	feedWorkload   = workload{name: "feed", renditions: feedRenditions, newestShare: 2.0 / 3}
	workloads      = []workload{
		feedWorkload,
		{name: "zipf", renditions: feedRenditions, newestShare: 0.2, zipfShare: 0.7},
		{name: "originals", renditions: []rendition{{2e6, 1}}, newestShare: 2.0 / 3},
		{name: "unread-previews", renditions: []rendition{{130e3, 0}, {350e3, 0.9}, {2e6, 0.1}}, newestShare: 2.0 / 3},
	}
)

// trace holds the photos for which one node is the preferred replica.
type trace struct {
	workload
	random *rand.Rand
	cache  cacheModel
	photos [][]blob
}

// computeCapacity returns flashShare of the bytes on the disk, which has two other replicas for each preferred one.
func (w workload) computeCapacity(photoCount int, flashShare float64) int64 {
	return int64(3 * flashShare * float64(photoCount) * w.countPhotoBytes())
}

func (w workload) countPhotoBytes() (byteCount float64) {
	for _, r := range w.renditions {
		byteCount += float64(r.meanLength)
	}
	return byteCount
}

func newTrace(w workload, cache cacheModel, photoCount int) *trace {
	t := &trace{workload: w, random: rand.New(rand.NewPCG(1, 2)), cache: cache}
	for range photoCount * 8 / 10 {
		t.uploadPhoto()
	}
	t.runLoad(photoCount * 2 / 10)
	return t
}

func (t *trace) uploadPhoto() {
	photo := make([]blob, len(t.renditions))
	for index, r := range t.renditions {
		photo[index] = newBlob(t.random, r.meanLength*6/10+t.random.Uint32N(r.meanLength*8/10))
		t.cache.insertBlob(photo[index])
	}
	t.photos = append(t.photos, photo)
}

func (t *trace) selectBlob() blob {
	photoIndex := t.random.IntN(len(t.photos))
	rank := int(math.Pow(float64(len(t.photos)+1), t.random.Float64())) - 1
	if sample := t.random.Float64(); sample < t.newestShare {
		photoIndex = len(t.photos) - 1 - rank
	} else if sample < t.newestShare+t.zipfShare {
		photoIndex = rank
	}
	index := 0
	for sample := t.random.Float64(); index < len(t.renditions)-1 && sample >= t.renditions[index].readShare; index++ {
		sample -= t.renditions[index].readShare
	}
	return t.photos[photoIndex][index]
}

// runLoad sends 60 reads for 8 writes. It returns the share of the reads' disk time that the cache saved.
func (t *trace) runLoad(photoCount int) float64 {
	var savedTime, totalTime time.Duration
	for range photoCount {
		t.uploadPhoto()
		for range (15*len(t.renditions) + t.random.IntN(2)) / 2 {
			b := t.selectBlob()
			totalTime += estimateReadTime(int(b.length))
			if t.cache.readBlob(b) {
				savedTime += estimateReadTime(int(b.length))
			}
		}
	}
	return float64(savedTime) / float64(totalTime)
}

// computeIdealSaving returns the share of the disk time that a cache saves if it knows the probability of every read.
func (w workload) computeIdealSaving(photoCount int, capacityBytes int64) float64 {
	type candidate struct{ length, readTime float64 }
	var candidates []candidate
	getZipfProbability := func(rank int) float64 {
		return math.Log(float64(rank+2)/float64(rank+1)) / math.Log(float64(photoCount+1))
	}
	for index := range photoCount {
		probability := w.newestShare*getZipfProbability(photoCount-1-index) + w.zipfShare*getZipfProbability(index) +
			(1-w.newestShare-w.zipfShare)/float64(photoCount)
		for _, r := range w.renditions {
			readTime := probability * r.readShare * float64(estimateReadTime(int(r.meanLength)))
			candidates = append(candidates, candidate{float64(r.meanLength), readTime})
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int {
		return cmp.Compare(b.readTime/b.length, a.readTime/a.length)
	})
	var savedTime, totalTime, totalBytes float64
	for _, c := range candidates {
		totalTime, totalBytes = totalTime+c.readTime, totalBytes+c.length
		if totalBytes <= float64(capacityBytes) {
			savedTime = totalTime
		}
	}
	return savedTime / totalTime
}

func newFixedAdmissionModel(capacityBytes int64, admitsMisses bool) cacheModel {
	m := newIndexModel(capacityBytes)
	m.admitMiss = func(model.BlobID, uint32) bool { return admitsMisses }
	return m
}

// BenchmarkPolicies prints the table of journal/flash-cache.md. Run it with -benchtime 1x.
func BenchmarkPolicies(b *testing.B) {
	const photoCount = 20000
	for _, w := range workloads {
		for _, flashShare := range []float64{0.005, 0.02, 0.1} {
			capacity := w.computeCapacity(photoCount, flashShare)
			for _, candidate := range []struct {
				name  string
				cache cacheModel
			}{
				{"lru", newLRUModel(capacity, math.MaxUint32)}, {"lru-small", newLRUModel(capacity, 256<<10)},
				{"every-miss", newFixedAdmissionModel(capacity, true)},
				{"no-miss", newFixedAdmissionModel(capacity, false)}, {"shipped", newIndexModel(capacity)},
			} {
				b.Run(fmt.Sprintf("%s/%g%%/%s", w.name, 100*flashShare, candidate.name), func(b *testing.B) {
					t := newTrace(w, candidate.cache, photoCount)
					writtenBefore := t.cache.countWrittenBytes()
					b.ReportMetric(100*w.computeIdealSaving(photoCount*21/20, capacity), "%ideal")
					b.ReportMetric(100*t.runLoad(photoCount/10), "%saved")
					b.ReportMetric(float64(t.cache.countWrittenBytes()-writtenBefore)/
						(w.countPhotoBytes()*photoCount/10), "written/uploaded")
				})
			}
		}
	}
}
