package wire

import (
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
)

// MethodReportSilentDomain tells the leader that a gateway's writes wait for a failure domain from which it gets no
// answer. The leader compares that with its heartbeats, and its verdict appears in the map.
var MethodReportSilentDomain = rpc.Method[SilentDomainReport, rpc.Empty]{Name: "gateway.silent_domain"}

// SilentDomainReport names the domain by one of its nodes. See ring.Map.GetWidestDomain.
type SilentDomainReport struct {
	Node model.NodeID `cbor:"770,keyasint"`
}
