package indexcmd

import (
	"photostore/internal/cluster/change"
	"photostore/internal/cluster/model"
)

// TrimChanges drops the record of the log entry LastIndex from Log, and all earlier ones. It needs model.Format5.
type TrimChanges struct {
	_         struct{} `cbor:",toarray"`
	Log       change.Log
	LastIndex model.LogIndex
}
