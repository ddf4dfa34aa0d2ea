package clustertime

import (
	"cmp"
	"time"
)

// Dispute has the stamps of clients' batches that may be much too early, and that the index may not know as such. It
// is zero if there are none.
type Dispute struct{ First, Last time.Time }

func (s *Stamper) addDispute(first time.Time) {
	s.dispute = Dispute{selectEarlier(cmp.Or(s.dispute.First, first), first), s.lastClientStamp}
}

// DisputeStampsSince takes a reading of the monotonic clock after which the members' clocks have jumped ahead.
func (s *Stamper) DisputeStampsSince(monotonic time.Duration) {
	if first := s.time.Add(monotonic - s.advancedAt); !s.lastClientStamp.Before(first) && s.isSynchronized {
		s.addDispute(first)
	}
}

// GetDispute returns what the next reading must report to the index.
func (s *Stamper) GetDispute() Dispute { return s.dispute }

// EndDispute follows the commit of a reading with reported, a result of GetDispute.
func (s *Stamper) EndDispute(reported Dispute) {
	if s.dispute == reported {
		s.dispute = Dispute{}
	} else if !reported.First.IsZero() && s.dispute.First.Equal(reported.First) {
		s.dispute.First = reported.Last
	}
}
