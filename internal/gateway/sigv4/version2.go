package sigv4

import (
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"photostore/internal/cluster/model"
)

func (s *Signature) parseHeaderV2(parameters string, header http.Header) error {
	s.IsVersion2 = true
	s.AccessKeyID, s.value, _ = strings.Cut(parameters, ":")
	if s.AccessKeyID == "" || s.value == "" {
		return model.Errorf(model.CodeInvalidArgument,
			"The Authorization header must have the format AWS ACCESS_KEY_ID:SIGNATURE.")
	}
	return s.parseRequestTime(header)
}

func (s *Signature) parsePresignedV2() error {
	s.IsVersion2 = true
	s.AccessKeyID, s.value = s.query.GetValue("AWSAccessKeyId"), s.query.GetValue("Signature")
	seconds, err := strconv.ParseInt(s.query.GetValue("Expires"), 10, 48)
	if err != nil || s.AccessKeyID == "" || s.value == "" {
		return model.Errorf(CodeAccessDenied,
			"A presigned URL must have AWSAccessKeyId, Signature and a numeric Expires.")
	}
	s.expiresAt = time.Unix(seconds, 0)
	return nil
}

// verifyRequestV2 accepts at most one request for each string to sign. Version 2 joins decoded fields
// without escaping them, so a field that contains a separator is refused.
func verifyRequestV2(request *http.Request, signature *Signature, secret, hostBucket string) error {
	date := request.Header.Get("Date")
	if signature.IsPresigned {
		date = signature.query.GetValue("Expires")
	} else if request.Header.Get("X-Amz-Date") != "" {
		date = ""
	}
	headerLines, err := formatHeaderLinesV2(request.Header, signature.query)
	if err != nil {
		return err
	}
	contentMD5 := getHeaderOrParameter(request.Header, signature.query, "Content-Md5")
	contentType := getHeaderOrParameter(request.Header, signature.query, "Content-Type")
	if strings.Contains(contentMD5, "\n") || strings.Contains(contentType, "\n") {
		return model.Errorf(model.CodeInvalidArgument, "Content-MD5 and Content-Type must not contain a line break.")
	}
	prefix := string(appendLines(nil, request.Method, contentMD5, contentType, date)) + headerLines
	path := getRawPath(request)
	if hostBucket != "" {
		path = "/" + hostBucket + path
	}
	subresources, err := formatSubresourcesV2(signature.query)
	if err != nil {
		return err
	}
	if signature.IsPresigned {
		if err := checkInjectionV2(request.Header, signature.query); err != nil {
			return err
		}
	}
	if matchesV2(secret, prefix+path+subresources, signature.value) {
		return nil
	}
	// botocore requests "/bucket" but signs "/bucket/".
	if strings.Count(path, "/") == 1 && matchesV2(secret, prefix+path+"/"+subresources, signature.value) {
		return nil
	}
	return newMismatchError("request")
}

// getHeaderOrParameter falls back to the copy of a header that a presigner put into the query string.
func getHeaderOrParameter(header http.Header, query Query, canonicalName string) string {
	if header[canonicalName] == nil {
		return query.getValueFold(canonicalName)
	}
	return header.Get(canonicalName)
}

func matchesV2(secret, message, expected string) bool {
	mac := hmac.New(sha1.New, []byte(secret))
	mac.Write([]byte(message))
	return hmac.Equal(base64.StdEncoding.AppendEncode(nil, mac.Sum(nil)), []byte(expected))
}

// formatHeaderLinesV2 includes the x-amz-* headers that a presigner moved into the query string.
func formatHeaderLinesV2(header http.Header, query Query) (string, error) {
	values := map[string]string{}
	for name, headerValues := range header {
		if strings.HasPrefix(name, "X-Amz-") {
			values[strings.ToLower(name)] = strings.Join(headerValues, ",")
		}
	}
	for _, parameter := range query {
		name := strings.ToLower(parameter.Name)
		if !strings.HasPrefix(name, "x-amz-") {
			continue
		}
		if value, isPresent := values[name]; isPresent && value != parameter.Value {
			return "", model.Errorf(CodeAccessDenied, "The request has two different values for %.64q.", name)
		}
		if strings.ContainsAny(name, ":\n") || strings.Contains(parameter.Value, "\n") {
			return "", model.Errorf(model.CodeInvalidArgument, "The query parameter %.64q is not a valid header.", name)
		}
		values[name] = parameter.Value
	}
	var lines []byte
	for _, name := range slices.Sorted(maps.Keys(values)) {
		lines = appendLines(lines, name+":"+values[name])
	}
	return string(lines), nil
}

func formatSubresourcesV2(query Query) (string, error) {
	subresources := slices.DeleteFunc(slices.SortedFunc(slices.Values(query), comparePairs),
		func(parameter model.Pair) bool { return !IsSubresourceV2(parameter.Name) })
	var text []byte
	separator := byte('?')
	for index, parameter := range subresources {
		if reason := describeAmbiguityV2(subresources[:index], parameter); reason != "" {
			return "", model.Errorf(model.CodeInvalidArgument,
				"The query parameter %.64q %s, which Signature Version 2 cannot sign unambiguously. Use %s.",
				parameter.Name, reason, algorithmV4)
		}
		text, separator = append(append(text, separator), parameter.Name...), '&'
		if parameter.Value != "" {
			text = append(append(text, '='), parameter.Value...)
		}
	}
	return string(text), nil
}

// describeAmbiguityV2 returns "" unless parameter can be several fields, or can have been cut from a file name
// in one of the earlier subresources. A quoted name leaves its closing quote in the last field that is cut from
// it. A name without quotes has no equals sign, so it yields only empty fields.
func describeAmbiguityV2(earlier []model.Pair, parameter model.Pair) string {
	header, isOverride := strings.CutPrefix(parameter.Name, "response-")
	isHeader := func(name string) bool { return strings.ToLower(name) == header }
	hasQuote := func(other model.Pair) bool { return strings.Contains(other.Value, `"`) }
	var previousName string
	if len(earlier) > 0 {
		previousName = earlier[len(earlier)-1].Name
	}
	switch {
	case containsSeparatorV2(parameter.Value):
		return "contains a line break or another signed parameter"
	case isOverride && !slices.ContainsFunc(model.ContentHeaderNames[:], isHeader):
		return "is not the lower-case name of a response header"
	case parameter.Name == previousName:
		return "occurs twice"
	case parameter.Value == "" && strings.HasPrefix(previousName, "response-"):
		return "is empty"
	case hasQuote(parameter) && slices.ContainsFunc(earlier, hasQuote):
		return "is the second with a quotation mark"
	}
	return ""
}

// containsSeparatorV2 reports whether the value of a subresource can also be read as several fields.
func containsSeparatorV2(value string) bool {
	for _, element := range strings.Split(value, "&")[1:] {
		if name, _, _ := strings.Cut(element, "="); IsSubresourceV2(name) {
			return true
		}
	}
	return strings.Contains(value, "\n")
}

// IsSubresourceV2 reports whether Version 2 signs the query parameter.
func IsSubresourceV2(name string) bool {
	switch name {
	case "accelerate", "acl", "analytics", "cors", "delete", "inventory", "lifecycle", "location", "logging", "metrics",
		"notification", "object-lock", "partNumber", "policy", "replication", "requestPayment", "restore", "select",
		"select-type", "tagging", "torrent", "uploadId", "uploads", "versionId", "versioning", "versions", "website":
		return true
	}
	return strings.HasPrefix(name, "response-")
}
