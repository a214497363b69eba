package voter

import (
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3"
)

// appendBytes is the most of the log that a leader puts in one message, unless one entry is larger.
//
// Until a member that has been away answers, the leader sends it its next message again at every heartbeat, and every read
// of the ledger causes one. With etcd's 1 MiB, that message is all that the member has missed. Its copies then fill a slow link,
// and hold up the answer that would end them (journal/bugs/M3541.md). Once it has answered, 512 messages may be on their way.
const appendBytes = 16 << 10

// limitAppends applies appendBytes to a server that has not started, and so does not lead.
func limitAppends(server *etcdserver.EtcdServer) {
	raw := *privateField[*raft.RawNode](*privateField[raft.Node](server, "r", "Node"), "rn")
	*privateField[uint64](raw, "raft", "maxMsgSize") = appendBytes
}
