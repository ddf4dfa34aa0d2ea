package wire

import (
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/statusapi"
)

// The methods that the controller answers on the metadata leader.
var (
	// MethodGetStatus reports the state of the cluster.
	MethodGetStatus = rpc.Method[rpc.Empty, statusapi.Status]{
		Name: "cluster.status", RestrictReadOnly: rpc.AllowAny[rpc.Empty],
	}
	// MethodPreviewChange reports what a change would move, and changes nothing.
	MethodPreviewChange = rpc.Method[ring.Change, statusapi.Preview]{Name: "cluster.preview"}
	// MethodAssessStop reports whether the data nodes may be stopped together, and changes nothing.
	MethodAssessStop = rpc.Method[[]model.NodeID, statusapi.StopAssessment]{Name: "cluster.assess-stop"}
)
