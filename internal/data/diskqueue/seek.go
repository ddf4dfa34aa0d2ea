package diskqueue

// GetSeekBytes returns the bytes that the disk reads in the time of a seek, or zero for a nil Queue.
func (q *Queue) GetSeekBytes() int64 {
	if q == nil {
		return 0
	}
	q.lockScheduler()
	defer q.unlockScheduler()
	model := &q.scheduler.models[Read]
	return min(model.estimateBytes(model.estimateCost(0)), MaxRunBytes/2)
}
