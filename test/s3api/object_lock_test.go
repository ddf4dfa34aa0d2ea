package s3api

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	bypassHeader    = "X-Amz-Bypass-Governance-Retention: true"
	legalHoldHeader = "X-Amz-Object-Lock-Legal-Hold: ON"
	distantDate     = "2140-01-31T01:02:03.456Z"
)

func buildLockConfiguration(defaultRetention string) string {
	if defaultRetention != "" {
		defaultRetention = "<Rule><DefaultRetention>" + defaultRetention + "</DefaultRetention></Rule>"
	}
	return "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled>" + defaultRetention +
		"</ObjectLockConfiguration>"
}

func buildRetention(mode, date string) string {
	return "<Retention><Mode>" + mode + "</Mode><RetainUntilDate>" + date + "</RetainUntilDate></Retention>"
}

func (c client) enableObjectLock(defaultRetention string) {
	c.enableVersioning()
	c.send("PUT", "?object-lock", buildLockConfiguration(defaultRetention)).expectStatus(200)
}

func (r reply) formatVersionTarget(key string) string {
	return key + "?versionId=" + r.header.Get("X-Amz-Version-Id")
}

func (c client) TestObjectLockConfiguration(_ *testing.T) {
	const enablingHeader = "X-Amz-Bucket-Object-Lock-Enabled: true"
	c.send("GET", "?object-lock", "").expectError(404, "ObjectLockConfigurationNotFoundError")
	c.send("PUT", "?object-lock", buildLockConfiguration("")).expectError(409, "InvalidBucketState")
	c.send("PUT", "", "", enablingHeader).expectError(409, "BucketAlreadyOwnedByYou")
	c.send("PUT", "key", "hello", legalHoldHeader).expectError(400, "InvalidRequest")
	c.send("POST", "key?uploads", "", legalHoldHeader).expectError(400, "InvalidRequest")

	c.bucket += "-locked"
	for range 2 {
		c.send("PUT", "", "", enablingHeader).expectStatus(200)
	}
	c.send("GET", "?versioning", "").expectTexts("Status", "Enabled")
	c.send("PUT", "?versioning", "<VersioningConfiguration><Status>Suspended</Status></VersioningConfiguration>").
		expectError(409, "InvalidBucketState")
	for retention, code := range map[string]string{
		"<Mode>GOVERNANCE</Mode>":                               "MalformedXML",
		"<Mode>governance</Mode><Days>1</Days>":                 "MalformedXML",
		"<Mode>GOVERNANCE</Mode><Days>1</Days><Years>1</Years>": "MalformedXML",
		"<Mode>GOVERNANCE</Mode><Days>0</Days>":                 "InvalidRetentionPeriod",
		"<Mode>COMPLIANCE</Mode><Years>101</Years>":             "InvalidRetentionPeriod",
	} {
		c.send("PUT", "?object-lock", buildLockConfiguration(retention)).expectError(400, code)
	}
	c.enableObjectLock("<Mode>COMPLIANCE</Mode><Years>7</Years>")
	c.withOtherGateway().send("GET", "?object-lock", "").expectTexts("Rule/DefaultRetention/Years", "7")
	c.enableObjectLock("")
	c.send("GET", "?object-lock", "").expectTexts("ObjectLockEnabled", "Enabled").expectTexts("Rule")
}

func (c client) TestEveryKindOfUploadTakesALock(t *testing.T) {
	const key = "uploads/cat.jpg"
	c.putKeys("source")
	c.enableObjectLock("<Mode>GOVERNANCE</Mode><Days>2</Days>")
	c.send("PUT", "source?legal-hold", "<LegalHold><Status>ON</Status></LegalHold>").expectStatus(200)
	uploadEveryWay := func(headers ...string) []reply {
		id := c.send("POST", key+"?uploads", "", headers...).expectStatus(200).findTexts("UploadId")[0]
		fields, conditions := map[string]string{}, []any{}
		for _, header := range headers {
			name, value, _ := strings.Cut(header, ": ")
			fields[name], conditions = value, append(conditions, map[string]string{name: value})
		}
		return []reply{
			c.send("PUT", key, "hello", headers...).expectStatus(200),
			c.send("PUT", key, "", append(headers, c.formatSourceHeader("source"))...).expectStatus(200),
			c.completeUpload(key, id, c.uploadPart(key, id, 1, "hello")).expectStatus(200),
			c.postForm(c.presignForm(formLifetime, conditions...), fields, "hello").expectStatus(204),
		}
	}
	for _, upload := range uploadEveryWay(
		"X-Amz-Object-Lock-Mode: COMPLIANCE", "X-Amz-Object-Lock-Retain-Until-Date: "+distantDate, legalHoldHeader,
	) {
		target := upload.formatVersionTarget(key)
		c.send("HEAD", target, "").expectHeader("X-Amz-Object-Lock-Mode", "COMPLIANCE").
			expectHeader("X-Amz-Object-Lock-Retain-Until-Date", distantDate).
			expectHeader("X-Amz-Object-Lock-Legal-Hold", "ON")
		c.send("PUT", target+"&legal-hold", "<LegalHold><Status>OFF</Status></LegalHold>").expectStatus(200)
		c.send("DELETE", target, "", bypassHeader).expectError(403, "AccessDenied")
	}
	for _, upload := range uploadEveryWay() {
		target := upload.formatVersionTarget(key)
		retention := c.send("GET", target+"&retention", "").expectTexts("Mode", "GOVERNANCE")
		end, err := time.Parse(time.RFC3339, retention.findTexts("RetainUntilDate")[0])
		require.NoError(t, err)
		require.WithinDuration(t, time.Now().AddDate(0, 0, 2), end, time.Hour)
		c.send("GET", target+"&legal-hold", "").expectError(404, "NoSuchObjectLockConfiguration")
		c.send("DELETE", target, "").expectError(403, "AccessDenied")
		c.send("DELETE", target, "", bypassHeader).expectStatus(204)
	}
	for _, headers := range [][]string{
		{"X-Amz-Object-Lock-Mode: COMPLIANCE"}, {"X-Amz-Object-Lock-Retain-Until-Date: " + distantDate},
		{"X-Amz-Object-Lock-Mode: COMPLIANCE", "X-Amz-Object-Lock-Retain-Until-Date: 2020-01-01T00:00:00Z"},
		{"X-Amz-Object-Lock-Legal-Hold: yes"},
	} {
		c.send("PUT", key, "hello", headers...).expectError(400, "InvalidArgument")
	}
}

