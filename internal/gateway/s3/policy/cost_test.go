package policy

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func formatResourcePolicy(pattern string, count int) []byte {
	resources := strings.Repeat(fmt.Sprintf(`,"arn:aws:s3:::%s"`, pattern), count)[1:]
	return fmt.Appendf(nil, `{"Statement":{"Effect":"Allow","Action":"s3:*","Resource":[%s]}}`, resources)
}

func formatConditionPolicy(pattern string, count int) []byte {
	return fmt.Appendf(nil, `{"Statement":{"Effect":"Allow","Action":"s3:*","Resource":"*",`+
		`"Condition":{"StringLike":{"aws:Referer":[%s]}}}}`, strings.Repeat(`,"`+pattern+`"`, count)[1:])
}

func TestScansCountTheSegmentsThatAreSearched(t *testing.T) {
	for pattern, expected := range map[string]int{
		"photos/${aws:userid}/*": 0, "photos/202?/*.jpg": 0, "photos/**": 0, "photos/*/small/*.jpg": 1,
		"*/${aws:userid}/*/a/*": 2, "photos/*.jp?g": 5, "*?${aws:userid}*": 1 + maxVariableSize,
	} {
		for _, document := range [][]byte{formatResourcePolicy(pattern, 3), formatConditionPolicy(pattern, 3)} {
			parsed, err := ParseIdentityPolicy(document)
			require.NoError(t, err)
			require.Equal(t, 3*expected, parsed.CountScans(), pattern)
		}
	}
}

// BenchmarkCostlySessionPolicy decides one key of 1,024 bytes under policies of at most 2,048 bytes and 32 scans.
func BenchmarkCostlySessionPolicy(b *testing.B) {
	text := strings.Repeat("a", 1024)
	for name, document := range map[string][]byte{
		"long suffixes":        formatResourcePolicy("*"+text[:460]+"b", 4),
		"long segments":        formatResourcePolicy("*"+text[:460]+"b*", 4),
		"short segments":       formatConditionPolicy("*aaab*", 32),
		"character wildcards":  formatConditionPolicy("*?b*", 16),
		"long wildcard search": formatConditionPolicy("*"+strings.Repeat("?", 31)+"b", 1),
		"variables":            formatResourcePolicy(strings.Repeat("${aws:userid}", 140), 1),
	} {
		b.Run(name, func(b *testing.B) {
			parsed, err := ParseIdentityPolicy(document)
			require.NoError(b, err)
			request := newRequest(reader, DeleteObject, text)
			request.Caller.SessionPolicy, request.Client.Referer = parsed, text
			for b.Loop() {
				require.Equal(b, OutsideSession, Authorize(request))
			}
		})
	}
}
