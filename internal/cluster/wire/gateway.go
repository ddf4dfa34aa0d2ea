package wire

import (
	"encoding/binary"
	"time"

	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/statusapi"
)

// GatewayHeartbeatInterval is how often a gateway calls MethodGatewayHeartbeat.
const GatewayHeartbeatInterval = time.Second

// GatewayTimeout is the silence after which a gateway is down. It also lets a gateway find a new leader.
const GatewayTimeout = 3 * GatewayHeartbeatInterval

// MethodGatewayHeartbeat reports a gateway to the leader, so that the status can show it.
var MethodGatewayHeartbeat = rpc.Method[statusapi.GatewayStatus, GatewayHeartbeatReply]{Name: "gateway.heartbeat"}

// GatewayHeartbeatReply is encoded as big-endian float32 values.
type GatewayHeartbeatReply struct{ WriteWeights ring.WriteWeights }

// AppendBinary implements encoding.BinaryAppender.
func (r *GatewayHeartbeatReply) AppendBinary(data []byte) ([]byte, error) {
	return binary.Append(data, binary.BigEndian, []float32(r.WriteWeights))
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (r *GatewayHeartbeatReply) UnmarshalBinary(data []byte) error {
	r.WriteWeights = make(ring.WriteWeights, len(data)/binary.Size(float32(0)))
	_, err := binary.Decode(data, binary.BigEndian, []float32(r.WriteWeights))
	return err
}
