package apply

import "photostore/internal/cluster/model"

const (
	// maxBucketMemoryBytes bounds the settings of all buckets from model.Format6 on. Every member must reach the same
	// result, so it is the share that fits the smallest memory budget.
	maxBucketMemoryBytes = 128 << 20
	// ruleBytes and ruleElementBytes are the memory of a rule, and of one of its tags or transitions, without strings.
	ruleBytes        = 192
	ruleElementBytes = 48
)

// checkBucketMemory refuses to grow the settings of all buckets beyond maxBucketMemoryBytes. It accepts every
// document of up to maxSmallDocumentSize that has no rules.
func (t *Transaction) checkBucketMemory(bucket *model.Bucket) error {
	previous, ruleSize := t.BucketsByID[bucket.ID], measureRules(bucket)
	if t.Format < model.Format6 || !hasGrownDocument(bucket, previous) && ruleSize <= measureRules(previous) {
		return nil
	}
	totalSize := bucket.SumDocumentSizes() + ruleSize
	for _, other := range t.BucketsByID {
		if other != previous {
			totalSize += other.SumDocumentSizes() + measureRules(other)
		}
	}
	if totalSize > maxBucketMemoryBytes {
		return model.Errorf(model.CodeInvalidRequest,
			"the settings of the cluster's buckets would take %d bytes with their parsed rules, expected at most %d",
			totalSize, maxBucketMemoryBytes)
	}
	return nil
}

// measureRules estimates the memory of the lifecycle and notification rules of bucket, which may be nil.
func measureRules(bucket *model.Bucket) int64 {
	if bucket == nil {
		return 0
	}
	size := ruleBytes * (len(bucket.Lifecycle) + len(bucket.Notifications))
	for i := range bucket.Lifecycle {
		rule := &bucket.Lifecycle[i]
		size += len(rule.ID) + len(rule.Prefix) + ruleElementBytes*(len(rule.Tags)+len(rule.Transitions))
		for _, tag := range rule.Tags {
			size += len(tag.Name) + len(tag.Value)
		}
	}
	for _, rule := range bucket.Notifications {
		size += len(rule.ID) + len(rule.Destination) + len(rule.Prefix) + len(rule.Suffix)
	}
	return int64(size)
}
