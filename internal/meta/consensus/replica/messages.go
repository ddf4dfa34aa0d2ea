package replica

import "go.etcd.io/raft/v3/raftpb"

// CarriesLogEntries reports whether message can extend its receiver's log. A read's message uses the same
// field for its context.
func CarriesLogEntries(message *raftpb.Message) bool {
	kind := message.GetType()
	return len(message.GetEntries()) > 0 && kind != raftpb.MsgReadIndex && kind != raftpb.MsgReadIndexResp
}
