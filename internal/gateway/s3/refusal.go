package s3

import (
	"net/http"

	"photostore/internal/gateway/s3/apierror"
	"photostore/internal/gateway/s3/xmldoc"
)

// WriteRefusal answers a request that does not reach a Handler, and so has no request ID.
func WriteRefusal(writer http.ResponseWriter, err error) {
	code, status := apierror.Classify(err)
	document := xmldoc.NewUnqualifiedBuilder("Error")
	document.AddText("Code", string(code))
	document.AddText("Message", err.Error())
	writer.Header().Set("Content-Type", "application/xml")
	writer.WriteHeader(status)
	_, _ = writer.Write(document.Finish()) // A failed write means that the client has left.
}
