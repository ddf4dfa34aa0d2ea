package rows

import "photostore/internal/cluster/model"

// UnconfirmedWrites spans the timestamps of the writes since the last reported poll of the members' clocks, from Start
// to before End. It is zero if there are none.
//
// If the time then jumps, nothing shows whether these writes preceded the stop or the suspension, or followed it under
// a slow clock. Their ages therefore exclude it.
type UnconfirmedWrites struct {
	Start int64 `cbor:"1,keyasint,omitempty"`
	End   int64 `cbor:"2,keyasint,omitempty"`
}

// AddTimestamp records a write at the cluster time timestamp.
func (w *UnconfirmedWrites) AddTimestamp(timestamp int64) {
	if w.End == 0 || timestamp < w.Start {
		w.Start = timestamp
	}
	w.End = timestamp + 1
}

// ConfirmBefore drops the timestamps before polledTime.
func (w *UnconfirmedWrites) ConfirmBefore(polledTime int64) {
	if w.Start = max(w.Start, polledTime); w.Start >= w.End {
		*w = UnconfirmedWrites{}
	}
}

// LimitAgesBehind turns the unconfirmed writes into an AgeLimit if now is much later than they are.
func (h *Header) LimitAgesBehind(now int64) {
	if writes := h.UnconfirmedWrites; writes.End != 0 && now-writes.End > model.MaxUnconfirmedClockStep.Milliseconds() {
		h.AgeLimits = h.AgeLimits.addLimits(AgeLimit{Start: writes.Start, End: writes.End, Time: writes.End})
		h.UnconfirmedWrites = UnconfirmedWrites{}
	}
}
