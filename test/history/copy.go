package history

import (
	"math/rand/v2"
	"net/http"
)

// drawCopy returns a copy to the key of fallback, or fallback if the drawn source has no value to copy.
// The copy is conditional on its source's ETag, so its value is known even if it gets no answer.
func drawCopy(random *rand.Rand, group *liveGroup, fallback Operation) Operation {
	copied := Operation{Kind: kindCopy, Key: fallback.Key, SourceKey: random.IntN(group.KeyCount)}
	copied.Expected = group.getLastSeenValue(copied.SourceKey)
	if copied.Expected == absent {
		return fallback
	}
	copied.Value = group.registerCopy(copied.Expected, copied.Key)
	if copied.Value == absent {
		return fallback
	}
	return copied
}

func (c *call) copyObject() error {
	answer, err := c.sendMutation(request{method: http.MethodPut, path: c.group.getPath(c.Key), header: http.Header{
		"X-Amz-Copy-Source":          {c.group.getPath(c.SourceKey)},
		"X-Amz-Copy-Source-If-Match": {c.group.getContent(c.Expected).etag},
		"X-Amz-Metadata-Directive":   {"REPLACE"},
		"X-Amz-Tagging-Directive":    {"REPLACE"},
	}}, http.StatusOK, http.StatusPreconditionFailed, http.StatusNotFound)
	if answer != nil {
		_, err = c.group.identifyValue(c.Key, c.group.getContent(c.Value).etag, answer.header.Get("X-Amz-Version-Id"))
	}
	return err
}

// splitCopies replaces each copy by a read of its source and a put. S3 does not make the two atomic.
func splitCopies(operations []Operation) []Operation {
	var steps []Operation
	for _, operation := range operations {
		if operation.Kind != kindCopy {
			steps = append(steps, operation)
			continue
		}
		read, write := operation, operation
		read.Kind, read.Key, read.Value = kindGet, operation.SourceKey, operation.Expected
		write.Kind = kindPut
		switch operation.Outcome {
		case outcomeSucceeded:
			steps = append(steps, read, write)
		case outcomeRejected:
			// A rejected conditional put has no effect, and shows that the source had another value.
			read.Kind, read.Value, read.IsConditional = kindPut, absent, true
			steps = append(steps, read)
		default:
			steps = append(steps, write)
		}
	}
	return steps
}
