package s3

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/apierror"
	"photostore/internal/gateway/s3/xmldoc"
)

func FuzzLockAndInventoryDocuments(f *testing.F) {
	f.Add("2140-01-31T01:02:03.456789+02:00")
	f.Add("<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule><DefaultRetention>" +
		"<Mode>COMPLIANCE</Mode><Years>7</Years></DefaultRetention></Rule></ObjectLockConfiguration>")
	f.Add("<InventoryConfiguration><Id>a</Id><IsEnabled>true</IsEnabled><Destination><S3BucketDestination>" +
		"<Bucket>arn:aws:s3:::reports</Bucket><Format>CSV</Format><Prefix>a&amp;b</Prefix>" +
		"<Encryption><SSE-S3/></Encryption></S3BucketDestination></Destination><Filter><Prefix>&lt;</Prefix></Filter>" +
		"<IncludedObjectVersions>All</IncludedObjectVersions><OptionalFields><Field>Size</Field></OptionalFields>" +
		"<Schedule><Frequency>Weekly</Frequency></Schedule></InventoryConfiguration>")
	now := time.Date(2027, 1, 8, 0, 0, 0, 0, time.UTC)
	f.Fuzz(func(t *testing.T, text string) {
		if retention, err := parseRetention("GOVERNANCE", text, now, apierror.MalformedXML); err == nil {
			again, err := parseRetention("GOVERNANCE", retention.FormatDate(), now.Add(-time.Second), "")
			require.NoError(t, err)
			require.Equal(t, retention, again)
		}
		if lock, err := parseBucketLock([]byte(text)); err == nil && lock.DefaultMode != model.RetentionNone {
			end := time.UnixMilli(lock.ComputeDefaultEnd(now.UnixMilli()))
			require.WithinRange(t, end, now.AddDate(0, 0, 1), now.AddDate(model.MaxRetentionYears, 0, 0))
		}
		if inventory, err := parseInventory([]byte(text)); err == nil {
			document := xmldoc.NewBuilder("InventoryConfiguration", 0)
			addInventory(document, inventory)
			again, err := parseInventory(document.Finish())
			require.NoError(t, err)
			require.Equal(t, inventory, again)
		}
	})
}
