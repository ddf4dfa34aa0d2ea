package wire

import (
	"time"

	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/statusapi"
)

// GatewayHeartbeatInterval is how often a gateway calls MethodGatewayHeartbeat.
const GatewayHeartbeatInterval = time.Second

// MethodGatewayHeartbeat reports a gateway to the leader, only so that status can show it.
var MethodGatewayHeartbeat = rpc.Method[statusapi.GatewayStatus, rpc.Empty]{Name: "gateway.heartbeat"}
