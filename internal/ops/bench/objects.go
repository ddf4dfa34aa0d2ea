package bench

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
)

// object identifies a key and its only content. No key is ever written with two contents, so any
// other answer is wrong whatever the order of requests.
type object struct {
	set       *objectSet
	photo     uint64
	rendition int
	id        uint64
	size      int64
}

func (o object) appendKey(buffer []byte) []byte {
	var photo [8]byte
	binary.BigEndian.PutUint64(photo[:], o.photo)
	buffer = hex.AppendEncode(append(buffer, o.set.prefix...), photo[:])
	buffer = strconv.AppendInt(append(buffer, '-'), int64(o.rendition), 10)
	return append(buffer, ".jpg"...)
}

func (o object) String() string { return string(o.appendKey(nil)) }

// objectSet is an unbounded sequence of objects under one key prefix.
type objectSet struct {
	workload *parsedWorkload
	seed     uint64
	prefix   string
	// renditionCount consecutive objects belong to one photo.
	renditionCount int
}

func newObjectSet(workload *parsedWorkload, name string, seed uint64) *objectSet {
	set := &objectSet{workload: workload, seed: seed, prefix: fmt.Sprintf("%s-%016x/", name, seed), renditionCount: 1}
	if workload.Renditions {
		set.renditionCount = len(workload.sizeRanges.values)
	}
	return set
}

func (s *objectSet) getObject(index int) object {
	result := object{
		set: s, photo: hashInteger(s.seed + uint64(index/s.renditionCount)), rendition: index % s.renditionCount,
	}
	result.id = hashInteger(result.photo + uint64(result.rendition))
	sizes := s.workload.sizeRanges.values[result.rendition]
	if !s.workload.Renditions {
		sizes = s.workload.sizeRanges.selectValue(float64(result.id>>11) / (1 << 53))
	}
	result.size = sizes.selectSize(hashInteger(^result.id))
	return result
}

// uploadSetName starts the keys that a run uploads.
const uploadSetName = "uploaded"

// minDeletableCount is how many uploads a mix with at least as many deletes as puts sets aside for them.
const minDeletableCount = 256

// keySelector records which objects exist and selects the target of each request. It holds one
// integer for each acknowledged PUT.
type keySelector struct {
	workload *parsedWorkload
	// preloaded is shared by all generators with the same Workload; uploaded belongs to this one.
	preloaded, uploaded *objectSet
	preloadedCount      int
	uploadCount         atomic.Int64
	getSortedKeys       func() []string

	mutex sync.Mutex
	// These hold indexes of uploaded, in order of acknowledgement. Reads never select a deletable
	// object, so no read races with a delete.
	deletable, deleted []int
	// readable has one such list for each rendition.
	readable [][]int
}

func newKeySelector(workload *parsedWorkload) *keySelector {
	identity := fnv.New64a()
	fmt.Fprintln(identity, workload.Seed, workload.Photos, workload.Sizes, workload.Renditions)
	c := &keySelector{
		workload:  workload,
		preloaded: newObjectSet(workload, "preloaded", identity.Sum64()),
		uploaded:  newObjectSet(workload, uploadSetName, rand.Uint64()),
	}
	c.preloadedCount = workload.Photos * c.preloaded.renditionCount
	c.readable = make([][]int, c.uploaded.renditionCount)
	c.getSortedKeys = sync.OnceValue(func() []string {
		keys := make([]string, c.preloadedCount)
		for index := range keys {
			keys[index] = c.preloaded.getObject(index).String()
		}
		slices.Sort(keys)
		return keys
	})
	return c
}

func (c *keySelector) selectReadTarget() object {
	rendition := 0
	if c.workload.Renditions {
		rendition = c.workload.sizeRanges.selectIndex(rand.Float64())
	}
	// photo indexes the preloaded photos, followed by uploads.
	var photo int
	var uploads []int
	switch c.workload.distributions.selectValue(rand.Float64()) {
	case keysZipf:
		photo = selectZipfRank(rand.Float64(), c.workload.Photos, c.workload.Skew)
	case keysUniform:
		photo = rand.IntN(c.workload.Photos)
	case keysLibrary:
		uploads = c.listReadable(rendition)
		photo = rand.IntN(c.workload.Photos + len(uploads))
	case keysNewest:
		uploads = c.listReadable(rendition)
		photoCount := c.workload.Photos + len(uploads)
		photo = photoCount - 1 - selectZipfRank(rand.Float64(), photoCount, c.workload.Skew)
	case keysViral:
		return c.preloaded.getObject(0)
	}
	if photo >= c.workload.Photos {
		return c.uploaded.getObject(uploads[photo-c.workload.Photos])
	}
	return c.preloaded.getObject(photo*c.preloaded.renditionCount + rendition)
}

func (c *keySelector) listReadable(rendition int) []int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.readable[rendition]
}

func (c *keySelector) allocateUpload() int { return int(c.uploadCount.Add(1) - 1) }

// recordUpload notes an acknowledged PUT. It becomes deletable if fewer than deletableTarget are.
func (c *keySelector) recordUpload(index, deletableTarget int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.deletable) < deletableTarget {
		c.deletable = append(c.deletable, index)
	} else {
		rendition := index % c.uploaded.renditionCount
		c.readable[rendition] = append(c.readable[rendition], index)
	}
}

func (c *keySelector) takeDeletable() (index int, ok bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.deletable) == 0 {
		return 0, false
	}
	index, c.deletable = c.deletable[0], c.deletable[1:]
	return index, true
}

func (c *keySelector) recordDelete(index int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.deleted = append(c.deleted, index)
}

func (c *keySelector) countDeletable() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.deletable)
}

// listUploads returns the uploads that must exist and those that must not. An upload whose PUT or
// DELETE failed is in neither list, since its outcome is unknown.
func (c *keySelector) listUploads() (present, absent []int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return append(slices.Concat(c.readable...), c.deletable...), slices.Clone(c.deleted)
}
