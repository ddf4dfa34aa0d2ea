package indexcmd

import "photostore/internal/cluster/model"

// TrimChanges drops the record of the log entry LastIndex from the change log, and all earlier ones. It needs
// model.Format5.
type TrimChanges struct {
	LastIndex model.LogIndex `cbor:"930,keyasint,omitempty"`
}