func (c client) TestOnlyAnOwnerWeakensALock(_ *testing.T) {
	const earlierDate = "2139-01-01T00:00:00Z"
	c.enableObjectLock("")
	writer := c.withNewKey("--read", c.bucket, "--write", c.bucket)
	upload := writer.send("PUT", "key", "hello", publicACLHeader).expectStatus(200)
	target := upload.formatVersionTarget("key")
	writer.send("PUT", "key?retention", buildRetention("GOVERNANCE", earlierDate)).expectStatus(200)
	writer.send("PUT", "key?retention", buildRetention("GOVERNANCE", distantDate)).expectStatus(200)
	c.withoutCredentials().send("GET", "key", "").expectBody("hello").expectHeader("X-Amz-Object-Lock-Mode", "")
	deletion := "<Delete><Object><Key>key</Key><VersionId>" + upload.header.Get("X-Amz-Version-Id") +
		"</VersionId></Object></Delete>"
	for _, result := range []reply{
		writer.send("DELETE", target, "", bypassHeader),
		writer.send("PUT", "key?retention", buildRetention("GOVERNANCE", earlierDate), bypassHeader),
		writer.send("PUT", "key?retention", "<Retention/>", bypassHeader),
		writer.send("PUT", "key?legal-hold", "<LegalHold><Status>OFF</Status></LegalHold>"),
		writer.send("PUT", "?object-lock", buildLockConfiguration("")),
		c.send("PUT", "key?retention", "<Retention/>"),
	} {
		result.expectError(403, "AccessDenied")
	}
	writer.send("POST", "?delete", deletion, bypassHeader).expectTexts("Error/Code", "AccessDenied")
	writer.send("DELETE", "key", "").expectStatus(204)
	c.send("PUT", target+"&retention", buildRetention("GOVERNANCE", earlierDate), bypassHeader).expectStatus(200)
	c.send("POST", "?delete", deletion).expectTexts("Error/Code", "AccessDenied")
	c.send("POST", "?delete", deletion, bypassHeader).expectTexts("Deleted/Key", "key")
}

func (c client) TestPolicyLimitsARetentionAndDelegatesALegalHold(_ *testing.T) {
	c.enableObjectLock("")
	writer := c.withNewKey("--write", c.bucket)
	c.putPolicy(
		c.buildStatement("Deny", "PutObjectRetention", "/*", writer.formatPrincipal(),
			buildCondition("NumericGreaterThan", "s3:object-lock-remaining-retention-days", "90")),
		c.buildStatement("Deny", "PutObjectRetention", "/*", writer.formatPrincipal(),
			buildCondition("StringNotEquals", "s3:object-lock-mode", "GOVERNANCE")),
		c.buildStatement("Allow", "PutObjectLegalHold", "/*", writer.formatPrincipal(),
			buildCondition("StringEquals", "s3:object-lock-legal-hold", "ON")))
	formatDate := func(days int) string { return time.Now().UTC().AddDate(0, 0, days).Format(time.RFC3339) }
	writer.putKeys("key")
	for _, test := range []struct {
		mode, date string
		status     int
	}{
		{"GOVERNANCE", formatDate(90), 200}, {"GOVERNANCE", formatDate(91), 403}, {"COMPLIANCE", formatDate(1), 403},
		{"GOVERNANCE", "9999-01-01T00:00:00Z", 403},
	} {
		headers := []string{"X-Amz-Object-Lock-Mode: " + test.mode, "X-Amz-Object-Lock-Retain-Until-Date: " + test.date}
		writer.send("PUT", "other", "hello", headers...).expectStatus(test.status)
		writer.send("POST", "other?uploads", "", headers...).expectStatus(test.status)
		writer.send("PUT", "key?retention", buildRetention(test.mode, test.date)).expectStatus(test.status)
	}
	writer.send("PUT", "key?legal-hold", "<LegalHold><Status>ON</Status></LegalHold>").expectStatus(200)
	writer.send("PUT", "key?legal-hold", "<LegalHold><Status>OFF</Status></LegalHold>").expectDenial()
}
