package dataclient

import (
	"slices"
	"sync"
	"sync/atomic"

	"photostore/internal/cluster/ring"
)

// steering caches the sampler for the newest map and write weights. The zero value draws uniformly.
type steering struct {
	// mutex guards weights and the replacement of sampler.
	mutex   sync.Mutex
	weights ring.WriteWeights
	sampler atomic.Pointer[ring.PartitionSampler]
}

// SetWriteWeights builds the next sampler while writes continue with the previous one.
func (s *steering) SetWriteWeights(weights ring.WriteWeights) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if cached := s.sampler.Load(); cached != nil && !slices.Equal(weights, s.weights) {
		s.sampler.Store(cached.GetMap().NewPartitionSampler(weights))
	}
	s.weights = weights
}

func (s *steering) getSampler(placementMap *ring.Map) *ring.PartitionSampler {
	if cached := s.sampler.Load(); cached != nil && cached.GetMap() == placementMap {
		return cached
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if cached := s.sampler.Load(); cached == nil {
		s.sampler.Store(placementMap.NewPartitionSampler(s.weights))
	} else if cached.GetMap() != placementMap {
		s.sampler.Store(cached.Follow(placementMap))
	}
	return s.sampler.Load()
}
