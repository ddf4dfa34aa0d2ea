package mirror

import (
	"context"
	"errors"
	"net/http"
)

var errHoldStarted = errors.New("a hold has begun since the start of the attempt")

// writeGuardKey is the context key of a func() error that must succeed before each write to the destination.
type writeGuardKey struct{}

// guardWrites returns a context whose writes fail if a hold has begun since initial. An attempt can wait for any
// duration between its decision and its requests.
func (m *mirror) guardWrites(ctx context.Context, bucket string, initial state) context.Context {
	return context.WithValue(ctx, writeGuardKey{}, func() error {
		if err := m.requireRecentLineage(ctx, bucket); err != nil {
			return err
		}
		current, _ := m.queue.getState()
		if current.HoldReason != "" &&
			(initial.HoldReason == "" || current.TargetRestoredAt != initial.TargetRestoredAt) {
			return errHoldStarted
		}
		return nil
	})
}

// guardedClient sends every request to the destination, and enforces guardWrites and checkResponse.
type guardedClient struct{ client *http.Client }

func (c guardedClient) Do(request *http.Request) (*http.Response, error) {
	checkWrite, isGuarded := request.Context().Value(writeGuardKey{}).(func() error)
	isRead := request.Method == http.MethodGet || request.Method == http.MethodHead
	isAbort := request.Method == http.MethodDelete && request.URL.Query().Has("uploadId")
	if isGuarded && !isRead && !isAbort {
		if err := checkWrite(); err != nil {
			if request.Body != nil {
				err = errors.Join(err, request.Body.Close())
			}
			return nil, err
		}
	}
	response, err := c.client.Do(request)
	if err != nil {
		return nil, err
	}
	if err := checkResponse(request, response); err != nil {
		return nil, errors.Join(err, response.Body.Close())
	}
	recordVersionID(request.Context(), response)
	return response, nil
}
