package lifecycle

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/apierror"
)

const filteredRule = `<ID>old</ID><Filter><And><Prefix>tmp/</Prefix><Tag><Key>k</Key><Value>v</Value></Tag>
<ObjectSizeGreaterThan>0</ObjectSizeGreaterThan></And></Filter><Expiration><Days>3</Days></Expiration>
<NoncurrentVersionExpiration><NoncurrentDays>7</NoncurrentDays><NewerNoncurrentVersions>2</NewerNoncurrentVersions></NoncurrentVersionExpiration>`

func buildConfiguration(rule string) []byte {
	return []byte("<LifecycleConfiguration><Rule><Status>Enabled</Status>" + rule + "</Rule></LifecycleConfiguration>")
}

func TestParseConvertsFilterAndActions(t *testing.T) {
	rules, _, err := Parse(buildConfiguration(filteredRule), "")
	require.NoError(t, err)
	require.Equal(t, []model.LifecycleRule{{
		ID: "old", IsEnabled: true, Prefix: "tmp/",
		Tags: []model.Pair{{Name: "k", Value: "v"}}, SizeGreaterThan: new(int64(0)),
		ExpirationDays: 3, NoncurrentDays: 7, NewerNoncurrentVersions: 2,
	}}, rules)
}

// A predicate that was ignored would make a rule delete more than its author selected.
func TestParseRefusesRulesThatItWouldMisapply(t *testing.T) {
	const expiration = "<Expiration><Days>1</Days></Expiration>"
	for rule, expectedCode := range map[string]model.Code{
		"<Filter><Suffix>.tmp</Suffix></Filter>" + expiration:                               apierror.NotImplemented,
		"<Filter><And><And><Prefix>a</Prefix></And></And></Filter>" + expiration:            apierror.NotImplemented,
		"<Prefix>a</Prefix><Filter><Prefix>b</Prefix></Filter>" + expiration:                apierror.MalformedXML,
		"<Filter><Prefix>a</Prefix><And><Prefix>b</Prefix></And></Filter>" + expiration:     apierror.MalformedXML,
		"<Filter/><Expiration><Days>1</Days><Date>2030-01-01T00:00:00Z</Date></Expiration>": apierror.MalformedXML,
		"<Filter/><Expiration><Days>0</Days></Expiration>":                                  model.CodeInvalidArgument,
		"<Filter/><Expiration><Days>99999999999</Days></Expiration>":                        model.CodeInvalidArgument,
		"<Filter/><Expiration><Date>2030-01-01T01:00:00Z</Date></Expiration>":               model.CodeInvalidArgument,
		expiration:                           apierror.MalformedXML,
		"<Filter>tmp/</Filter>" + expiration: apierror.MalformedXML,
		"<Filter><Prefix><Value>tmp/</Value></Prefix></Filter>" + expiration: apierror.MalformedXML,
		"<Prefix>tmp/</Prefix><Prefix/>" + expiration:                        apierror.MalformedXML,
		"<Prefix>a</Prefix>": model.CodeInvalidRequest,
	} {
		_, _, err := Parse(buildConfiguration(rule), "")
		require.Equal(t, expectedCode, model.CodeOf(err), rule)
	}
}

func FuzzStoredDocumentHasSameRules(f *testing.F) {
	f.Add(buildConfiguration(filteredRule))
	f.Add(
		buildConfiguration(
			"<Prefix/><Expiration><Date>2030-01-01T00:00:00Z</Date></Expiration><AbortIncompleteMultipartUpload><DaysAfterInitiation>1</DaysAfterInitiation></AbortIncompleteMultipartUpload>"))
	f.Fuzz(func(t *testing.T, data []byte) {
		rules, document, err := Parse(data, "")
		require.NotEqual(t, model.CodeInternal, model.CodeOf(err))
		if err == nil {
			reparsed, _, err := Parse(document, "")
			require.NoError(t, err)
			require.Equal(t, rules, reparsed)
		}
	})
}

func TestEarliestMatchingRuleSetsExpiration(t *testing.T) {
	rules := []model.LifecycleRule{
		{ID: "disabled", ExpirationDays: 1},
		{ID: "late", IsEnabled: true, Prefix: "tmp/", ExpirationDays: 9},
		{ID: `"early"`, IsEnabled: true, Prefix: "tmp/", ExpirationDays: 2},
	}
	require.Equal(t, `expiry-date="Sun, 04 Jan 1970 00:00:00 GMT", rule-id="%22early%22"`,
		FormatExpiration(rules, &model.Object{Key: "tmp/a", ModifiedAt: 1}))
	require.Empty(t, FormatExpiration(rules, &model.Object{Key: "photos/a"}))
}
