package gateway

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"

	"photostore/internal/gateway/admission"
)

func TestOnlyTheRequestAfterAVerifiedOneEntersItsQueueUnverified(t *testing.T) {
	tested, socket := &server{handler: testHandler(nil)}, &clientSocket{}
	identifyNextRequest := func(authorization string) string {
		socket.beginRequest(&http.Request{Header: http.Header{"Authorization": {authorization}}})
		return tested.identifyRequest(socket)
	}
	const checkedName = "key"
	ctx := admission.WithRequest(t.Context(), &socket.admission)
	assert.Equal(t, checkedName, identifyNextRequest("Credential=FIRST/"))
	admission.RecordAccessKey(ctx, "FIRST")
	assert.Equal(t, "FIRST", identifyNextRequest("Credential=FIRST/"))
	assert.Equal(t, checkedName, identifyNextRequest("Credential=FIRST/"))
	admission.RecordAccessKey(ctx, "FIRST")
	assert.Equal(t, checkedName, identifyNextRequest("Credential=SECOND/"))
}
