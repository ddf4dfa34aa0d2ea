package sigv4

import (
	"mime"
	"net/http"
	"slices"
	"strings"

	"photostore/internal/cluster/model"
)

// checkInjectionV2 refuses the fields of a presigned URL that can have been cut from a user's text in the
// preceding field and would give that user a further effect. Both readings have the same string to sign.
func checkInjectionV2(header http.Header, query Query) error {
	names := make([]string, 0, len(header)+len(query))
	for name := range header {
		names = append(names, strings.ToLower(name))
	}
	for _, parameter := range query {
		names = append(names, strings.ToLower(parameter.Name))
	}
	hasPrefix := func(prefix string) bool {
		return slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, prefix) })
	}
	if hasPrefix("x-amz-meta-") && hasPrefix("x-amz-tagging") {
		return newInjectionError("tags", "user metadata")
	}
	if hasPrefix("x-amz-meta-") && hasPrefix("x-amz-object-lock-") {
		return newInjectionError("a lock", "user metadata")
	}
	const dispositionName = "response-content-disposition"
	disposition := query.GetValue(dispositionName)
	if !strings.Contains(disposition, "=") {
		return nil
	}
	// A user can put quotation marks into an unquoted name, but cannot change the disposition's type.
	isQuoted, isAttachment := strings.HasSuffix(disposition, `"`), strings.HasPrefix(disposition, "attachment;")
	for _, parameter := range query {
		isRefused := !isQuoted && parameter.Name > dispositionName && strings.HasPrefix(parameter.Name, "response-")
		if parameter.Name == "response-content-type" {
			isRefused = (!isQuoted || !isAttachment) && canRunScripts(parameter.Value)
		}
		if isRefused {
			return newInjectionError("this "+parameter.Name, "a file name")
		}
	}
	return nil
}

// canRunScripts is false only for the content types that a browser never takes for a page, a script or a style.
func canRunScripts(contentType string) bool {
	mediaType, _, err := mime.ParseMediaType(contentType)
	category, subtype, _ := strings.Cut(mediaType, "/")
	switch {
	case err != nil, strings.Contains(contentType, ","), strings.HasSuffix(subtype, "xml"):
		return true
	case category == "image", category == "video", category == "audio",
		strings.HasPrefix(mediaType, "application/vnd."):
		return false
	}
	return !slices.Contains([]string{
		model.DefaultContentType, "application/octet-stream", "application/pdf", "application/json", "application/zip",
		"application/gzip", "application/x-tar", "application/msword", "text/plain", "text/csv",
	}, mediaType)
}

func newInjectionError(field, precedingField string) error {
	return model.Errorf(model.CodeInvalidArgument,
		"A Signature Version 2 URL cannot combine %s with %s, because one can be cut from the other. Use %s.",
		field, precedingField, algorithmV4)
}
