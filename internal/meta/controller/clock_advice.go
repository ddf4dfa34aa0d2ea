package controller

import (
	"fmt"
	"math"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/statusapi"
)

// maxLifecycleLag is the lag of the lifecycle rules' date beyond which they run noticeably late. They count in days.
const maxLifecycleLag = 24 * time.Hour

func adviseOnClock(clock statusapi.Clock) []statusapi.Advice {
	advice := statusapi.Advice{
		Remedy:  "correct the hosts' clocks, and then set the cluster time if it still differs",
		Command: "photostore clock set",
	}
	switch {
	case math.Abs(clock.OffsetSeconds) > model.ClockTolerance.Seconds():
		advice.Problem = "the cluster time is " + clock.FormatOffset()
	case clock.LifecycleLagSeconds > maxLifecycleLag.Seconds():
		advice.Problem = fmt.Sprintf("the date of the lifecycle rules is %v behind the metadata nodes' clocks",
			time.Duration(clock.LifecycleLagSeconds)*time.Second)
	default:
		return nil
	}
	return []statusapi.Advice{advice}
}
