package lifecycle

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/apierror"
)

func TestParseConvertsTransitionsAndReturnsThem(t *testing.T) {
	const actions = "<Transition><Days>0</Days><StorageClass>STANDARD_IA</StorageClass></Transition>" +
		"<Transition><Date>2030-01-01T00:00:00Z</Date><StorageClass>GLACIER_IR</StorageClass></Transition>" +
		"<NoncurrentVersionTransition><NoncurrentDays>3</NoncurrentDays>" +
		"<NewerNoncurrentVersions>2</NewerNoncurrentVersions><StorageClass>ONEZONE_IA</StorageClass>" +
		"</NoncurrentVersionTransition>"
	rules, stored, err := Parse(buildConfiguration("<Filter/>"+actions), "")
	require.NoError(t, err)
	require.Equal(t, []model.Transition{
		{Class: model.ClassStandardIA},
		{Class: model.ClassGlacierIR, Date: 1_893_456_000_000},
		{Class: model.ClassOneZoneIA, Days: 3, IsNoncurrent: true, NewerNoncurrentVersions: 2},
	}, rules[0].Transitions)
	require.Contains(t, string(stored), actions)
}

func TestParseRefusesTransitionsThatItWouldMisapply(t *testing.T) {
	const class = "<StorageClass>STANDARD_IA</StorageClass>"
	for action, expectedCode := range map[string]model.Code{
		class:            apierror.MalformedXML,
		"<Days>1</Days>": apierror.MalformedXML,
		"<Days>1</Days><Date>2030-01-01T00:00:00Z</Date>" + class: apierror.MalformedXML,
		"<Days>-1</Days>" + class:                                 model.CodeInvalidArgument,
		"<Date>2030-01-01T01:00:00Z</Date>" + class:               model.CodeInvalidArgument,
		"<Days>1</Days><StorageClass>STANDARD</StorageClass>":     model.CodeInvalidArgument,
		"<Days>1</Days><StorageClass>GLACIER</StorageClass>":      apierror.NotImplemented,
		"<Days>1</Days><Tier>Bulk</Tier>" + class:                 apierror.NotImplemented,
	} {
		_, _, err := Parse(buildConfiguration("<Filter/><Transition>"+action+"</Transition>"), "")
		require.Equal(t, expectedCode, model.CodeOf(err), action)
	}
}
