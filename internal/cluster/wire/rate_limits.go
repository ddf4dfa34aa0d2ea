package wire

import (
	"photostore/internal/cluster/ratelimit"
	"photostore/internal/cluster/rpc"
)

// MethodReportUsage tells the leader what the access keys with a limit have used at a gateway. It needs model.Format6,
// before which no key has a limit.
var MethodReportUsage = rpc.Method[ratelimit.Report, ratelimit.Reply]{Name: "gateway.usage"}
