package index

import (
	"time"

	"photostore/internal/cluster/model"
)

// GetClock returns the cluster time of the newest view. It is zero before model.Format5.
func (x *Index) GetClock() model.ClusterClock { return x.state.Load().ClusterClock }

// GetLifecycleTime returns the time with which the newest view compares the dates of lifecycle rules.
func (x *Index) GetLifecycleTime() time.Time { return time.UnixMilli(x.state.Load().WallTime) }
