package bench

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
)

const listPageSize = 1000

// errNothingToDelete ends a run whose mix has deletes and no uploads to replace the objects.
var errNothingToDelete = errors.New("no object is left to delete")

func (g *Generator) drawOperation() Operation {
	return g.workload.operations.selectValue(rand.Float64())
}

// performOperation sends one request. It returns the operation that it sent, which is a PUT if a DELETE has no
// target, and the number of object bytes transferred.
func (g *Generator) performOperation(operation Operation) (Operation, int64, error) {
	switch operation {
	case OperationDelete:
		if index, ok := g.keySelector.takeDeletable(); ok {
			return operation, 0, g.deleteObject(index)
		}
		if g.workload.operations.getShare(OperationPut) == 0 {
			return operation, 0, errNothingToDelete
		}
		fallthrough
	case OperationPut:
		deletesPerPut := g.workload.operations.getShare(OperationDelete) / g.workload.operations.getShare(OperationPut)
		size, err := g.uploadObject(int(math.Ceil(minDeletableCount * min(deletesPerPut, 1))))
		return OperationPut, size, err
	case OperationList:
		return operation, 0, g.listPage()
	}
	call := newDownload(g.keySelector.selectReadTarget())
	if operation == OperationHead {
		call.method, call.length = http.MethodHead, 0
	} else if operation == OperationRange && call.length > 0 {
		call.hasRange, call.offset = true, rand.Int64N(call.length)
		call.length = 1 + rand.Int64N(call.length-call.offset)
	}
	return operation, call.length, g.readObject(&call)
}

func newDownload(target object) request {
	return request{method: http.MethodGet, object: target, length: target.size}
}

// sendRequest names the request in its error.
func (g *Generator) sendRequest(call *request) error {
	err := g.client.sendRequest(call)
	if err == nil {
		return nil
	}
	path := g.client.target.Bucket
	if call.object.set != nil {
		path += "/" + call.object.String()
	}
	return fmt.Errorf("%s /%s: %w", call.method, path, err)
}

// readObject reads an object that must exist.
func (g *Generator) readObject(call *request) error {
	err := g.sendRequest(call)
	if hasStatus(err, http.StatusNotFound) {
		return fmt.Errorf("%w: %w", errWrongAnswer, err)
	}
	return err
}

func (g *Generator) checkObjectAbsent(target object) error {
	err := g.sendRequest(&request{method: http.MethodHead, object: target})
	if err == nil {
		return fmt.Errorf("%w: %v exists after its DELETE was acknowledged", errWrongAnswer, target)
	} else if hasStatus(err, http.StatusNotFound) {
		return nil
	}
	return err
}

func (g *Generator) uploadObject(deletableTarget int) (size int64, err error) {
	index := g.keySelector.allocateUpload()
	call := request{method: http.MethodPut, object: g.keySelector.uploaded.getObject(index)}
	err = g.sendRequest(&call)
	if err == nil {
		g.keySelector.recordUpload(index, deletableTarget)
	}
	return call.object.size, err
}

func (g *Generator) deleteObject(index int) error {
	err := g.sendRequest(&request{method: http.MethodDelete, object: g.keySelector.uploaded.getObject(index)})
	if err == nil {
		g.keySelector.recordDelete(index)
	}
	return err
}

// listPage lists one page of the preloaded objects, from a random key.
func (g *Generator) listPage() error {
	keys := g.keySelector.getSortedKeys()
	first := rand.IntN(max(len(keys)-listPageSize, 0) + 1)
	query := url.Values{
		"list-type": {"2"}, "max-keys": {strconv.Itoa(listPageSize)}, "prefix": {g.keySelector.preloaded.prefix},
	}
	if first > 0 {
		query.Set("start-after", keys[first-1])
	}
	expected := keys[first:min(first+listPageSize, len(keys))]
	return g.sendRequest(&request{method: http.MethodGet,
		query: query.Encode(), checkDocument: func(document []byte) error {
			return checkListing(document, expected)
		}})
}

// checkListing compares the Key elements of a listing with expected. The keys need no escaping,
// and encoding/xml would cost more than the server spends on the page.
func checkListing(document []byte, expected []string) error {
	for _, expectedKey := range expected {
		_, document, _ = bytes.Cut(document, []byte("<Key>"))
		if key, _, _ := bytes.Cut(document, []byte("<")); string(key) != expectedKey {
			return fmt.Errorf("%w: the listing has key %.100q, expected %q", errWrongAnswer, key, expectedKey)
		}
	}
	if bytes.Contains(document, []byte("<Key>")) {
		return fmt.Errorf("%w: the listing has more than the expected %d keys", errWrongAnswer, len(expected))
	}
	return nil
}
