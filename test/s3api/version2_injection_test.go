package s3api

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// An application signs either two fields, or one with a user's text. The user can turn the second URL into the first,
// so no gateway can serve one and refuse the other. See journal/bugs/version-2-field-injection.md.
func TestForgedVersion2URLEqualsAnHonestOne(t *testing.T) {
	t.Parallel()
	c := client{bucket: "photos"}
	signFields := func(query []field, header ...field) rawRequest {
		return c.signVersion2At(c.newRawRequest("PUT", "key", "", query, header...), "1800000000", true)
	}
	caption, role := field{"x-amz-meta-caption", "a"}, field{"x-amz-meta-role", "owner"}
	fileName := field{"response-content-disposition", "inline; filename=a"}
	for _, second := range []field{role, {"response-content-type", "text/plain"}, {"versionId", "null"}} {
		first := fileName
		honest := signFields([]field{first, second})
		withUserText := signFields([]field{{first.name, first.value + "&" + second.name + "=" + second.value}})
		if second == role {
			first = caption
			honest = signFields(nil, first, second)
			withUserText = signFields(nil, field{first.name, first.value + "\n" + second.name + ":" + second.value})
		}
		require.Equal(t, withParameters(honest, honest.path, first, second),
			withParameters(withUserText, withUserText.path, first, second))
	}
}
