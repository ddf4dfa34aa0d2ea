package model

// GetWriteTime returns ModifiedAt as it was before a previous version from a faster clock raised it.
func (o *Object) GetWriteTime() int64 { return o.ModifiedAt - o.Origin.TimeOffset }
